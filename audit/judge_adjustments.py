"""Rule 9 of docs/billing.md: each adjustment has one row of `charges`, is rejected for a reason, or repeats an earlier one."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

from .inputs import Event, Inputs

Fields = dict[str, Any]
Rejects = Counter[tuple[str, int, int]]


def judge(inputs: Inputs, charges: dict[str, list[Fields]], rejects: Rejects) -> Iterator[tuple[str, str]]:
    """Yields (promise, what is wrong). An advertiser's adjustments must all be in one partition."""
    sent: dict[str, list[Event]] = defaultdict(list)
    for (stream, _), events in inputs.events.items():
        for event in events if stream == "adjustments" else ():
            sent[event.fields["advertiser"]].append(event)
    for advertiser in {*sent, *charges}:
        if fault := _first_fault(sent[advertiser], charges.get(advertiser, []), rejects):
            yield "rule 9 adjustments", fault


def _first_fault(events: list[Event], ledger: list[Fields], rejects: Rejects) -> str | None:
    gross = [0, *accumulate(0 if "adjustment_id" in row else row["amount"] for row in ledger)]
    read_times = [row["read"] for row in ledger]
    rows = ((seq, row) for seq, row in enumerate(ledger, 1) if "adjustment_id" in row)
    applied: dict[str, int] = {}
    least_seq = 0  # of those that the next adjustment can follow
    for event in events:
        id_, amount = event.fields["adjustment_id"], event.fields["amount"]
        is_rejected = rejects["adjustments", event.partition, event.offset] > 0
        least_seq = max(least_seq, bisect_left(read_times, event.sent))
        if id_ in applied:
            if is_rejected != (applied[id_] != amount):
                return f"{event} follows an amount of {applied[id_]}, and {'was' if is_rejected else 'was not'} rejected"
        elif is_rejected:
            # A charge that came before the last adjustment's row may have been logged too late to count for this one.
            least = gross[bisect_left(read_times, event.sent)] + sum(applied.values())
            if least + amount >= 0:
                return f"{event} was rejected at a total of {least} or more"
        else:
            seq, row = next(rows, (0, {}))
            if seq <= least_seq or row["total"] < 0 or {name: row[name] for name in row.keys() - {"seq", "total", "read"}} != event.fields:
                return f"{event} gave {row}"
            applied[id_], least_seq = amount, seq
    return next((f"no adjustment explains {row}" for _, row in rows), None)
