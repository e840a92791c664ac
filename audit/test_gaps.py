"""A batch that overtakes one which failed at another node must be told to come again, or librdkafka would store others twice."""

import signal
import socket
import struct
import tempfile
import unittest
from pathlib import Path

from .cluster import LocalCluster, wait_for
from .test_commands import PROGRAM

STORED, NOT_LEADER, NOT_ENOUGH_REPLICAS, OUT_OF_ORDER, INVALID_EPOCH = 0, 6, 19, 45, 47
AS_LIBRDKAFKA = struct.pack(">hhih", 18, 3, 0, -1) + b"\0\x0blibrdkafka\x062.0.0\0"  # ApiVersions, with a name and a version


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def ask(connection, request):
    connection.sendall(struct.pack(">i", len(request)) + request)
    return connection.recv(*struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL)), socket.MSG_WAITALL)


def produce(connection, sequence):
    """Sends one record to partition 0 of `t`, and returns the error code."""
    checked = struct.pack(">hiqqqhii", 0, 0, 0, 0, 7, 0, sequence, 1) + b"\x0e\0\0\0\x01\x02x\0"
    batch = struct.pack(">qiibI", 0, 9 + len(checked), -1, 2, crc32c(checked)) + checked
    request = struct.pack(">hhihhhiih1siii", 0, 3, 0, -1, -1, -1, 10_000, 1, 1, b"t", 1, 0, len(batch)) + batch
    return struct.unpack_from(">19xh", ask(connection, request))[0]


class Gaps(unittest.TestCase):
    def test_a_gap_is_retriable_although_the_leader_has_not_changed_but_not_for_ever(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "1", "--workers", "0"])
        self.addCleanup(cluster.stop, signal.SIGKILL)
        cluster.insist("stream", "create", "t", "--partitions", 1)
        nodes = [self.enterContext(socket.create_connection(("127.0.0.1", cluster.port + n))) for n in range(3)]
        for node in nodes:
            ask(node, AS_LIBRDKAFKA)
        leader = wait_for("a leader", lambda: next((node for node in nodes if produce(node, 0) == STORED), None))
        other = next(node for node in nodes if node is not leader)

        self.assertEqual(produce(other, 1), NOT_LEADER)
        self.assertEqual(produce(leader, 2), NOT_ENOUGH_REPLICAS)
        self.assertEqual([produce(leader, 1), produce(leader, 2)], [STORED, STORED])
        answers = [produce(leader, 9) for _ in range(101)]
        self.assertEqual(answers[:5], [NOT_ENOUGH_REPLICAS] * 5, "as many as can be in flight")
        self.assertEqual(set(answers), {NOT_ENOUGH_REPLICAS, INVALID_EPOCH}, "it fails for good, but OUT_OF_ORDER would end librdkafka")

        stranger = self.enterContext(socket.create_connection(leader.getpeername()))
        self.assertEqual(produce(stranger, 3), STORED)
        self.assertIn(OUT_OF_ORDER, [produce(stranger, 9) for _ in range(6)], "other clients get five excuses at most")
