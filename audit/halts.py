"""Damage that no checksum of the wire or the disk sees: entries that are spoilt in transit, and a bit that flips in a node's memory.

It needs three nodes. To find an entry in a frame, it relies on the checksum with which each one ends.
"""

import contextlib
import random
import re
import signal
import struct
import threading
import time
from pathlib import Path

from .cluster import Hang, wait_for
from .forger import Forger
from .wire import Connection, batch, crc32c, record

HALTS = ("spoil_entries", "spoil_last_entries", "flip_memory")


class EntrySpoiler(Forger):
    """Flips a bit in each entry that passes in one of its `directions`, once `release` is set."""

    def __init__(self, seed):
        self.random, self.directions, self.release = random.Random(seed), (), threading.Event()
        self.caught = threading.Event()

    def forge(self, body, is_inbound):
        if is_inbound not in self.directions or not (entries := list(_entries(body))):
            return False
        self.caught.set()
        self.release.wait()
        for entry in entries:
            body[self.random.choice(entry)] ^= 1 << self.random.randrange(8)
        return True

    @contextlib.contextmanager
    def catching(self, directions=(True, False)):
        """Holds back entries meanwhile, and then delivers them spoilt."""
        self.release.clear()
        self.caught.clear()
        self.directions = directions
        try:
            if not self.caught.wait(60):
                raise Hang("no entry was sent")
            time.sleep(0.03)  # for the other follower
            yield
        finally:
            self.release.set()
            time.sleep(0.1)  # for those that were waiting behind them
            self.directions = ()


def _entries(body):
    """The range of each entry of under 16 KiB that closely follows the frame's start or another such entry."""
    at = last_end = 0
    while at < min(len(body) - 2, last_end + 300):
        kind, low, high = body[at : at + 3]
        start, length = (at + 2, low) if low < 128 else (at + 3, low - 128 + (high << 7))
        data, at = body[start : start + length], at + 1
        if kind == 0 and 8 < length == len(data) and data[-4:] == struct.pack("<I", crc32c(data[:-4])):
            yield range(start, start + length)
            at = last_end = start + length


class Halts:
    """A part of `Faults`."""

    def _halts(self, why):
        logs = (self.cluster.folder / f"{node}.log" for node in self.nodes)
        return sum(len(re.findall(f"has stopped serving: .*{why}", log.read_text(errors="replace"))) for log in logs)

    def spoil_entries(self):
        """Some or all followers get bad entries, and must be mended. A leader may restart meanwhile."""

        def strike():
            leader = self.leader(control=self.random.random() < 0.2)
            with self.cluster.network.catching(self.random.choice([[True], [False], [True, False]])):
                self.cluster.faults_landed += 1
            with self.cluster.dead(*[leader] * (self.random.random() < 0.5)):
                self._linger(2)
            self._skip_as_advised()

        self._until_met("replica halted", lambda: self._halts("decode"), strike)

    def spoil_last_entries(self):
        """A leader's last entries reach both followers spoilt, after it has lost its disk. So no good copy is left, and they must be skipped."""

        def strike():
            leader = self.leader()
            pid = self.cluster.children()[leader]
            with self.cluster.dead():
                with self.cluster.network.catching():
                    self.cluster.signal_pid(pid, signal.SIGKILL)  # by its pid, to be done before the followers elect another
                self.cluster.signal([leader], signal.SIGKILL)
                self._replace(leader)
                self._linger(2)
            self._skip_as_advised(may_force=True)  # The leader died before anybody had those entries, so it acknowledged none.

        self._until_met("entry was skipped", lambda: self.history.met.get("skips", 0), strike)

    def _skip_as_advised(self, may_force=False):
        """Runs each `shard skip` that `status` names once all nodes answer, until every shard is whole."""

        def is_whole():
            status = self.cluster.status()
            for why, command in set(re.findall(r"No replica has got past it(.*)`tagline (shard skip .*?)`", "\n".join(status["warnings"]))):
                # All have halted there. Nothing is spoilt on a disk, so one that had applied the entry would do so again after a restart.
                if "--force" in command and not may_force and "before a restart" not in why:
                    continue
                answer = self.cluster.command(*command.split())
                print(f"  {command}: {(answer.stdout + answer.stderr).strip()}", flush=True)
                self.history.met["skips"] = self.history.met.get("skips", 0) + (answer.returncode == 0)
            is_halted = any("stopped serving" in it for it in status["warnings"])
            return not is_halted and all(shard["leader"] and len(shard["in_sync"]) == 3 for shard in status["shards"])

        wait_for("halted replicas to go on", lambda: is_whole() and not time.sleep(1) and is_whole())

    def flip_memory(self):
        """A producer writes once, and then its id changes in one node's memory. That replica must be outvoted and copied anew."""
        self.cluster.insist("stream", "create", "spare", "--partitions", 1, unless=["exists", "already"])
        producer, before = self.random.getrandbits(56), self._halts("is wrong")
        once = batch(record(0, b"once"), 1, producer=producer, epoch=0, sequence=0, time=int(time.time() * 1000))

        def produce():
            for port in range(self.cluster.port, self.cluster.port + 3):
                with contextlib.suppress(OSError, struct.error), Connection("127.0.0.1", port) as connection:
                    if (answer := connection.produce("spare", 0, once))[0] == 0:
                        return answer
            return None

        first = wait_for("a batch to be stored", produce)
        pid = self.cluster.children()[self.random.choice(self.nodes)]
        time.sleep(2)
        with self.cluster.paused_pid(pid):
            time.sleep(0.2)
            flipped = _replace_in_memory(pid, producer.to_bytes(7, "little"), (producer ^ 1).to_bytes(7, "little"))
        print(f"  flipped {flipped} copies of the id", flush=True)
        wait_for("the replica to be outvoted", lambda: self._halts("is wrong") > before)
        self._skip_as_advised()
        if (again := wait_for("a retry to be answered", produce)) != first:
            self.history.troubles.append(("idempotence", f"a batch was answered {first}, and its retry {again}"))


def _replace_in_memory(pid, old, new):
    """In all that the process has written to its anonymous memory. Returns how many it found."""
    regions = re.findall(r"^(\w+)-(\w+) rw-p \w+ \S+ 0 .*\n(?:.*\n){1,4}?Rss: +[1-9]", Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE)
    found = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for low, high in regions:
            for start in range(int(low, 16), int(high, 16), 1 << 24):
                memory.seek(start)
                for match in re.finditer(re.escape(old), memory.read(min(1 << 24, int(high, 16) - start))):
                    memory.seek(start + match.start())
                    found += memory.write(new) // len(new)
    return found
