"""A proxy before each log node, which can hold back what one process sends to another, and deliver it when the cut heals.

The proxies run in a process of their own, so that the clients do not slow them. A caller is known by which process has its socket.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import struct
import time
from pathlib import Path

from .cluster import Hang, free_ports

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20


class Network:
    def relay(self, first_port, nodes):
        """Starts the proxies, and returns the port of the first."""
        _demand_sock_diag()
        while abs((port := free_ports()) - first_port) < 100:
            pass
        self.pipe, theirs = multiprocessing.Pipe()
        multiprocessing.Process(target=lambda: asyncio.run(_Proxies(theirs).serve(port, first_port, nodes)), daemon=True).start()
        self.pipe.recv()
        return port

    @contextlib.contextmanager
    def cut(self, links, pids, reset):
        """Holds back each (sender, receiver). With `reset`, what was held is lost in the end, and its connections are closed."""
        self._tell(set(links), pids, False)
        try:
            yield
        finally:
            callers = self._tell(set(), {}, reset)
        if not callers:
            raise Hang("the proxies knew no caller, so nothing was cut")

    def forget_idle(self, pids, seconds):
        """Silences for good, without closing them, the connections of these processes that have been idle so long. Returns how many."""
        return self._tell(pids, seconds)

    @contextlib.contextmanager
    def readdressed(self, node, port):
        """New connections to the node's address go to this port, as if another machine had been given it."""
        self._tell({node: port})
        try:
            yield
        finally:
            self._tell({})

    def _tell(self, *order):
        """A cut's answer is the processes that were recognised under the last."""
        self.pipe.send(order)
        return self.pipe.recv()


class _Proxies:
    def __init__(self, pipe):
        self.pipe, self.links, self.pids, self.reset = pipe, set(), {}, False
        self.callers, self.healed, self.never = {}, asyncio.Event(), asyncio.Event()
        self.last_used, self.forgotten = {}, set()  # of connections, by their ports
        self.stand_ins = {}  # node: the port of the process that has its address

    async def serve(self, port, first_port, nodes):
        for n in range(nodes):
            await asyncio.start_server(lambda *ends, n=n: self._connect(*ends, f"node-{n + 1}", first_port + n), "127.0.0.1", port + n)
        self.pipe.send(None)
        while True:
            if len(order := await asyncio.to_thread(self.pipe.recv)) == 1:
                self.stand_ins = order[0]
                self.pipe.send(None)
                continue
            if len(order) == 2:
                self.pipe.send(self._forget_idle(*order))
                continue
            self.links, self.pids, self.reset = order
            known, self.callers = set(self.callers.values()) - {None}, {}
            self.healed.set()
            self.healed = asyncio.Event()
            self.pipe.send(known)

    def _forget_idle(self, pids, seconds):
        self.pids, self.callers = pids, {}
        idle = {ports for ports, when in self.last_used.items() if when < time.monotonic() - seconds and self._caller(ports)}
        self.forgotten |= idle
        return len(idle)

    def _caller(self, ports):
        if ports not in self.callers:
            wanted = f"socket:[{_inode(*ports)}]"
            self.callers[ports] = next((name for name, pid in self.pids.items() if wanted in _descriptors(pid)), None)
        return self.callers[ports]

    async def _connect(self, from_caller, to_caller, node, port):
        ports = to_caller.get_extra_info("peername")[1], to_caller.get_extra_info("sockname")[1]
        with contextlib.suppress(OSError), contextlib.closing(to_caller):
            from_node, to_node = await asyncio.open_connection("127.0.0.1", self.stand_ins.get(node, port))
            await asyncio.gather(self._copy(from_caller, to_node, ports, lambda: (self._caller(ports), node)),
                                 self._copy(from_node, to_caller, ports, lambda: (node, self._caller(ports))))
        self.last_used.pop(ports, None)

    async def _copy(self, source, sink, ports, link):
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while True:
                data = await source.read(1 << 18)
                if ports in self.forgotten:
                    await self.never.wait()
                self.last_used[ports] = time.monotonic()
                if self.links and link() in self.links:
                    await self.healed.wait()
                    if self.reset:
                        return
                if not data:
                    return
                sink.write(data)
                await sink.drain()


def _descriptors(pid):
    for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(OSError):
            yield os.readlink(descriptor)


def _demand_sock_diag():
    """Without it no caller is known, and a run would pass for having cut nothing."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as caller:
        with contextlib.suppress(OSError, struct.error):
            if _inode(caller.getsockname()[1], server.getsockname()[1]) == os.fstat(caller.fileno()).st_ino:
                return
    raise OSError("cuts need sock_diag(7) for TCP, and this kernel does not answer it")


def _inode(port, peer_port):
    """That of one loopback socket, from sock_diag(7). To list all sockets takes so long on a busy machine that every link would stall."""
    host = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    question = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + struct.pack(">HH16s16sIq", port, peer_port, host, host, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(question), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + question)
        kind, inode = struct.unpack_from("=4xH78xI", kernel.recv(4096))
    return inode if kind == SOCK_DIAG_BY_FAMILY else None
