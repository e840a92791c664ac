"""What the marathon's producers send. They are idempotent and never give up, so every record must be acknowledged."""

import heapq
import json
import random
import threading
import time
import zlib
from dataclasses import dataclass
from typing import Any

from confluent_kafka import Producer

from ..clients import settings
from ..history import EVENTS, History
from .schemas import PATIENCE_S, Encoder, Fields

PARTITIONS = 4  # of each stream, at first
SHOPS = 20
ATTRIBUTION_MS = 5000
LAST_ID = -1  # of the orders and payments that close all windows, which no result is judged by
DEPOSIT, OVERDRAFT = 10**12, -(10**15)  # Each is far beyond all of an advertiser's clicks and refunds.
CLOSING_S = 10


@dataclass(slots=True)
class Record:
    stream: str
    key: str
    value: Fields | None
    sent: float
    partition: int = -1
    offset: int | None = None  # once it is acknowledged


class Traffic(threading.Thread):
    def __init__(self, address: str, history: History, seed: int, rate: int, refunds_in_full: bool) -> None:
        super().__init__(daemon=True)
        self._refunds_in_full = refunds_in_full
        self._unrefunded: list[tuple[list[Record], Fields]] = []
        self.records: list[Record] = []
        self.is_upgraded = False  # until then it sends only what the last release can take
        self.encoders: dict[str, list[Encoder]] = {}
        self.pause = threading.Lock()
        self._address, self._history, self._random, self._rate = address, history, random.Random(seed), rate
        self._later: list[tuple[float, str, str, str]] = []
        self._next_offsets: dict[tuple[str, int], int] = {}
        self._adjustments: dict[str, list[Fields]] = {}
        self._number, self._is_over = 0, False
        self._connect()

    def _connect(self) -> None:
        common = settings(self._address) | {"enable.idempotence": True, "message.timeout.ms": 0, "queue.buffering.max.messages": 0,
                                            "partitioner": "murmur2", "topic.metadata.refresh.interval.ms": 2000}
        self._producers = [Producer(common | {"compression.type": codec}) for codec in ("lz4", "zstd", "none")]

    def send(self, stream: str, key: str, value: Fields | None, partition: int = -1) -> None:
        record = Record(stream, key, value, time.time())
        if stream == "adjustments":
            partition = zlib.crc32(key.encode()) % PARTITIONS  # so that an advertiser's stay in order when the stream gains partitions
        is_event = value and "heartbeat" not in value
        encode: Any = self._random.choice([json.dumps, *(self.encoders.get(stream, ()) if is_event else ())])

        def answered(error: Any, message: Any) -> None:
            if error:
                self._history.troubles.append(("producers survive", f"{record}: {error}"))
            else:
                # librdkafka gives no offset if it has inferred the answer from that to a later batch.
                record.partition, offset = message.partition(), message.offset()
                record.offset = self._next_offsets.get((stream, record.partition), 0) if offset is None else offset
                self._next_offsets[stream, record.partition] = record.offset + 1

        self.records.append(record)
        self._producers[len(stream) % 3].produce(stream, encode(value) if value else None, key, partition, answered)

    def _send_within(self, seconds: float, stream: str, key: str, value: Fields) -> None:
        heapq.heappush(self._later, (time.time() + seconds * self._random.random(), stream, key, json.dumps(value)))

    def _skewed(self, prefix: str, count: int) -> str:
        return f"{prefix}{int(count ** self._random.random())}"

    def _advertise(self, now_ms: int) -> None:
        """Either of a pair may come first, half are in wrong partitions, and one click in ten is sent twice."""
        id_, advertiser, chance = f"i{self._number}", self._skewed("a", 300), self._random.random

        def key() -> str:
            return str(chance()) if chance() < 0.5 else id_

        self.send("bids", id_, {"bid_id": id_, "advertiser": advertiser, "price": 1, "ts": now_ms})
        self._send_within(1, "impressions", key(), {"impression_id": id_, "advertiser": advertiser, "cpc": 1 + self._number % 9973, "ts": now_ms})
        for _ in range((chance() < 0.8) * (1 + (chance() < 0.1))):
            self._send_within(3, "clicks", key(), {"click_id": f"c{id_}", "impression_id": id_, "ts": now_ms + self._number % ATTRIBUTION_MS // 5})

    def _trade(self, now_ms: int) -> None:
        """Times are multiples of 7 ms, so that no two are exactly a session's gap apart. No two orders have the same amount."""
        now_ms -= now_ms % 7
        buyer, item = self._skewed("b", 50_000), self._skewed("item", 3000)
        cents = self._random.randrange(1000) * 10**7 + self._number
        self.send("orders", buyer, {"id": self._number, "shop": self._skewed("s", SHOPS + 2), "buyer": buyer, "cents": cents, "ms": now_ms})
        if self._random.random() < 0.9:
            self._send_within(4, "payments", str(self._number), {"id": self._number})
        price = {"item": item, "shelf": self._random.randrange(30), "cents": self._number, "note": self._random.randbytes(100).hex()}
        self.send("prices", item, price if self._random.random() < 0.8 else None)

    def _adjust(self, now_ms: int) -> None:
        """An advertiser's first adjustment is a deposit. Then come refunds, repeats, repeats with another amount, and overdrafts."""
        advertiser = self._skewed("a", 300)
        earlier = self._adjustments.setdefault(advertiser, [])
        new = {"adjustment_id": f"r{self._number}", "advertiser": advertiser, "amount": -self._random.randint(1, 9999), "ts": now_ms}
        if earlier:
            old = self._random.choice(earlier)
            new = self._random.choices([new, old, old | {"amount": new["amount"]}, new | {"amount": OVERDRAFT}], [6, 2, 1, 1])[0]
        else:
            new["amount"] = DEPOSIT
        earlier.append(new)
        self.send("adjustments", advertiser, new)

    def _refund_in_full(self, now_ms: int) -> None:
        """An advertiser has one click. Once that is logged, it asks for one micro too much, and then for what it paid."""
        if self._number % 30 == 0:
            id_, advertiser = f"once{self._number}", f"single{self._number}"
            self.send("impressions", id_, {"impression_id": id_, "advertiser": advertiser, "cpc": 500, "ts": now_ms})
            self.send("clicks", str(self._random.random()), {"click_id": f"c{id_}", "impression_id": id_, "ts": now_ms})
            self._unrefunded.append((self.records[-2:], {"adjustment_id": id_, "advertiser": advertiser, "ts": now_ms}))
        while self._unrefunded and all(it.offset is not None for it in self._unrefunded[0][0]):
            _, refund = self._unrefunded.pop(0)
            for amount in (-501, -500):
                self.send("adjustments", refund["advertiser"], refund | {"amount": amount})

    def _transfer(self) -> None:
        payer, payee = self._skewed("t", 500), self._skewed("t", 500)
        self.send("transfers", payer, {"id": self._number, "payer": payer, "payee": payee, "cents": self._random.randint(1, 10**6)})

    def _send_due(self, until: float) -> None:
        while self._later and self._later[0][0] <= until:
            _, stream, key, value = heapq.heappop(self._later)
            self.send(stream, key, json.loads(value) | ({"ms": int(time.time() * 1000)} if stream == "payments" else {}))

    def run(self) -> None:
        while not self._is_over:
            with self.pause:
                for _ in range(max(1, self._rate // 50)):
                    self._number += 1
                    self._advertise(int(time.time() * 1000))
                    self._trade(int(time.time() * 1000))
                    if self.is_upgraded and self._number % 3 == 0:
                        self._adjust(int(time.time() * 1000))
                        self._transfer()
                        if self._refunds_in_full:
                            self._refund_in_full(int(time.time() * 1000))
                self._send_due(time.time())
                for producer in self._producers:
                    producer.poll(0)
            time.sleep(0.02)

    def flush(self) -> None:
        if waiting := sum(producer.flush(PATIENCE_S) for producer in self._producers):
            self._history.troubles.append(("progress", f"{waiting} records are unanswered after {PATIENCE_S} s without faults"))

    def send_again(self, ends: dict[tuple[str, int], int]) -> int:
        """Sends what a restore has undone, in its first order and from new producers. Returns how many records that was."""
        records, self.records = self.records, []
        self._connect()
        undone, refunds = 0, []
        for record in records:
            if record.offset is not None and record.offset < ends.get((record.stream, record.partition), 0):
                self.records.append(record)
            else:
                undone += 1
                if self._refunds_in_full and record.stream == "adjustments":
                    refunds.append(record)
                else:
                    self.send(record.stream, record.key, record.value)
        if self._refunds_in_full:
            self.flush()  # A refund must be logged after its click this time too.
        for record in refunds:
            self.send(record.stream, record.key, record.value)
        return undone

    def finish(self, widths: dict[str, int]) -> None:
        """Sends the rest, and then closes every window."""
        self._is_over = True
        self.join()
        self._send_due(float("inf"))
        self.flush()
        self._connect()

        def close(stream: str, value: Fields) -> None:
            for partition in range(widths[stream]):
                self.send(stream, "last", value, partition)

        # An order counts as no later than when it was logged, and each job of a chain needs a row beyond its last window.
        for _ in range(CLOSING_S):
            time.sleep(1)
            now_ms = int(time.time() * 1000)
            close("orders", {"id": LAST_ID, "shop": "last", "buyer": "last", "cents": 0, "ms": now_ms})
        close("payments", {"id": LAST_ID, "ms": now_ms})
        for stream in EVENTS:
            close(stream, {"heartbeat": True, "ts": now_ms + 600_000})
        self.flush()
