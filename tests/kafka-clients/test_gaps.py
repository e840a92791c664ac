"""Every library that the documents name reads a partition with each kind of gap in its offsets."""

import contextlib
import json
import logging
import os
import re
import subprocess
import sys
import time
import unittest
from pathlib import Path
from typing import Any

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

# The checker would take the cases' module of the same name for this one.
harness: Any = __import__("harness")
# Importing that has put tests/harness on the path.
spoil_parity = __import__("table_parity").spoil_parity

SOURCES = Path(__file__).with_name("consumers")
LIBRARIES = [
    *harness.CLIENTS,
    *(harness.Wrapped(it, [harness.BUILD / "go-consumers", it]) for it in ["sarama", "kafka-go"]),
    *(harness.Wrapped(it, [sys.executable, SOURCES / "consume.py", it]) for it in ["kafka-python", "aiokafka"]),
    harness.Wrapped("kafkajs", ["env", f"NODE_PATH={harness.BUILD}/node_modules", "node", SOURCES / "kafkajs-consumer.js"]),
]
TOPIC = "gaps"
DOOMED = b"<to-be-damaged>"
# Each partition's batches, and the offsets that are left. A letter is a record with that key, a capital is
# that key's tombstone, and `!` is a record that is damaged on every replica and then given up.
PARTITIONS = {
    "a start inside a batch": (["abc", "d"], [2, 3]),
    "all deleted": (["ab"], []),
    "never written": ([], []),
    "replaced records": (["ab", "c", "c", "ad"], [1, 3, 4, 5]),
    "a dropped tombstone": (["ab", "B", "c"], [0, 3]),
    "a last tombstone": (["abc", "B"], [0, 2, 3]),
    "a lost first record": (["!", "a", "b"], [1, 2]),
    "a lost middle record": (["a", "!", "b"], [0, 2]),
    "a lost last record": (["a", "b", "c", "!"], [0, 1, 2]),
}


@unittest.skipIf(os.environ.get("KAFKA"), "needs a Tagline cluster")
class Gaps(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = harness.Tagline(os.environ["TAGLINE"])
        self.addCleanup(self.cluster.stop)
        self.addCleanup(harness.Child.kill_all)
        self.cluster.wait_until_ready()
        self.settings = {"bootstrap.servers": self.cluster.addresses[0], "logger": logging.getLogger("librdkafka"), "log_level": 0}
        self.expected = {kind: list(offsets) for kind, (_, offsets) in PARTITIONS.items()}

    def send(self, kind: str, batches: list[str]) -> list[int]:
        producer, reports = Producer(self.settings | {"enable.idempotence": True, "linger.ms": 1000}), []
        producer.list_topics(TOPIC)
        # Padding keeps other records off a damaged page.
        padding = b"x" * (9000 if "lost" in kind else 1)
        for batch in batches:
            for key in batch:
                value = None if key.isupper() else padding + DOOMED * (key == "!") + padding
                producer.produce(TOPIC, value, key.lower(), list(PARTITIONS).index(kind), on_delivery=lambda *it: reports.append(it))
            self.assertEqual(producer.flush(harness.PATIENCE_S), 0)
        self.assertFalse([error for error, _ in reports if error])
        return [record.offset() for _, record in reports]

    def delete_and_compact(self) -> None:
        admin = AdminClient(self.settings)
        config = {"cleanup.policy": "compact,delete", "max.compaction.lag.ms": "1", "delete.retention.ms": "1"}
        admin.create_topics([NewTopic(TOPIC, len(PARTITIONS), config=config)])[TOPIC].result()
        kinds = [kind for kind in PARTITIONS if "lost" not in kind]
        for kind in kinds:
            self.send(kind, PARTITIONS[kind][0])
        for deletion in admin.delete_records([TopicPartition(TOPIC, partition, 2) for partition in (0, 1)]).values():
            deletion.result()
        left = sum(len(self.expected[kind]) for kind in kinds)

        def is_compacted() -> bool:
            try:
                return len(self.cluster.run(f"stream read {TOPIC} -K :").splitlines()) == left
            except subprocess.CalledProcessError:
                return False  # A pass has overtaken the read.

        harness.wait_until("the topic is compacted", is_compacted)
        self.cluster.run(f"stream alter {TOPIC} --cleanup delete")

    def lose_records(self) -> None:
        kinds = [kind for kind in PARTITIONS if "lost" in kind]
        for kind in kinds:
            self.send(kind, PARTITIONS[kind][0])
        left = sum(map(len, self.expected.values()))

        def has_given_up() -> bool:
            # A copy that was still being written is damaged in the next round.
            self.damage_files()
            with contextlib.suppress(subprocess.CalledProcessError):  # More damage was found meanwhile.
                if any(f"records of stream {TOPIC}" in it for it in self.warnings()) and (plan := json.loads(self.cluster.run("recover --json"))["plan"]):
                    self.cluster.run(f"recover --confirm {plan}")
            command = ["timeout", "4", "kcat", "-C", "-e", "-b", self.cluster.addresses[0], "-t", TOPIC, "-f", "%o\\n"]
            read = subprocess.run(command, capture_output=True, check=False)
            return read.returncode == 0 and len(read.stdout.splitlines()) == left and not self.warnings()

        harness.wait_until("the damaged records are given up", has_given_up)

    def warnings(self) -> list[str]:
        return json.loads(self.cluster.run("status --json"))["warnings"]

    def damage_files(self) -> None:
        for path in Path(self.cluster.home.name, "cluster").glob("*/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                for found in re.finditer(DOOMED, file.read()):
                    os.pwrite(file.fileno(), b"?", found.start())
                    spoil_parity(path)

    def start_consumers(self, label: str) -> dict[str, Any]:
        return {it.name: it.consume(self.cluster.addresses[0], TOPIC, f"{it.name}-{label}") for it in LIBRARIES}

    def check(self, consumers: dict[str, Any]) -> None:
        total = sum(map(len, self.expected.values()))
        for name, consumer in consumers.items():
            harness.wait_until(f"{name} has read {total} records", lambda consumer=consumer: len(consumer.values()) >= total)
        time.sleep(2)  # One that goes round in circles gets more.
        for name, consumer in consumers.items():
            read = {kind: [offset for at, offset, _ in consumer.rows[:2 * total] if at == partition] for partition, kind in enumerate(PARTITIONS)}
            self.assertEqual(read, self.expected, name)

    def test_every_library_reads_each_record_once_around_every_kind_of_gap(self) -> None:
        self.maxDiff = None
        self.delete_and_compact()
        self.lose_records()
        self.check(self.start_consumers("before"))
        harness.Child.kill_all()

        # Every partition now also ends in a jump, and then gets a record beyond that.
        self.cluster.back_up()()
        self.check(running := self.start_consumers("running"))
        for kind in PARTITIONS:
            self.expected[kind] += self.send(kind, ["z"])
        self.check(running | {f"a new {name}": it for name, it in self.start_consumers("after").items()})
