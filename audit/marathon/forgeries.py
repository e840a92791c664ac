"""Shows that each judge can fail. Every forgery changes a right run's evidence in one place, and names the promise that must then be broken."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from . import judge
from .judge import COMPACTED, Evidence, Findings
from .readers import Reading, Row
from .schemas import Fields
from .tellers import LIBRARIES
from .traffic import LAST_ID, OVERDRAFT

Forgery = tuple[str, str, Findings]  # what was forged, the promise that it breaks, and what the judge finds
Test = Callable[[Fields], bool]
Change = Callable[[Row], list[Row]]


def _lost(_: Row) -> list[Row]:
    return []


def _doubled(row: Row) -> list[Row]:
    return [row, (row[0] + 1, *row[1:])]


def _with(**fields: object) -> Change:
    return lambda row: [(row[0], row[1], (row[2] or {}) | fields)]


def _has(field: str, choices: set[str]) -> Test:
    return lambda value: value.get(field) in choices


def _is_judged(value: Fields) -> bool:
    return value.get("id") != LAST_ID and "last" not in value.values()


def _changed(reading: Reading, stream: str, change: Change, test: Test = _is_judged) -> Reading:
    """Changes a row that passes the test. In a table, that is a key's last row."""
    for place, rows in reading.items():
        if place[0] == stream:
            current = sorted({row[1]: at for at, row in enumerate(rows)}.values()) if stream in COMPACTED else range(len(rows))
            for at in current:
                if (value := rows[at][2]) and test(value):
                    return reading | {place: rows[:at] + change(rows[at]) + rows[at + 1 :]}
    raise LookupError(f"{stream} has no row to forge")


def _of_results(evidence: Evidence) -> Iterator[Forgery]:
    def forgery(what: str, stream: str, change: Change, test: Test = _is_judged) -> Forgery:
        forged = replace(evidence, final=_changed(evidence.final, stream, change, test))
        return f"{what} in {stream}", f"exactly once in {stream}", judge.results(forged, [stream])

    for stream in evidence.wanted:
        if stream in COMPACTED:
            yield forgery("a wrong sum", stream, _with(**{"amount" if stream == "totals" else "cents": -1}))
        else:
            yield forgery("a lost row", stream, _lost)
            yield forgery("a doubled row", stream, _doubled)
    yield forgery("a doubled refund", "charges", _doubled, lambda it: it["amount"] < 0)
    yield forgery("an overdraft", "charges", _with(amount=OVERDRAFT), lambda it: it["amount"] < 0)
    yield "a late row", "valid input is not rejected", judge.rejects(replace(evidence, final=evidence.final | {("bars-rejects", 0): [(0, None, {})]}))
    for name in {name for name, _, _ in evidence.spells}:
        spells = [(began, ended) for its_name, began, ended in evidence.spells if its_name == name]
        clicks = {it.value["click_id"] for it in evidence.records
                  if it.stream == "clicks" and it.value and any(began <= it.sent <= ended for began, ended in spells)}
        if clicks:  # There are none if a restore has had them all sent again.
            yield forgery(f"a lost click from the time of {name}", "charges", _lost, _has("click_id", clicks))


def _of_streams(evidence: Evidence) -> Iterator[Forgery]:
    def final(stream: str, change: Change, test: Test = _is_judged) -> Evidence:
        return replace(evidence, final=_changed(evidence.final, stream, change, test))

    once = "what is acknowledged is stored once"
    yield "a lost adjustment", once, judge.inputs(final("adjustments", _lost), ["adjustments"])
    yield "a record whose schema is gone", once, judge.inputs(final("adjustments", lambda row: [(*row[:2], {"unknown schema": 1})]), ["adjustments"])
    yield "a refund that is left out of the total", "the ledger adds up", judge.ledgers(final("charges", _with(amount=0), lambda it: it["amount"] < 0))
    yield "a row that vanishes", "what was read stays", judge.first_reading(final("charges", _lost))
    late = final("picked", lambda row: _with(edition=evidence.edition + 1)(row) + [row])
    yield "an old job's row after its successor's", "a replaced job's rows come first", judge.editions(late)
    yield "a replacement that did nothing", "a replacement takes effect", judge.editions(replace(evidence, edition=evidence.edition + 1))
    for table, rows in evidence.tables.items():
        yield f"a doubled row in the table {table}", "a sink writes each record once", judge.tables(replace(evidence, tables={table: rows + rows[:1]}))


def _of_transactions(evidence: Evidence) -> Iterator[Forgery]:
    for library in LIBRARIES:
        torn = _changed(evidence.final, "entries", _lost, _has("library", {library}))
        yield f"a part of a transaction of {library}", "a transaction is atomic", judge.transactions(replace(evidence, final=torn))
        label, aborted = next((label, it) for label, it in evidence.transactions.items() if label.startswith(library) and it.outcome == "aborted")
        glimpse = _changed(evidence.live, "entries", _with(transaction=label))
        yield f"an aborted record of {library}", "an aborted transaction is never read", judge.transactions(replace(evidence, live=glimpse))
        lost = {label: replace(aborted, outcome="committed", began=0, ended=0)}
        yield f"a lost commit of {library}", "a committed transaction stays", judge.transactions(replace(evidence, transactions=evidence.transactions | lost))


def _of_lookups(evidence: Evidence) -> Iterator[Forgery]:
    _, partition, charge, account = next(it for it in evidence.lookups if it[3]["seq"] and not evidence.is_undone(("charges", it[1]), it[2][0]))
    for what, promise, answer in (("a stale account", "a lookup has all that was read", {"seq": 0, "total": 0}),
                                  ("an uncommitted account", "a lookup has only what is committed", account | {"total": -1})):
        yield what, promise, judge.ledgers(replace(evidence, lookups=[(0, partition, charge, answer)]))


def uncaught(evidence: Evidence) -> Findings:
    forgeries = [it for kind in (_of_results, _of_streams, _of_transactions, _of_lookups) for it in kind(evidence)]
    for what, promise, findings in forgeries:
        if not any(broken == promise for broken, _ in findings):
            yield "the judges can fail", f"nobody objected to {what}"
    print(f"the judges were shown {len(forgeries)} forgeries")
