"""An idempotent librdkafka producer's next request does not wait for the answer to its last."""

import contextlib
import os
import socket
import struct
import unittest
from typing import Any

from confluent_kafka import Producer

# The checker would take the cases' module of the same name for this one.
harness: Any = __import__("harness")

REQUESTS = 100
# Where `struct tcp_info` has the counts of all segments that have come, and of those with data.
SEGMENTS_IN, DATA_SEGMENTS_IN = 140, 152


def bare_acknowledgements(ports: set[int]) -> int:
    """How many segments without data this process has had from these ports, on the connections that are open."""
    count = 0
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError), socket.fromfd(int(name), socket.AF_INET, socket.SOCK_STREAM) as it:
            info = it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
            if it.getpeername()[1] in ports:
                count += struct.unpack_from("I", info, SEGMENTS_IN)[0] - struct.unpack_from("I", info, DATA_SEGMENTS_IN)[0]
    return count


@unittest.skipIf(os.environ.get("KAFKA"), "needs a Tagline cluster")
class Nagle(unittest.TestCase):
    def test_each_request_is_acknowledged_before_it_is_answered(self) -> None:
        cluster = harness.Tagline(os.environ["TAGLINE"])
        self.addCleanup(cluster.stop)
        cluster.wait_until_ready()
        cluster.run("stream create nagle --partitions 1")
        producer = Producer({"bootstrap.servers": cluster.addresses[0], "enable.idempotence": True, "socket.nagle.disable": False, "linger.ms": 0})
        for _ in range(REQUESTS):
            producer.produce("nagle", b"value")
            self.assertEqual(producer.flush(60), 0)
        # A change of leader may close a connection, and its counts with it.
        self.assertGreater(bare_acknowledgements({int(it.rsplit(":", 1)[1]) for it in cluster.addresses}), REQUESTS / 2)
