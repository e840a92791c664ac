"""Clients that freeze in the middle of something must not hold up the others. TAGLINE names the program."""

import contextlib
import random
import struct

from .test_avalanches import Billing
from .wire import Connection, blob, string

HOGS_A_NODE = 100
SURE_BYTES = 40_000  # a hog that cannot send this much has failed to be one


class Hogs(Billing):
    def start_with_hogs(self, words):
        """Each hog says them to a node, as far as it listens, and then neither reads nor writes."""
        self.start()
        self.cluster.insist("stream", "create", "heavy", "--partitions", 4)
        for partition in range(4):
            self.send("heavy", [random.Random(n).randbytes(500_000) for n in range(10)], partition)
        for port in [self.cluster.port, self.cluster.port + 1, self.cluster.port + 2] * HOGS_A_NODE:
            hog = self.enterContext(Connection("127.0.0.1", port, 0.02))
            hog.socket.sendall(words[:SURE_BYTES])
            with contextlib.suppress(OSError):
                hog.socket.sendall(words[SURE_BYTES:])

    def assert_others_are_served(self):
        self.send("budgets", [{"advertiser": "a", "budget": 0, "ts": 0}])
        self.send("heavy", [random.Random(0).randbytes(500_000)])
        self.expect(cutoffs=1)

    def test_producers_that_stop_in_the_middle_of_large_requests(self):
        self.start_with_hogs(struct.pack(">ihhih", 16 << 20, 0, 7, 0, -1) + bytes(2 << 20))
        self.assert_others_are_served()

    def test_consumers_that_do_not_take_their_large_answers(self):
        partitions = b"".join(struct.pack(">iqi", partition, 0, 4 << 20) for partition in range(4))
        fetch = struct.pack(">hhihiiiibi", 1, 4, 0, -1, -1, 500, 1, 16 << 20, 1, 1) + string("heavy") + struct.pack(">i", 4) + partitions
        self.start_with_hogs(blob(fetch) * 5)
        self.assert_others_are_served()
