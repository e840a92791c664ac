"""What the marathon's producers send. They are idempotent and never give up, so every record must be acknowledged."""

import heapq
import json
import random
import threading
import time
from dataclasses import dataclass
from typing import Any

from confluent_kafka import Producer

from ..clients import settings
from ..history import EVENTS, History

Fields = dict[str, Any]
SHOPS = 20
ATTRIBUTION_MS = 5000
LAST_ID = -1  # of the orders and payments that close all windows, which no result is judged by
PATIENCE_S = 120


@dataclass(slots=True)
class Record:
    stream: str
    key: str
    value: Fields | None
    partition: int = -1
    offset: int | None = None  # once it is acknowledged


class Traffic(threading.Thread):
    def __init__(self, address: str, history: History, seed: int, rate: int) -> None:
        super().__init__(daemon=True)
        self.records: list[Record] = []
        self.is_mixed = False  # until then it sends only what the last release can bill
        self.pause = threading.Lock()
        self._address, self._history, self._random, self._rate = address, history, random.Random(seed), rate
        self._later: list[tuple[float, str, str, str]] = []
        self._next_offsets: dict[tuple[str, int], int] = {}
        self._number, self._is_over = 0, False
        self._connect()

    def _connect(self) -> None:
        common = settings(self._address) | {"enable.idempotence": True, "message.timeout.ms": 0, "queue.buffering.max.messages": 0,
                                            "partitioner": "murmur2", "topic.metadata.refresh.interval.ms": 2000}
        self._producers = [Producer(common | {"compression.type": codec}) for codec in ("lz4", "zstd", "none")]

    def send(self, stream: str, key: str, value: Fields | None, partition: int = -1) -> None:
        record = Record(stream, key, value)

        def answered(error: Any, message: Any) -> None:
            if error:
                self._history.troubles.append(("producers survive", f"{record}: {error}"))
            else:
                # librdkafka gives no offset if it has inferred the answer from that to a later batch.
                record.partition, offset = message.partition(), message.offset()
                record.offset = self._next_offsets.get((stream, record.partition), 0) if offset is None else offset
                self._next_offsets[stream, record.partition] = record.offset + 1

        self.records.append(record)
        self._producers[len(stream) % 3].produce(stream, json.dumps(value) if value else None, key, partition, answered)

    def _send_within(self, seconds: float, stream: str, key: str, value: Fields) -> None:
        heapq.heappush(self._later, (time.time() + seconds * self._random.random(), stream, key, json.dumps(value)))

    def _skewed(self, prefix: str, count: int) -> str:
        return f"{prefix}{int(count ** self._random.random())}"

    def _advertise(self, now_ms: int) -> None:
        """Either of a pair may come first, half are in wrong partitions, and one click in ten is sent twice."""
        id_, advertiser, chance = f"i{self._number}", self._skewed("a", 300), self._random.random

        def key() -> str:
            return str(chance()) if self.is_mixed and chance() < 0.5 else id_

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
                    if self.is_mixed:
                        self._trade(int(time.time() * 1000))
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
        undone = 0
        for record in records:
            if record.offset is not None and record.offset < ends.get((record.stream, record.partition), 0):
                self.records.append(record)
            else:
                undone += 1
                self.send(record.stream, record.key, record.value)
        return undone

    def finish(self, widths: dict[str, int]) -> None:
        """Sends the rest, and then closes every window."""
        self._is_over = True
        self.join()
        self._send_due(float("inf"))
        self.flush()
        time.sleep(8)  # An order counts as no later than when it was logged.
        self._connect()
        now_ms = int(time.time() * 1000)
        closing: dict[str, Fields] = {stream: {"heartbeat": True, "ts": now_ms + 600_000} for stream in EVENTS}
        closing |= {"orders": {"id": LAST_ID, "shop": "last", "buyer": "last", "cents": 0, "ms": now_ms}, "payments": {"id": LAST_ID, "ms": now_ms}}
        for stream, value in closing.items():
            for partition in range(widths[stream]):
                self.send(stream, "last", value, partition)
        self.flush()
