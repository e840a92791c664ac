"""A proxy before each node, which changes frames, and gives them right checksums."""

import contextlib
import socket
import struct
import threading

from .cluster import free_ports
from .wire import crc32c

MAGIC = b"\xffTGL"


class Forger:
    """A subclass has `forge(body, is_inbound)`, which may change the body of a frame to or from a node, and says whether it did."""

    forged = 0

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
            for pieces, sink in ((self._frames(caller, True), node), (self._frames(node, False), caller)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=_copy, args=(pieces, sink), daemon=True).start()

    def _frames(self, source, is_inbound):
        with source.makefile("rb") as stream:
            yield (preamble := stream.read(8))
            if not preamble.startswith(MAGIC):  # a Kafka client
                yield from iter(stream.read1, b"")
            while len(header := stream.read(8)) == 8:
                if header.startswith(MAGIC):  # When a cluster is founded, a connection can begin a second time.
                    yield header
                    continue
                body = bytearray(stream.read(struct.unpack_from("<I", header)[0]))
                if body and self.forge(body, is_inbound):
                    header, self.forged = struct.pack("<II", len(body), crc32c(body)), self.forged + 1
                yield header + body


def _copy(pieces, sink):
    with contextlib.suppress(OSError):
        for piece in pieces:
            sink.sendall(piece)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
