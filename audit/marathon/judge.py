"""The marathon's verdict. Nothing excuses a row that is missing, doubled or different."""

import json
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from . import expected
from .readers import Reading, Row
from .traffic import LAST_ID, Fields, Record

SQL_JOBS = ("totals", "shelves", "hops", "visits", "prompt", "unpaid", "largest", "newcomers", "located")
COMPACTED = ("prices", "totals", "shelves", "unpaid", "largest")
FOLLOWED = ("charges", "unbilled", "spend", "prices", *SQL_JOBS)
INPUTS = ("bids", "impressions", "clicks", "orders", "payments")
Findings = Iterator[tuple[str, str]]


@dataclass
class Restore:
    began: float  # before its backup
    ended: float
    ends: dict[tuple[str, int], int]
    next_offset: int


@dataclass
class Evidence:
    records: list[Record]
    live: Reading
    final: Reading
    tables: dict[str, list[Fields]]
    lookups: list[tuple[float, int, Row, Fields]]
    restores: list[Restore]

    def is_undone(self, place: tuple[str, int], offset: int) -> bool:
        return any(it.ends.get(place, 0) <= offset < it.next_offset for it in self.restores)


def values(reading: Reading, stream: str) -> list[Fields]:
    rows = [(key, value) for (name, _), own in reading.items() if name == stream for _, key, value in own]
    return expected.latest(rows) if stream in COMPACTED else [value or {} for _, value in rows]


def _compare(promise: str, what: str, wanted: Iterable[Any], got: Iterable[Any]) -> Findings:
    want, have = (Counter(json.dumps(row, sort_keys=True) for row in rows) for rows in (wanted, got))
    if want != have:
        missing, extra = want - have, have - want
        yield promise, f"{what}: of {want.total()} rows, {missing.total()} are missing, as {list(missing)[:3]}; {extra.total()} are extra, as {list(extra)[:3]}"


def _inputs(evidence: Evidence) -> Findings:
    for stream in (*INPUTS, "prices"):
        sent = {(it.partition, it.offset): (it.key, it.value) for it in evidence.records if it.stream == stream}
        stored = {(partition, offset): (key, value) for (name, partition), rows in evidence.final.items() if name == stream for offset, key, value in rows}
        if stream in COMPACTED:
            if len(stored) == len(sent):
                yield "coverage", f"{stream} was never compacted"
            sent = {place: record for place, record in sent.items() if place in stored}
        if sent != stored:
            yield from _compare("what is acknowledged is stored once", stream, sent.items(), stored.items())


def _results(evidence: Evidence) -> Findings:
    for stream, wanted in expected.results(evidence.records).items():
        got = [row for row in values(evidence.final, stream) if row.get("id") != LAST_ID and "last" not in row.values()]
        if stream == "charges":
            got = [{name: value for name, value in row.items() if name not in ("seq", "total")} for row in got]
        yield from _compare(f"exactly once in {stream}", stream, wanted, expected.added_up(got) if stream == "spend" else got)
    for (stream, _), rows in evidence.final.items():
        if stream.endswith("rejects") and rows:
            yield "valid input is not rejected", f"{stream} has {len(rows)} rows, as {rows[0]}"


def _ledgers(evidence: Evidence) -> Findings:
    accounts = set()
    for advertiser, charges in expected.grouped(values(evidence.final, "charges"), "advertiser").items():
        total = 0
        for seq, charge in enumerate(charges, 1):
            total += charge["amount"]
            accounts.add((advertiser, seq, total))
            if (charge["seq"], charge["total"]) != (seq, total):
                yield "the ledger adds up", f"{charge} should have seq {seq} and total {total}"
    for when, partition, (offset, advertiser_, charge_), account in evidence.lookups:
        if charge_ and account["seq"] < charge_["seq"] and not evidence.is_undone(("charges", partition), offset):
            yield "a lookup has all that was read", f"{account} came at {when:.3f}, after {charge_}"
        may_be_undone = any(it.began <= when <= it.ended for it in evidence.restores)
        if account["seq"] and (advertiser_, account["seq"], account["total"]) not in accounts and not may_be_undone:
            yield "a lookup has only what is committed", f"{advertiser_} never had {account}"


def _first_reading(evidence: Evidence) -> Findings:
    kept = {place: [row for row in rows if not evidence.is_undone(place, row[0])] for place, rows in evidence.live.items()}
    for place, rows in kept.items():
        if (offsets := [row[0] for row in rows]) != sorted(set(offsets)):
            yield "a consumer reads in order", f"{place}"
        if place[0] in COMPACTED:
            survivors = {row[0] for row in evidence.final[place]}
            rows = [row for row in rows if row[0] in survivors]
        if rows != evidence.final[place]:
            yield from _compare("what was read stays", f"{place}", evidence.final[place], rows)
    for stream in COMPACTED:
        yield from _compare("compaction keeps each key's last record", stream, values(kept, stream), values(evidence.final, stream))


def _tables(evidence: Evidence) -> Findings:
    for table, rows in evidence.tables.items():
        placed = [(value or {}) | {"_partition": partition, "_offset": offset}
                  for (name, partition), own in evidence.final.items() if name == table for offset, _, value in own]
        yield from _compare("a sink writes each record once", table, values(evidence.final, table) if table in COMPACTED else placed, rows)


def judge(evidence: Evidence) -> list[tuple[str, str]]:
    """Every (promise, what is wrong)."""
    return [finding for part in (_inputs, _results, _ledgers, _first_reading, _tables) for finding in part(evidence)]
