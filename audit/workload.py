"""Traffic that lives on the edges of docs/billing.md. It knows nothing of what should come out."""

import base64
import heapq
import itertools
import json
import random
import re
import time
import zlib
from decimal import Decimal

from .history import EVENTS, INPUTS
from .inputs import BYTE_ORDER_MARK, HOUR_MS, IDS, MONEY
from .partitioners import own_partition

ODD_NAMES = ['q"uo\\te/', "nul\0\n\t\x1f", "é" * 32, "😀" * 16, "x" * 64, '"' * 64, " ", "\u2028\x7f\uffff", "A", "a", "e\u0301", "é",
             "x" * 65, "é" * 256, '"' * 512, "0", "7", "007", "9" * 40]
UNKNOWN_FIELDS = [
    b'"x":{"ts":-1,"heartbeat":true,"advertiser":[1,{"a":"}"}]}',
    b'"x":"\\"ts\\":0,\\\\"',
    b'"":null,"TS":1.5e300,"ts ":123456789012345678901234567890',
    b'"x":' + b"[" * 60 + b"]" * 60,
    b'"x":"' + b"padding " * 2000 + b'"',
]
BROKEN_FIELDS = [b'"x":"\xff"', b'"\xc0\xaf":1', b'"x":"\xed\xa0\x80"', b'"x":"\n"', b'"x":"\\q"', b'"x":"\\u12"', b'"x":NaN', b'"x":01',
                 b'"x":[1,]', b'"x":{]', b'"x":tru', b'"x":1.', b'"x":-', b"x:1", b'"x"', b""]
BAD_IDS = ["", "x" * 513, "é" * 256 + "x", "😀" * 129, "\ud800", "\udc00x", -7, 7.0, 1e20, 10**512, None, True, ["a"], {}]
BAD_NUMBERS = [-1, 0.5, 1000.25, "", "1x", "-1", "0.5", None, True, [1], 2**63, 2**64, 2**64 + 5, -(2**63) - 1, 10**40]
FRAMINGS = [BYTE_ORDER_MARK + b"%s", b"\0\0\0\0\x07%s", b"\0\xff{\n{%s", b'{"schema":{"type":"struct"},"payload":%s}', b'{ "payload":%s, "schema":null }']
BROKEN_FRAMINGS = [b"\0\0\0\x07%s", b"\1\0\0\0\x07%s", BYTE_ORDER_MARK[:2] + b"%s", b'{"schema":null,"payload":%s,"x":1}', b'{"schema":%s,"payload":null}']
LONGEST_WAIT_S = 45  # for which a record is held back
HEAVY_SHARE, HEAVY_BYTES = 0.006, (20_000, 30_300, 30_600, 30_900, 100_000, 100_000, 150_000, 600_000)


