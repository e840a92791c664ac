"""The rules of docs/billing.md. Where they allow several results, the judge searches for a way to allow this one."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict

from . import judge_adjustments, judge_join
from .history import EVENTS
from .inputs import Inputs
from .partitioners import HASHES, own_partition

WINDOW_MS = 60_000
COUNTS = ("bids", "impressions", "clicks", "spend")
SHAPES = {  # the key's field, the other strings, the integers
    "charges": ("advertiser", ("click_id", "impression_id"), ("amount", "seq", "total", "ts")),
    "cutoffs": ("advertiser", (), ("budget", "seq", "total")),
    "spend": ("advertiser", (), ("window_start",) + COUNTS),
    "unbilled": ("impression_id", ("click_id", "reason"), ("ts",)),
    "rejects": ("stream", ("error",), ("partition", "offset")),
}


def judge(history):
    """Yields (promise, what is wrong)."""
    out = {}
    for stream in SHAPES:
        out[stream] = yield from _by_key(history, stream)
    rejects = Counter((r["stream"], r["partition"], history.dense((r["stream"], r["partition"]), r["offset"]))
                      for rows in out["rejects"].values() for r in rows)
    inputs = Inputs(history, rejects)
    for place in inputs.bad | set(rejects):
        if rejects[place] != (place in inputs.bad or place[0] == "adjustments"):  # rule 9 says which good ones are rejected
            value = [row.value for row in history.final[place[:2]][place[2] :][:1]]
            yield "rule 7 rejects", f"{rejects[place]} rows for {place}: {value!r:.300}"
    of_clicks = {advertiser: [row for row in rows if "adjustment_id" not in row] for advertiser, rows in out["charges"].items()}
    charged = yield from judge_join.judge(history, inputs, out | {"charges": of_clicks})
    yield from judge_adjustments.judge(inputs, out["charges"], rejects)
    yield from _ledgers(history, inputs, out)
    for advertiser, seq, total in history.accounts:
        if [row["total"] for row in out["charges"][advertiser][seq - 1 : seq]] != [total]:
            yield "rule 3 state", f"{advertiser!r} was shown with {total} at charge {seq}"
    yield from _windows(history, inputs, charged, out["spend"])


def _by_key(history, stream):
    """An output's rows for each key, in order, each with the time at which it was `read`."""
    key, strings, integers = SHAPES[stream]
    rows, homes = defaultdict(list), {}
    # After a change of partitioner, an id's rows go on in its new own partition.
    may_move = stream == "unbilled" and "repartition" in history.changes
    for partition, row in sorted(history.rows(stream), key=lambda it: may_move and it[1].read):
        fields = json.loads(row.value.decode())
        typed = [(f, str) for f in (key, *(["adjustment_id"] if "adjustment_id" in fields else strings))] + [(f, int) for f in integers]
        if any(type(fields.get(f)) is not kind for f, kind in typed):
            yield "output format", f"{stream}: {row}"
            continue
        if stream != "rejects" and (row.key != fields[key].encode() or not may_move and homes.setdefault(row.key, partition) != partition):
            yield "P3 keys", f"{stream}/{partition}: a wrong key, or a key in two partitions: {row}"
        partitioners = HASHES if may_move else [history.partitioner]
        if stream == "unbilled" and all(own_partition(it, fields[key], history.widths[stream]) != partition for it in partitioners):
            yield "P3 keys", f"{stream}/{partition}: no partitioner that the job has had puts this here: {row}"
        rows[fields[key]].append(fields | {"read": row.read})
    return rows


