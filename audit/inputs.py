"""Rules 6 and 7 of docs/billing.md: which logged records are events, and the watermarks they make.

The time at which a record was logged is known only to lie between its sending and its answer, so each
watermark here is the highest that the job may rightly have had.
"""

import json
from bisect import bisect_left
from dataclasses import dataclass

from .history import INPUTS

HOUR_MS = 3_600_000
NONE = float("-inf")
IDS = {
    "bids": ("bid_id", "advertiser"),
    "impressions": ("impression_id", "advertiser"),
    "clicks": ("click_id", "impression_id"),
    "budgets": ("advertiser",),
}
MONEY = {"bids": {"price": 10**9}, "impressions": {"cpc": 10**9}, "clicks": {}, "budgets": {"budget": 10**15}}


@dataclass(slots=True)
class Event:
    fields: dict
    ts: int
    watermark: float  # of its partition, at its offset
    sent: float


def _no_constant(name):
    raise ValueError(f"{name} is not JSON")


_decode = json.JSONDecoder(parse_constant=_no_constant).decode


def parse(stream, value):
    """The fields of a well-formed event or heartbeat, or else None."""
    try:
        fields = _decode((value or b"").decode())
        if type(fields) is not dict or type(fields["ts"]) is not int or fields["ts"] < 0:
            return None
        if fields.get("heartbeat") is True:
            return None if stream == "budgets" else fields
        ids = all(type(fields[f]) is str and 1 <= len(fields[f].encode()) <= 64 for f in IDS[stream])
        money = all(type(fields[f]) is int and 0 <= fields[f] <= most for f, most in MONEY[stream].items())
        return fields if ids and money else None
    except (ValueError, KeyError, RecursionError):
        return None


class Inputs:
    """The input streams as the log holds them in the end."""

    def __init__(self, history, rejected):
        self.events = {}  # (stream, partition): its events, in order
        self.bad = set()  # (stream, partition, offset)
        self._rises = {}  # (stream, partition): each new watermark, and when its record was sent
        for stream, partition in history.places(*INPUTS):
            self._read(history, stream, partition, rejected)

    def _read(self, history, stream, partition, rejected):
        events = self.events[stream, partition] = []
        rises = self._rises[stream, partition] = []
        watermark = NONE
        for row in history.final[stream, partition]:
            send, place = history.sends[row.send], (stream, partition, row.offset)
            earliest = send.sent * 1000 - history.clock_error_ms
            latest = (send.answered if send.outcome == "ok" else row.read) * 1000 + history.clock_error_ms
            fields = parse(stream, row.value)
            if fields is None or fields["ts"] > (earliest if place in rejected else latest) + HOUR_MS:
                self.bad.add(place)
                continue
            ts, heartbeat = fields["ts"], fields.get("heartbeat") is True
            reached = (ts if heartbeat else min(ts, latest)) - history.lateness_ms
            if reached > watermark:
                watermark = reached
                rises.append((watermark, send.sent))
            if not heartbeat:
                events.append(Event(fields, ts, watermark, send.sent))

    def reached(self, stream, partition, watermark):
        """The time before which this partition's watermark was certainly lower than the given one."""
        rises = self._rises[stream, partition]
        at = bisect_left(rises, (watermark, NONE))
        return rises[at][1] if at < len(rises) else float("inf")
