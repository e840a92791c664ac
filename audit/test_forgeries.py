"""Messages between nodes are changed on the way, and given right checksums. A shard may suffer, but no node may crash at every start.

TAGLINE names the program, and SEED picks other changes.
"""

import contextlib
import os
import random
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
import unittest
import warnings
from pathlib import Path

from .cluster import LocalCluster, free_ports, wait_for
from .test_commands import PROGRAM
from .wire import crc32c

MAGIC, NODES = b"\xffTGL", ("node-1", "node-2", "node-3")


class Forger:
    """A proxy before each node, which changes some of the frames that the node is sent."""

    def __init__(self, seed):
        self.random, self.share, self.forged = random.Random(seed), 0, 0

    def relay(self, first_port, nodes):
        while abs((port := free_ports()) - first_port) < 100:
            pass
        for n in range(nodes):
            threading.Thread(target=self._accept, args=(socket.create_server(("127.0.0.1", port + n)), first_port + n), daemon=True).start()
        return port

    def _accept(self, listener, port):
        while True:
            caller = listener.accept()[0]
            try:
                node = socket.create_connection(("127.0.0.1", port))
            except OSError:
                caller.close()
                continue
            for pieces, source, sink in ((self._frames, caller, node), (_bytes, node, caller)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=_copy, args=(pieces(source), sink), daemon=True).start()

    def _frames(self, source):
        with source.makefile("rb") as stream:
            yield (preamble := stream.read(8))
            while preamble.startswith(MAGIC) and len(header := stream.read(8)) == 8:
                body = bytearray(stream.read(struct.unpack_from("<I", header)[0]))
                if body and self.random.random() < self.share:
                    at = self.random.randrange(min(len(body), self.random.choice([40, 200, len(body)])))
                    body[at : at + 1] = self.random.choice([[body[at] ^ 1 << self.random.randrange(7)], [0], [127], b"\xff" * 9 + b"\x01"])
                    header, self.forged = struct.pack("<II", len(body), crc32c(body)), self.forged + 1
                yield header + body


def _bytes(source):
    while data := source.recv(1 << 16):
        yield data


def _copy(pieces, sink):
    with contextlib.suppress(OSError):
        for piece in pieces:
            sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class Forgeries(unittest.TestCase):
    def test_nodes_start_again_after_forged_messages(self):
        warnings.simplefilter("ignore", ResourceWarning)  # a proxy's sockets are closed when its threads end
        for turn in range(8):
            with self.subTest(turn):
                self.forge(Forger(f"{os.environ.get('SEED')} {turn}"))

    def forge(self, forger):
        folder = Path(tempfile.mkdtemp(prefix="audit-"))
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "2", "--workers", "1"], network=forger)
        try:
            cluster.insist("job", "start", "billing", "--partitions", 2)
            forger.share, until = 0.05, time.time() + 10
            while time.time() < until:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    subprocess.run([PROGRAM, "stream", "write", "clicks", "a", "b", "--cluster", cluster.address], capture_output=True, timeout=1)
            forger.share = 0
            print(forger.forged, "forged", flush=True)
            self.assertTrue(forger.forged)
            cluster.signal(NODES, signal.SIGKILL)

            def stay_up():
                before = cluster.children()
                time.sleep(6)
                return all(node in before and before[node] == cluster.children().get(node) for node in NODES)

            wait_for(f"the nodes of {folder} to stay up", stay_up, 40)
        finally:
            cluster.stop(signal.SIGKILL)
