"""Asks every node where partitions begin and end, and fetches there, with no client library in between. Each answer is recorded.

A library answers from what it fetched ahead, and hides which node said what. Here an answer belongs to the one question before it.
"""

import contextlib
import random
import struct
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from typing import NamedTuple

from .batches import HEADER
from .probes import in_background
from .wire import EARLIEST, LATEST, Connection

OFFSET_OUT_OF_RANGE = 1


class Exchange(NamedTuple):
    """One question that a node answered."""

    node: str
    partition: int
    asked: float
    answered: float
    what: str  # "first" or "end", for the offset given; "records", "nothing" or "out of range", for the offset fetched
    offset: int
    batches: tuple = ()  # (first offset, end) of each that came


class Bounds:
    """One thread for each node, so that a frozen one holds up no other."""

    def __init__(self, address, history, stream, width, seed, pause_s):
        self.history, self.stream, self.width, self.pause_s = history, stream, width, pause_s
        self.exchanges, self.stopping = history.exchanges.setdefault(stream, []), threading.Event()
        self.nodes = address.split(",")
        self.threads = [in_background(history, lambda n=n, node=node: self._pester(node, random.Random(seed + n))) for n, node in enumerate(self.nodes)]

    def stop(self):
        """Ends with each partition's first offset, which the last refusals are judged by. Returns how many answers of each kind came."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        unknown, deadline = set(range(self.width)), time.time() + 120
        while unknown and time.time() < deadline:
            with self._connected(node := random.choice(self.nodes)) as connect:
                connection = connect()
                unknown = {partition for partition in unknown if self._offset(connection, node, partition, "first") is None}
        return Counter(exchange.what for exchange in self.exchanges)

    @contextlib.contextmanager
    def _connected(self, node):
        """Gives a way to connect. The body ends quietly when the node fails."""
        host, port = node.rsplit(":", 1)
        with contextlib.suppress(OSError, struct.error), contextlib.ExitStack() as connections:
            yield lambda: connections.enter_context(Connection(host, int(port)))
        time.sleep(0.05)

    def _pester(self, node, chance):
        while not self.stopping.is_set():
            with self._connected(node) as connect:
                connection = connect()
                while not self.stopping.wait(self.pause_s):
                    self._round(connection, node, chance)

    def _round(self, connection, node, chance):
        partition = chance.randrange(self.width)
        if (first := self._offset(connection, node, partition, "first")) is None:
            return
        offset = first
        if chance.random() < 0.3 and (end := self._offset(connection, node, partition, "end")) is not None:
            offset = chance.choice([end, chance.randint(first, max(first, end))])
        asked, (error, records) = time.monotonic(), connection.fetch(self.stream, partition, offset, chance.choice([1, 1, 1 << 20]))
        if error in (0, OFFSET_OUT_OF_RANGE):
            what = "out of range" if error else "records" if records else "nothing"
            self.exchanges.append(Exchange(node, partition, asked, time.monotonic(), what, offset, tuple(_extents(records))))
        if error == OFFSET_OUT_OF_RANGE:  # at once, so that a later trim is seldom an excuse
            self._offset(connection, node, partition, "first")

    def _offset(self, connection, node, partition, what):
        asked, (error, offset) = time.monotonic(), connection.offset(self.stream, partition, EARLIEST if what == "first" else LATEST)
        if not error:
            self.exchanges.append(Exchange(node, partition, asked, time.monotonic(), what, offset))
            return offset


def _extents(records):
    at = 0
    while at < len(records):
        offset, length, last, *_ = HEADER.unpack_from(records, at)
        yield offset, offset + last + 1
        at += 12 + length


def judge(history):
    """Every (promise, what is wrong)."""
    for stream, exchanges in history.exchanges.items():
        partitions = defaultdict(list)
        for exchange in exchanges:
            partitions[exchange.partition].append(exchange)
        if not any(exchange.batches for exchange in exchanges):
            yield "progress", f"no fetch of {stream} brought a record"
        for some in partitions.values():
            yield from ((promise, f"{stream}: {what}") for promise, what in _judge_partition(some))


def _judge_partition(exchanges):
    """No fetch was made beyond an end that had been given, so only a trim excuses a refusal."""
    firsts = [it for it in exchanges if it.what == "first"]
    first_before = _greatest_before((it.answered, it.offset) for it in firsts)
    end_before = _greatest_before((it.answered, it.batches[-1][1] if it.batches else it.offset) for it in exchanges)
    for it in exchanges:
        if it.what == "first" and it.offset < first_before(it.asked):
            yield "fresh offsets", f"{it}, after a first offset of {first_before(it.asked)}"
        elif it.what in ("end", "nothing") and it.offset < end_before(it.asked):
            yield "fresh offsets", f"{it}, though it had reached {end_before(it.asked)}"
        elif it.what == "out of range":
            lowest = min((first for first in firsts if first.asked > it.answered), key=lambda first: first.offset, default=None)
            if lowest is None or lowest.offset <= it.offset:
                yield "trimming", f"{it}, and then {lowest}"
        elif it.batches and not (it.batches[0][0] <= it.offset < it.batches[0][1] and all(a[1] == b[0] for a, b in zip(it.batches, it.batches[1:]))):
            yield "trimming", f"{it} skips"


def _greatest_before(timed_offsets):
    timed_offsets = sorted(timed_offsets)
    times, peaks = [when for when, _ in timed_offsets], list(accumulate((offset for _, offset in timed_offsets), max, initial=0))
    return lambda when: peaks[bisect_left(times, when)]
