"""A Tagline cluster, and Kafka's programs under the names that its `bin` directory has for them."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
from launcher import Up, free_ports, wait_for

TIMEOUT_S = 120
MAIN_CLASSES = {
    "connect-distributed": "org.apache.kafka.connect.cli.ConnectDistributed",
    "connect-mirror-maker": "org.apache.kafka.connect.mirror.MirrorMaker",
    "count": "Count",
    "kafka-acls": "org.apache.kafka.tools.AclCommand",
    "kafka-configs": "org.apache.kafka.tools.ConfigCommand",
    "kafka-console-consumer": "org.apache.kafka.tools.consumer.ConsoleConsumer",
    "kafka-console-producer": "org.apache.kafka.tools.ConsoleProducer",
    "kafka-console-share-consumer": "org.apache.kafka.tools.consumer.ConsoleShareConsumer",
    "kafka-consumer-groups": "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand",
    "kafka-delete-records": "org.apache.kafka.tools.DeleteRecordsCommand",
    "kafka-get-offsets": "org.apache.kafka.tools.GetOffsetShell",
    "kafka-log-dirs": "org.apache.kafka.tools.LogDirsCommand",
    "kafka-producer-perf-test": "org.apache.kafka.tools.ProducerPerformance",
    "kafka-server-start": "kafka.Kafka",
    "kafka-storage": "kafka.tools.StorageTool",
    "kafka-transactions": "org.apache.kafka.tools.TransactionsCommand",
    "kafka-topics": "org.apache.kafka.tools.TopicCommand",
}
JAVA = (
    'java -Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp "$KAFKA_JARS/*:$KAFKA_JARS"'
    " -Dorg.slf4j.simpleLogger.defaultLogLevel=warn"
)


def wait_until(what: str, look: Callable[[], Any]) -> Any:
    return wait_for(f"this: {what}", look, TIMEOUT_S, every=0.2)


class Site:
    """A directory in which commands run, beside a cluster that restarts the nodes that die."""

    def __init__(self, home: Path) -> None:
        self.home, self.port = home, free_ports(12)
        self.spare_ports = range(self.port + 8, self.port + 12)
        self.bootstrap = ",".join(f"127.0.0.1:{self.port + node}" for node in range(3))
        self.environment = os.environ | {"TAGLINE_CLUSTER": self.bootstrap, "PATH": f"{home}:{os.environ['PATH']}"}
        self.processes: list[subprocess.Popen[bytes]] = []
        (home / "tagline").symlink_to(os.environ["TAGLINE"])
        for name, main in MAIN_CLASSES.items():
            (home / f"{name}.sh").write_text(f'#!/bin/sh\nexec {JAVA} {main} "$@"\n')
            (home / f"{name}.sh").chmod(0o755)

    def attempt(self, script: str, given: str = "") -> subprocess.CompletedProcess[str]:
        command = ["bash", "-euo", "pipefail", "-c", script]
        return subprocess.run(
            command, cwd=self.home, env=self.environment, input=given, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
        )

    def run(self, script: str, given: str = "") -> str:
        done = self.attempt(script, given)
        assert done.returncode == 0, f"{script}\n{done.stdout[-3000:]}{done.stderr[-3000:]}"
        return done.stdout

    def start(self, command: str) -> subprocess.Popen[bytes]:
        with (self.home / f"{command.split()[0]}.log").open("a") as log:
            process = subprocess.Popen(
                ["bash", "-c", f"exec {command}"], cwd=self.home, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )
        self.processes.append(process)
        return process

    def records(self, stream: str) -> list[Any]:
        return [json.loads(line) for line in self.run(f"tagline stream read {stream} --json").splitlines()]

    def partitions(self, stream: str) -> Any:
        return json.loads(self.run(f"tagline stream describe {stream} --json"))["offsets"]

    def wait_until_compacted(self, stream: str) -> None:
        written = sum(partition["end"] for partition in self.partitions(stream))
        wait_until(f"{stream} is compacted", lambda: len(self.records(stream)) < written)

    def kill_leader(self, shard: int) -> None:
        """Kills the node that leads a shard, once every replica is in sync."""

        def leader() -> int | None:
            status = json.loads(self.attempt("tagline status --json").stdout or '{"shards": []}')
            if not status["shards"] or not all(it["leader"] and len(it["in_sync"]) == 3 for it in status["shards"]):
                return None
            pids = {node["id"]: int(node["pid"]) for node in status["nodes"]}
            return pids[status["shards"][shard]["leader"]] if all(Path(f"/proc/{it}").exists() for it in pids.values()) else None

        os.kill(wait_until("the cluster has healed", leader), signal.SIGKILL)


def stop(process: subprocess.Popen[bytes], how: signal.Signals = signal.SIGTERM) -> None:
    process.send_signal(how)
    process.wait(TIMEOUT_S)


@contextlib.contextmanager
def cluster(workers: int = 0) -> Iterator[Site]:
    began, name = time.monotonic(), Path(sys.argv[0]).name
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        site = Site(Path(home))
        shape = f"--log-nodes 3 --shards 2 --workers {workers}".split()
        up = Up(os.environ["TAGLINE"], site.home / "cluster", shape, site.port, site.environment)
        up.launch()
        try:
            up.wait_until_ready(TIMEOUT_S)
            yield site
            assert "panicked" not in up.output
        except BaseException:
            for path in site.home.glob("*.log"):
                print(f"--- {name}: {path.name}\n{path.read_text()[-4000:]}", file=sys.stderr)
            raise
        finally:
            up.kill()
            for process in site.processes:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
    print(f"{name} passed in {time.monotonic() - began:.0f} s")