def _ledgers(history, inputs, out):
    """Rules 3 and 4."""
    budgets = defaultdict(list)
    for partition in range(history.widths["budgets"]):
        for event in inputs.events["budgets", partition]:
            budgets[event.fields["advertiser"]].append(event)
    for advertiser in {*budgets, *out["charges"], *out["cutoffs"]}:
        charges, cutoffs, totals = out["charges"][advertiser], out["cutoffs"][advertiser], [0]
        for row in charges:
            totals.append(totals[-1] + row["amount"])
            if (row["seq"], row["total"]) != (len(totals) - 1, totals[-1]):
                yield "rule 3 ledger", f"charge {len(totals) - 1} should total {totals[-1]}: {row}"
                break
        else:
            if not _can_fire(budgets[advertiser], cutoffs, totals, [row["read"] for row in charges]):
                armed = [event.fields.get("budget") for event in budgets[advertiser]]
                fired = [(row["budget"], row["seq"], row["total"]) for row in cutoffs]
                yield "rule 4 cutoffs", f"{advertiser!r}, whose total is {totals[-1]}: {armed} cannot give {fired}"


def _can_fire(budgets, cutoffs, totals, read_times):
    """Whether the budgets can be placed among the charges so that exactly these cutoffs fire."""
    # A set of seqs is the bits of a number. Totals rise within each stretch between two refunds.
    every, starts = (1 << len(totals)) - 1, [0, *(seq for seq in range(1, len(totals)) if totals[seq] < totals[seq - 1])]
    stretches = list(zip(starts, [*starts[1:], len(totals)]))
    states = {0: every}  # for each number of cutoffs explained, the seqs at which the next budget can come
    for event in budgets:
        budget, following = event.fields.get("budget", float("inf")), defaultdict(int)
        reached = sum((1 << end) - (1 << bisect_left(totals, budget, start, end)) for start, end in stretches)
        for explained, seqs in states.items():
            seqs &= every << bisect_left(read_times, event.sent)  # after every charge that had been read by then
            below = every & ~reached
            armed = (((below + (seqs & below)) ^ below) | seqs) & below  # from each of those until it is reached
            following[explained] |= armed
            for row in cutoffs[explained : explained + 1]:
                seq = row["seq"]
                timely = seq >= 0 and (reached & (seqs | armed << 1)) >> seq & 1
                if timely and (row["budget"], row["total"]) == (budget, totals[seq]) and row["read"] > event.sent:
                    following[explained + 1] |= every >> seq << seq
        states = {explained: seqs for explained, seqs in following.items() if seqs}
    return bool(states.get(len(cutoffs), 0) >> len(totals) - 1)


def _windows(history, inputs, charged, spend):
    """Rule 5. An event that came before its own partition had passed the window's end belongs in the first row."""
    due, punctual, rows = defaultdict(Counter), defaultdict(Counter), defaultdict(list)

    def count(advertiser, ts, watermark, **counts):
        start = ts - ts % WINDOW_MS
        for tally in (due, punctual) if watermark < start + WINDOW_MS else (due,):
            for name, amount in counts.items():
                tally[advertiser, start][name] += amount

    for (stream, _), events in inputs.events.items():
        for event in events if stream in ("bids", "impressions") else ():
            count(event.fields["advertiser"], event.ts, event.watermark, **{stream: 1})
    for row, watermark in charged:
        count(row["advertiser"], row["ts"], watermark, clicks=1, spend=row["amount"])
    for advertiser, its_rows in spend.items():
        for row in its_rows:
            rows[advertiser, row["window_start"]].append(row)
    partitions = history.places(*EVENTS)
    closed = {start: max(inputs.reached(*p, start + WINDOW_MS) for p in partitions) for start in {s for _, s in rows}}
    for window in {*due, *rows}:
        got = rows[window]
        if any(sum(row[c] for row in got) != due[window][c] for c in COUNTS):
            yield "rule 5 sums", f"{window} should add up to {dict(due[window])}: {got}"
        elif any(not any(row[c] for c in COUNTS) or min(row[c] for c in COUNTS) < 0 for row in got):
            yield "rule 5 zeros", f"{got}"
        elif any(got[0][c] < punctual[window][c] for c in COUNTS):
            yield "rule 5 one row", f"{window}: {dict(punctual[window])} came in time, but the rows are {got}"
        elif got[0]["read"] < closed[window[1]]:
            yield "rule 5 too early", f"{got[0]}"
