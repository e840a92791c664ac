"""A Kafka Streams program that counts the values of `words` into `counts`."""
import pathlib
import subprocess

from harness import Site
from sql_scenes import records

JARS = pathlib.Path("target/kafka-tools").absolute()
if not JARS.exists():
    subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies", f"-DoutputDirectory={JARS}"], cwd="tests/kafka-tools", check=True)


def start_streams(site: Site, guarantee: str) -> None:
    line = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{JARS}/*", "tests/kafka-tools/Count.java",
            site.addresses, str(site.folder / "state"), guarantee]
    with open(site.folder / "streams.log", "a") as log:
        site.processes["streams"] = subprocess.Popen(line, stdout=log, stderr=log)


def counts(site: Site) -> dict[str, int]:
    return {key.decode(): int(value) for key, value in records(site, "counts")}
