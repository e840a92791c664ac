"""A library that is told which Kafka it talks to asks for no versions, and sends the newest of that Kafka."""

import os
import sys
import unittest
from pathlib import Path
from typing import Any

# The checker would take the cases' module of the same name for this one.
harness: Any = __import__("harness")

# Each library's program, and the newest Kafka that it knows.
LIBRARIES = {
    "franz-go": ([harness.BUILD / "franz-go"], "4.4"),
    "sarama": ([harness.BUILD / "go-consumers", "sarama"], "4.0"),
    "kafka-python": ([sys.executable, Path(__file__).with_name("consumers") / "consume.py", "kafka-python"], "4.3"),
}
VALUES = [f"v{number}" for number in range(20)]


@unittest.skipIf(os.environ.get("KAFKA"), "needs a Tagline cluster")
class Pinned(unittest.TestCase):
    def test_every_library_writes_and_reads_in_a_group_whichever_kafka_it_is_told_of(self) -> None:
        cluster = harness.Tagline(os.environ["TAGLINE"])
        self.addCleanup(cluster.stop)
        self.addCleanup(harness.Child.kill_all)
        cluster.wait_until_ready()
        running = {}
        for name, (program, newest) in LIBRARIES.items():
            # With an empty version it negotiates.
            for version in ["", "2.3", "2.8", "3.9", newest]:
                client, topic = harness.Wrapped(name, ["env", f"PINNED_KAFKA={version}", *program]), f"{name}-{version}"
                cluster.run(f"stream create {topic} --partitions 3")
                running[topic] = client.produce(cluster.addresses[0], topic).send(VALUES), client.consume(cluster.addresses[0], topic, topic)
        for topic, (producer, consumer) in running.items():
            acknowledged = producer.finish()
            self.assertCountEqual(producer.values(), VALUES, topic)
            consumer.wait_for(f"all of {topic}", lambda values: values == set(VALUES))
            self.assertCountEqual(consumer.rows, acknowledged, topic)
