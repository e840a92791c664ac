"""The marathon's verdict. Nothing excuses a row that is missing, doubled or different."""

import itertools
import json
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from . import expected
from .queries import FIRST_JOBS, LATER_JOBS
from .readers import Reading, Row
from .schemas import FORMATS, TEXTS_AND_NUMBERS, Fields
from .tellers import LIBRARIES, Transaction
from .traffic import LAST_ID, Record

COMPACTED = ("prices", "totals", "shelves", "unpaid", "largest", "balances")
FIRST_FOLLOWED, LATER_FOLLOWED = ("charges", "unbilled", "spend", "rejects", "prices", *FIRST_JOBS), ("entries", *LATER_JOBS)
INPUTS = (*TEXTS_AND_NUMBERS, "transfers")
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
    transactions: dict[str, Transaction]
    formats: Counter[tuple[str, str]]  # how many records each stream has in each format
    edition: int  # of the job `picked`, in the end
    spells: list[tuple[str, float, float]]  # each time of full disks or of two releases
    wanted: dict[str, list[Fields]]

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


def inputs(evidence: Evidence, streams: Iterable[str] = INPUTS) -> Findings:
    for stream in streams:
        sent = {(it.partition, it.offset): (it.key, it.value) for it in evidence.records if it.stream == stream}
        stored = {(partition, offset): (key, value) for (name, partition), rows in evidence.final.items() if name == stream for offset, key, value in rows}
        if stream in COMPACTED:
            if len(stored) == len(sent):
                yield "coverage", f"{stream} was never compacted"
            sent = {place: record for place, record in sent.items() if place in stored}
        if sent != stored:
            yield from _compare("what is acknowledged is stored once", stream, sent.items(), stored.items())


def results(evidence: Evidence, streams: Iterable[str] = ()) -> Findings:
    for stream in streams or evidence.wanted:
        got = [{name: value for name, value in row.items() if name not in expected.UNFORESEEN.get(stream, ())}
               for row in values(evidence.final, stream) if row.get("id") != LAST_ID and "last" not in row.values()]
        yield from _compare(f"exactly once in {stream}", stream, evidence.wanted[stream], expected.added_up(got) if stream == "spend" else got)


def rejects(evidence: Evidence) -> Findings:
    for (stream, _), rows in evidence.final.items():
        if stream.endswith("rejects") and stream not in evidence.wanted and rows:
            yield "valid input is not rejected", f"{stream} has {len(rows)} rows, as {rows[0]}"


def transactions(evidence: Evidence) -> Findings:
    sizes = Counter(row["transaction"] for row in values(evidence.final, "entries"))
    for label, it in evidence.transactions.items():
        if sizes[label] not in (0, it.entries):
            yield "a transaction is atomic", f"{label} has {sizes[label]} entries: {it}"
        may_be_undone = any(it.began <= restore.ended and restore.began <= it.ended for restore in evidence.restores)
        if it.outcome == "committed" and not sizes[label] and not may_be_undone:
            yield "a committed transaction stays", f"{label} is gone: {it}"
    for label in {row["transaction"] for reading in (evidence.live, evidence.final) for row in values(reading, "entries")}:
        if evidence.transactions[label].outcome == "aborted":
            yield "an aborted transaction is never read", f"{label}: {evidence.transactions[label]}"


def editions(evidence: Evidence) -> Findings:
    lasts = []
    for (stream, partition), rows in evidence.final.items():
        if stream == "picked" and (seen := [value["edition"] for _, _, value in rows if value]):
            lasts.append(seen[-1])
            if seen != sorted(seen):
                yield "a replaced job's rows come first", f"picked/{partition} has the editions {[edition for edition, _ in itertools.groupby(seen)]}"
    if max(lasts, default=None) != evidence.edition:
        yield "a replacement takes effect", f"the partitions of picked end with the editions {lasts}, and not with {evidence.edition}"


def coverage(evidence: Evidence) -> Findings:
    for stream, format_ in itertools.product(TEXTS_AND_NUMBERS, FORMATS):
        if not evidence.formats[stream, format_] and stream not in COMPACTED:
            yield "coverage", f"{stream} has no {format_}"
    for library, outcome in itertools.product(LIBRARIES, ("committed", "aborted")):
        if not any(label.startswith(library) and it.outcome == outcome for label, it in evidence.transactions.items()):
            yield "coverage", f"{library} has {outcome} no transaction"


def ledgers(evidence: Evidence) -> Findings:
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


def first_reading(evidence: Evidence) -> Findings:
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


def tables(evidence: Evidence) -> Findings:
    for table, rows in evidence.tables.items():
        placed = [(value or {}) | {"_partition": partition, "_offset": offset}
                  for (name, partition), own in evidence.final.items() if name == table for offset, _, value in own]
        yield from _compare("a sink writes each record once", table, values(evidence.final, table) if table in COMPACTED else placed, rows)


PARTS = (inputs, results, rejects, transactions, editions, ledgers, first_reading, tables, coverage)


def judge(evidence: Evidence) -> list[tuple[str, str]]:
    """Every (promise, what is wrong)."""
    return [finding for part in PARTS for finding in part(evidence)]