class Workload:
    """Yields (stream, partition, key, value). A partition of None leaves it to the producer's partitioner.

    With a speed of 1, event time is now and some events come from clocks that are ahead. At higher speeds
    it is in the past, so that many windows close in a short run. Ages are always in real time.
    """

    LEFT_TO_PRODUCERS = 0.3  # the share of events whose partition a producer picks, half of them without a key

    def __init__(self, seed, history, speed, seconds, heavy=False):
        self.random = random.Random(seed)
        self.widths, self.attribution, self.lateness = history.widths, history.attribution_ms, history.lateness_ms
        self.skew, self.grace_s, self.partitioner = history.skew_ms, history.grace_ms / 1000, history.partitioner
        self.heavy = heavy
        self.speed, self.began = speed, time.time()
        self.origin = self.began * 1000 - (0 if speed == 1 else (seconds + 3600) * speed * 1000)
        self.advertisers = ODD_NAMES + [f"advertiser-{n}" for n in range(300)]
        self.random.shuffle(self.advertisers)
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, len(self.advertisers) + 1)))
        self.numbers, self.delayed = itertools.count(), []
        self.next_heartbeat = self.opening_ends = self.began + 5  # until then the last partition is empty
        self.wild_heartbeat = self.began + 12 if self.widths["clicks"] > 2 else float("inf")
        self.totals = {}  # a rough idea of each ledger, so that budgets are near it

    def now(self):
        return int(self.origin + (time.time() - self.began) * self.speed * 1000)

    def step(self):
        """The next few records."""
        while self.delayed and self.delayed[0][0] <= time.time():
            yield heapq.heappop(self.delayed)[2]
        if time.time() > self.next_heartbeat:
            self.next_heartbeat = time.time() + 0.5
            yield from self._heartbeats(self.now())
        if time.time() > self.wild_heartbeat:  # from then on, only their age holds the records of one partition
            self.wild_heartbeat = float("inf")
            yield from (it for it in self._heartbeats(int(time.time() * 1000) + HOUR_MS // 2) if it[0] != "bids" and it[1] == 1)
        yield from self.random.choices([self._bid, self._impression, self._budget, self._bad], [50, 45, 2, 3])[0]()
        if "adjustments" in self.widths and self._chance(0.03):
            yield from self._adjustment()

    def rest(self):
        """The records that were being held back."""
        return [record for _, _, record in sorted(self.delayed)]

    def closing(self):
        """Heartbeats beyond every event, which pass every click and close every window."""
        return self._heartbeats(int(time.time() * 1000) + HOUR_MS * 9 // 10)

    def _heartbeats(self, ts):
        return [(s, p, None, self._encode({"heartbeat": True, "ts": ts})) for s in EVENTS for p in range(self.widths[s])]

    def _chance(self, share):
        return self.random.random() < share

    def _id(self):
        if self._chance(0.1):
            return str(1000 + next(self.numbers))
        name = f"{next(self.numbers):x}."
        if self._chance(0.1):
            name = (name + self.random.choice(ODD_NAMES)).encode()[: self.random.choice([64, 512])].decode(errors="ignore")
        return name

    def _advertiser(self):
        return self.random.choices(self.advertisers, cum_weights=self.weights)[0]

    def _partition(self, stream, key):
        """Uneven: half of all keys go to the first partition, and none to the last."""
        hashed = zlib.crc32(key.encode())
        return 0 if hashed & 1 else (hashed >> 1) % max(1, self.widths[stream] - 1)

    def _placed(self, stream, key):
        """The partition and the key of an event's record."""
        if time.time() < self.opening_ends or self._chance(0.25):
            return self._partition(stream, key), key.encode()
        if self._chance(self.LEFT_TO_PRODUCERS):
            return None, self.random.choice([None, key.encode()])
        return own_partition(self.partitioner, key, self.widths[stream]), key.encode()

    def _ts(self):
        now, pick = self.now(), self.random.choice
        if self._chance(0.9):
            return now
        if self.speed == 1 and self._chance(0.05):
            return now + pick([2000, 60_000, HOUR_MS // 2])
        edge = now - now % 60_000
        return pick([edge, edge - 1, now - self.lateness, now - self.lateness - 1, now - self.attribution, now - 200_000, 0])

    def _money(self):
        return self.random.choice([0, 1, 10**9]) if self._chance(0.1) else self.random.randrange(10**6)

    def _spelled(self, name, value):
        """One of the ways to write a field's value."""
        if name in ("ts", "cpc", "price", "budget", "amount") and type(value) is int:
            return self.random.choice([f"{value}", f"{value}", f"{value}.0", f"{Decimal(value).normalize():E}", f"{value * 100}e-2", f'"{value}"'])
        is_numeric = name in ("advertiser", "bid_id", "click_id", "impression_id") and re.fullmatch("0|[1-9][0-9]*", str(value))
        return str(value) if is_numeric else json.dumps(value)

    def _encode(self, fields):
        return (self.random.choice(FRAMINGS) if self._chance(0.1) else b"%s") % self._object(fields)

    def _object(self, fields):
        if self._chance(0.8):
            return json.dumps(fields, separators=(",", ":"), ensure_ascii=False).encode(errors="backslashreplace")
        parts = [f"{json.dumps(name)} :\t{self._spelled(name, value)}\r\n".encode() for name, value in fields.items()]
        if self._chance(0.2):
            parts.append(self.random.choices(UNKNOWN_FIELDS, [9, 9, 9, 9, 1])[0])
        if self._chance(0.1):  # another stream's field is unknown on this one
            parts += [f'"{name}":[]'.encode() for name in ("bid_id", "click_id", "cpc", "price", "budget") if name not in fields]
        self.random.shuffle(parts)
        value = b"{ " + b",".join(parts) + b"}"
        return value.replace(b'"ts" ', b'"\\u0074\\u0073"') if self._chance(0.1) else value

    def _record(self, stream, key, **fields):
        if self.heavy and self._chance(HEAVY_SHARE):  # batches on either side of 40 KiB
            fields["x"] = base64.b64encode(self.random.randbytes(self.random.choice(HEAVY_BYTES))).decode()
        return stream, *self._placed(stream, key), self._encode(fields)

    def _sometime(self, record, share):
        """Now or, with this chance, after a while."""
        if not self._chance(share):
            return [record]
        delay = self.random.choice([0.01, 0.2, 1, 4]) * self.random.random()
        if self._chance(0.2):  # through a shipper that flushes seldom, but within grace
            delay = -time.time() % max(0.1, min(0.8 * self.grace_s, LONGEST_WAIT_S))
        elif self._chance(0.03):
            delay = min(self.grace_s * self.random.uniform(1, 3), LONGEST_WAIT_S)
        self._hold_back(record, delay)
        return []

    def _hold_back(self, record, seconds):
        heapq.heappush(self.delayed, (time.time() + seconds, next(self.numbers), record))

    def _bid(self):
        id_ = self._id()
        yield self._record("bids", id_, bid_id=id_, advertiser=self._advertiser(), price=self._money(), ts=self._ts())

    def _impression(self):
        id_, ts, advertiser, cpc = self._id(), self._ts(), self._advertiser(), self._money()
        if self._chance(0.95):  # or else its clicks are orphans
            record = self._record("impressions", id_, impression_id=id_, advertiser=advertiser, cpc=cpc, ts=ts)
            yield from self._sometime(record, 0.1)
        if self._chance(0.03):
            again = max(0, ts + self.random.choice([0, 0, -1, 1]))
            yield self._record("impressions", id_, impression_id=id_, advertiser=self._advertiser(), cpc=self._money(), ts=again)
        click_id, clicks = self._id(), self.random.choices([0, 1, 2, 5], [55, 30, 10, 5])[0]
        self.totals[advertiser] = self.totals.get(advertiser, 0) + (cpc if clicks and self._chance(0.75) else 0)
        if self._chance(0.03):  # an upload, and its retry at any time
            for wait in (0, self.random.uniform(0, LONGEST_WAIT_S)):
                self._hold_back(self._record("impressions", id_, impression_id=id_, advertiser=advertiser, cpc=cpc, ts=ts), wait)
                self._hold_back(self._record("clicks", id_, click_id=id_, impression_id=id_, ts=ts), wait)
        for _ in range(clicks):
            click_id = click_id if self._chance(0.3) else self._id()
            at = max(0, ts + self.random.choice([0, 0, 0, 1, -self.skew, -self.skew - 1, self.attribution // 2, self.attribution, self.attribution + 1]))
            record = self._record("clicks", id_, click_id=click_id, impression_id=id_, ts=at)
            wait = (at - self.now()) / 1000 / self.speed  # sent early, it would make all other clicks late
            if wait > 0 and self.speed > 1:
                if wait < 30:
                    self._hold_back(record, wait)
            else:
                yield from self._sometime(record, 0.4)

    def _budget(self):
        advertiser = self._advertiser() if self._chance(0.95) else self._id()
        total = self.totals.get(advertiser, 0)
        for _ in range(self.random.choice([1, 1, 1, 3])):
            budget = self.random.choice([0, 1, 10**15, total, total + 1, total + 10**6, total + 10**9])
            terms = {"cancel": True} if "adjustments" in self.widths and self._chance(0.2) else {"budget": budget}
            value = self._encode({"advertiser": advertiser, **terms, "ts": self._ts()})
            by_hand = len(advertiser) % 3 == 0
            yield "budgets", len(advertiser) % self.widths["budgets"] if by_hand else None, advertiser.encode(), value

    def _adjustment(self):
        """An advertiser's ids are few, so many repeat. Some amounts are near its whole total, and some are bad."""
        advertiser, pick = self._advertiser(), self.random.choice
        total = self.totals.get(advertiser, 0)
        number = self.random.randrange(5 + int(time.time() - self.began))
        amount = pick([-1000 * number] * 4 + [0, "-5", 10**6, -total // 2, -total, -(10**15), 10**15 + 1, -0.5, "--1", None])
        extra = pick([{}, {}, {"click_id": self._id()}, {"note": pick(ODD_NAMES)}, {"click_id": "", "note": None}, {"note": "n" * 4097}, {"heartbeat": True}])
        value = self._encode({"adjustment_id": f"r{number}", "advertiser": advertiser, "amount": amount, "ts": self._ts(), **extra})
        yield "adjustments", len(advertiser) % self.widths["adjustments"], advertiser.encode(), value

    def _bad(self):
        """A record that is wrong in one way. Were it taken, its time would make everything after it late."""
        stream, pick = self.random.choice(INPUTS), self.random.choice
        future = int(time.time() * 1000) + HOUR_MS
        fields = {name: self._id() for name in IDS[stream]} | {name: 5 for name in MONEY[stream]} | {"ts": future - HOUR_MS // 3}
        good, missing = json.dumps(fields).encode(), pick(list(fields))
        spoiled = pick([
            {pick(IDS[stream]): pick(BAD_IDS)},
            {pick(["ts", *MONEY[stream]]): pick(BAD_NUMBERS)},
            {name: most + 1 for name, most in MONEY[stream].items()} or {"ts": -1},
            {"ts": pick([future + 900_000, future // 1000, future * 1000])},
        ])
        beat = {"heartbeat": True, "ts": self.now() if stream == "budgets" else pick([future + 900_000, future // 1000, *BAD_NUMBERS])}
        value = pick([
            pick([None, b"", b" ", b"null", b"{}", b"7", b'"a"', b'{"heartbeat":true}', b"[" * 50_000, self.random.randbytes(40)]),
            json.dumps(pick([list(fields.values()), [fields], {"heartbeat": pick([False, 1, "true"]), "ts": fields["ts"]}])).encode(),
            good[: self.random.randrange(len(good))],
            good + pick([b"x", b"}", b"\0", b",", b" 1", good]),
            pick(BROKEN_FRAMINGS) % good,
            good[:-1] + b"," + pick(BROKEN_FIELDS) + b"}",
            json.dumps({name: value for name, value in fields.items() if name != missing}).encode(),
            self._encode(fields | spoiled),
            self._encode(fields | spoiled),
            self._encode(beat | (fields if stream == "budgets" and self._chance(0.5) else {})),
        ])
        yield stream, self._partition(stream, self._id()), pick([None, b"", b"\xff"]), value


class Lulls(Workload):
    """The same, but the busiest partition of `clicks`, and then that of `impressions`, is silent for a while and then catches up."""

    LEFT_TO_PRODUCERS = 0  # they would break the silence
    TURNS, TURN_S = (None, ("clicks", 0), None, ("impressions", 0)), 5

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.silent, self.withheld = None, []

    def step(self):
        silent = self.TURNS[int(time.time() - self.began) // self.TURN_S % len(self.TURNS)]
        if silent != self.silent:
            yield from self.withheld
            self.silent, self.withheld = silent, []
        for record in super().step():
            if record[:2] == silent:
                self.withheld.append(record)
            else:
                yield record

    def rest(self):
        return self.withheld + super().rest()
