"""What the cases about docs/from-kafka.md share: a real Kafka beside a cluster, and the guide's steps as they are written."""
import json
import pathlib
import re
import subprocess
import sys
from typing import Any

from harness import TAGLINE, Producer, Site, eventually, no_scene, now_ms

IS_CONTROL = sys.argv[1:] == ["control"]
STEPS = re.findall(r"```sh\n(.*?)```", pathlib.Path("docs/from-kafka.md").read_text(), re.DOTALL)
MIRROR = next(at for at, step in enumerate(STEPS) if "connect-mirror-maker.sh" in step)
JARS = pathlib.Path("target/kafka-tools").absolute()
PROGRAMS = {
    "connect-mirror-maker": "org.apache.kafka.connect.mirror.MirrorMaker",
    "connect-standalone": "org.apache.kafka.connect.cli.ConnectStandalone",
    "kafka-server-start": "kafka.Kafka",
    "kafka-storage": "kafka.tools.StorageTool",
    "kafka-topics": "org.apache.kafka.tools.TopicCommand",
}
TOPICS = "bids", "impressions", "clicks", "budgets"


class MirroredSite(Site):
    def __init__(self) -> None:
        super().__init__()
        if not JARS.exists():
            subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies", f"-DoutputDirectory={JARS}"], cwd="tests/kafka-tools", check=True)
        self.kafka = f"127.0.0.1:{self.port + 12}"
        (self.folder / "tagline").symlink_to(TAGLINE)
        for name, main in PROGRAMS.items():
            java = f'java -Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp "{JARS}/*" -Dorg.slf4j.simpleLogger.defaultLogLevel='
            (self.folder / f"{name}.sh").write_text(f'#!/bin/sh\nexec {java}{"info" if "connect" in name else "warn"} {main} "$@"\n')
            (self.folder / f"{name}.sh").chmod(0o755)
        self.shell = self.env | {"KAFKA": self.kafka, "TAGLINE_CLUSTER": self.addresses, "PATH": f"{self.folder}:{self.env['PATH']}"}

    def run(self, script: str) -> Any:
        done = subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=self.folder, env=self.shell, capture_output=True, text=True, check=False)
        if done.returncode:
            no_scene(f"{script}: {done.stderr.strip()[-500:]}")
        return done.stdout

    def launch(self, name: Any, command: Any) -> None:
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(["bash", "-c", f"exec {command}"], cwd=self.folder, env=self.shell, stdout=log, stderr=log)

    def start_kafka(self, partitions: Any = 2, settings: dict | None = None) -> None:
        """Starts one broker with billing's four topics. `settings` has those of each topic."""
        from confluent_kafka.admin import AdminClient, NewTopic
        controller = f"127.0.0.1:{self.port + 13}"
        (self.folder / "kafka.properties").write_text(
            f"process.roles=broker,controller\nnode.id=1\nlisteners=PLAINTEXT://{self.kafka},CONTROLLER://{controller}\n"
            f"controller.listener.names=CONTROLLER\ncontroller.quorum.voters=1@{controller}\nlog.dirs=kafka\n"
            "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1\ntransaction.state.log.replication.factor=1\n"
            "transaction.state.log.min.isr=1\ntransaction.state.log.num.partitions=1\n")
        self.run("kafka-storage.sh format --config kafka.properties --cluster-id dGFnbGluZS1rYWZrYS0wMQ")
        self.launch("kafka", "kafka-server-start.sh kafka.properties")
        self.kafka_admin = AdminClient({"bootstrap.servers": self.kafka, "log_level": 0, "reconnect.backoff.max.ms": 500})
        for made in self.kafka_admin.create_topics([NewTopic(it, partitions, 1, config=(settings or {}).get(it, {})) for it in TOPICS]).values():
            made.result(90)

    def kafka_producer(self, **settings: Any) -> Any:
        return Producer({"bootstrap.servers": self.kafka, "enable.idempotence": True, "partitioner": "murmur2_random", "log_level": 0, **settings})

    def prepare(self) -> None:
        """The guide's steps before MirrorMaker starts."""
        self.run("".join(STEPS[:MIRROR]))

    def start_mirror(self) -> None:
        self.launch("mirror", STEPS[MIRROR])

    def count(self, stream: str) -> Any:
        """How many records have been written to a stream."""
        return sum(it["end"] for it in json.loads(self.must("stream", "describe", stream, "--json"))["offsets"])

    def must_reach(self, stream: str, count: int, seconds: float = 120) -> None:
        if (seen := eventually(lambda: self.count(stream), seconds, lambda n: n >= count)) < count:
            no_scene(f"{stream} has {seen} of {count} records")


def send_pair(producer: Any, name: Any) -> None:
    """An impression, and a click on it."""
    ts = now_ms()
    producer.produce("impressions", json.dumps({"impression_id": name, "advertiser": "acme", "cpc": 1000, "ts": ts}), name)
    producer.produce("clicks", json.dumps({"click_id": name, "impression_id": name, "ts": ts}), name)
