"""Rules 6 and 7 of docs/billing.md: which logged records are events, and the watermarks they make.

The time at which a record was logged is known only to lie between its sending and its answer, so each
watermark here is the highest that the job may rightly have had.
"""

import json
import re
from bisect import bisect_left
from dataclasses import dataclass
from decimal import Decimal
from itertools import accumulate

HOUR_MS = 3_600_000
TEN_YEARS_MS = 87_660 * HOUR_MS
BYTE_ORDER_MARK = b"\xef\xbb\xbf"
NONE = float("-inf")
IDS = {
    "bids": ("bid_id", "advertiser"),
    "impressions": ("impression_id", "advertiser"),
    "clicks": ("click_id", "impression_id"),
    "budgets": ("advertiser",),
    "adjustments": ("adjustment_id", "advertiser"),
}
MONEY = {"bids": {"price": 10**9}, "impressions": {"cpc": 10**9}, "clicks": {}, "budgets": {"budget": 10**15}, "adjustments": {"amount": 10**15}}


@dataclass(slots=True)
class Event:
    fields: dict
    ts: int
    watermark: float  # of its partition, at its offset
    sent: float
    partition: int
    offset: int
    earliest: float  # it was logged between these two times
    latest: float


def _no_constant(name):
    raise ValueError(f"{name} is not JSON")


_decode = json.JSONDecoder(parse_constant=_no_constant, parse_float=Decimal).decode


def _whole(number, most):
    if type(number) is str and re.fullmatch("[0-9]+", number):
        number = int(number)
    if type(number) not in (int, Decimal) or not 0 <= number <= most or number != int(number):
        raise ValueError(f"{number} is not a whole number up to {most}")
    return int(number)


def _id(name, most=512):
    if type(name) is int and name >= 0:
        name = str(name)
    if type(name) is not str or not 1 <= len(name.encode()) <= most:
        raise ValueError(f"{name!r} is not an id")
    return name


def _adjustment(fields):
    amount = fields["amount"]
    is_negative = type(amount) in (int, Decimal, str) and str(amount).startswith("-")
    size = _whole((amount[1:] if type(amount) is str else abs(amount)) if is_negative else amount, MONEY["adjustments"]["amount"])
    given = {f: _id(fields[f], most) for f, most in (("click_id", 512), ("note", 4096)) if fields.get(f) not in (None, "")}
    return {f: _id(fields[f]) for f in IDS["adjustments"]} | {"amount": -size if is_negative else size} | given


def parse(stream, value):
    """The fields of a well-formed event or heartbeat, as strings and integers, or else None."""
    value = value or b""
    try:
        fields = _decode((value[5:] if value.startswith(b"\0") else value).removeprefix(BYTE_ORDER_MARK).decode())
        if type(fields) is dict and fields.keys() == {"schema", "payload"}:
            fields = fields["payload"]
        if type(fields) is not dict:
            return None
        ts = {"ts": _whole(fields["ts"], 2**63 - 1)}
        if fields.get("heartbeat") is True:
            return None if stream in ("budgets", "adjustments") else ts | {"heartbeat": True}
        if stream == "adjustments":
            return ts | _adjustment(fields)
        if stream == "budgets" and fields.get("cancel") not in (None, "") and fields["cancel"] is not False:
            return ts | {"advertiser": _id(fields["advertiser"]), "cancel": True} if fields["cancel"] is True else None
        return ts | {f: _id(fields[f]) for f in IDS[stream]} | {f: _whole(fields[f], most) for f, most in MONEY[stream].items()}
    except (ValueError, KeyError, RecursionError):
        return None


def is_in_seconds(ts, logged_ms):
    return abs(ts * 1000 - logged_ms) <= TEN_YEARS_MS


class Inputs:
    """The input streams as the log holds them in the end."""

    def __init__(self, history, rejected):
        self.events = {}  # (stream, partition): its events, in order
        self.bad = set()  # (stream, partition, offset)
        self._rises = {}  # (stream, partition): each new watermark, and when its record was sent
        for stream, partition in history.places(*history.inputs()):
            self._read(history, stream, partition, rejected)

    def _read(self, history, stream, partition, rejected):
        events = self.events[stream, partition] = []
        rises = self._rises[stream, partition] = []
        watermark = NONE
        rows = history.final[stream, partition]
        sends = [history.sends[row.send] for row in rows]
        # A record was logged after all before it were sent, and before any after it was answered.
        answers = [send.answered if send.outcome == "ok" else row.read for row, send in zip(rows, sends)]
        spans = zip(accumulate((send.sent for send in sends), max), reversed(list(accumulate(reversed(answers), min))))
        for row, send, span in zip(rows, sends, spans):
            place = (stream, partition, row.offset)
            earliest, latest = span[0] * 1000 - history.clock_error_ms, span[1] * 1000 + history.clock_error_ms
            fields = parse(stream, row.value)
            if fields is None or fields["ts"] > (earliest if place in rejected else latest) + HOUR_MS or is_in_seconds(fields["ts"], latest):
                self.bad.add(place)
                continue
            ts, heartbeat = fields["ts"], fields.get("heartbeat") is True
            reached = (ts if heartbeat else min(ts, latest)) - history.lateness_ms
            if reached > watermark:
                watermark = reached
                rises.append((watermark, send.sent))
            if not heartbeat:
                events.append(Event(fields, ts, watermark, send.sent, partition, row.offset, *span))

    def reached(self, stream, partition, watermark):
        """The time before which this partition's watermark was certainly lower than the given one."""
        rises = self._rises[stream, partition]
        at = bisect_left(rises, (watermark, NONE))
        return rises[at][1] if at < len(rises) else float("inf")
