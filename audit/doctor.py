"""Forgeries of a right history, each of which the judges must catch under the right promise."""

import json
from collections import Counter, defaultdict
from dataclasses import replace

from . import judge_billing, judge_log
from .history import Row, Send


def _rewrite(stream, change, where=lambda fields: True):
    """Puts `change(row)` in the place of the first suitable row, in both readings, and keeps offsets dense."""

    def forge(history):
        partition, row = next((p, row) for p, row in history.rows(stream) if where(json.loads(row.value)))
        rows = list(history.live[stream, partition])
        rows[row.offset : row.offset + 1] = change(row)
        history.live[stream, partition] = history.final[stream, partition] = [replace(r, offset=i) for i, r in enumerate(rows)]

    return forge


def _rewrite_oldest_late_click(change):
    """That one is late beyond doubt. Its time is usually zero, but not every run has such a click."""

    def forge(history):
        rows = [json.loads(row.value) for _, row in history.rows("unbilled")]
        oldest = min((it for it in rows if it.get("late") and it["reason"] != "duplicate"), key=lambda it: it["ts"])
        _rewrite("unbilled", change, lambda fields: fields == oldest)(history)

    return forge


def _edit(**changes):
    def change(row):
        fields = json.loads(row.value)
        return [replace(row, value=json.dumps(fields | {name: how(fields[name]) for name, how in changes.items()}).encode())]

    return change


def _split(row):
    nothing_else = {name: lambda _: 0 for name in ("impressions", "clicks", "spend")}
    return _edit(bids=lambda _: 1, **nothing_else)(row) + _edit(bids=lambda n: n - 1)(row)


def _in_log(stream, change):
    def forge(history):
        history.final[stream, 0] = change(history.final[stream, 0])

    return forge


def _outage(history):
    history.outages = [(0, float("inf"), "the whole run")]


def _half_an_append(history):
    history.tag_readings = history.tag_readings[:-1] + [history.tag_readings[-1][1:]]


def _forgotten_commit(history):
    history.commits = history.commits + [(len(history.commits) + 1, True, len(history.commits))]


def _resent(copies, epochs, timeouts):
    """A record is there again, in batches whose epochs are so much later, and so many others timed out while it waited."""

    def forge(history):
        rows, batches = history.final["bids", 0], history.batches["bids", 0]
        numbered = ((rows[batch.offset], batch) for batch in batches if not batch.is_merged)
        row, batch = next((row, batch) for row, batch in numbered if history.sends[row.send].outcome == "ok" and not history.sends[row.send].producer)
        send = history.sends[row.send]
        again = [replace(batch, offset=len(rows) + n, count=1, epoch=batch.epoch + (n + 1) * epochs, sequence=0) for n in range(copies)]
        history.final["bids", 0] = rows + [replace(row, offset=it.offset) for it in again]
        history.batches = history.batches | {("bids", 0): batches + again}
        history.sends = history.sends + [replace(send, outcome="unknown", error="_MSG_TIMED_OUT")] * timeouts

    return forge


def _gap_in_numbering(history):
    batches = history.batches["bids", 0]
    first = next(batch for batch in batches if not batch.is_merged)
    history.batches = history.batches | {("bids", 0): [replace(it, sequence=it.sequence + (it is first)) for it in batches]}


def _resent_in_a_merged_batch(history):
    """The copy shows no epoch, and its producer has timed a record out. Its producer's next batch has the old epoch."""
    rows, batches = history.final["bids", 0], history.batches["bids", 0]
    batch = next(batch for batch in reversed(batches) if not batch.is_merged)
    row, later = rows[batch.offset], [replace(it, offset=it.offset + 1) for it in batches if it.offset >= batch.offset]
    merged = replace(batch, count=1, producer_id=-1, epoch=-1, sequence=-1)
    history.final["bids", 0] = [replace(it, offset=n) for n, it in enumerate(rows[: batch.offset] + [row] + rows[batch.offset :])]
    history.batches = history.batches | {("bids", 0): batches[: -len(later)] + [merged] + later}
    history.sends = history.sends + [replace(history.sends[row.send], outcome="unknown", error="_MSG_TIMED_OUT")]


def _stale_end(history):
    history.ends = [(float("inf"), ("charges", p), 0, len(history.final["charges", p]) - 1) for p, _ in history.rows("charges")[:1]]


def _haunted_topic(history):
    history.lives = [([(1, b"new")], [(0, b"old"), (1, b"new")])]


def _written_to_output(outcome, stored, sent=0):
    def forge(history):
        rows = history.final["charges", 0]
        history.final["charges", 0] = rows + [Row(len(rows), None, b"early", len(history.early), 0)] * stored
        history.early = history.early + [Send(1, "charges", 0, None, b"early", sent, outcome)]
        history.job_started = min(history.job_started, 1e10)

    return forge


def _wrong_state(history):
    charge = json.loads(history.rows("charges")[0][1].value)
    history.accounts = [(charge["advertiser"], charge["seq"], charge["total"] + 1)]


def _charge_left_unbilled(history):
    """The first charge for an id that has no other row becomes a `no_impression` row that is read long afterwards."""
    rows = [json.loads(row.value) for stream in ("charges", "unbilled") for _, row in history.rows(stream)]
    counts = Counter(row["impression_id"] for row in rows if "impression_id" in row)
    _, row = min(((p, row) for p, row in history.rows("charges") if counts[json.loads(row.value).get("impression_id")] == 1), key=lambda it: it[1].read)
    charge, unbilled = json.loads(row.value), history.live["unbilled", 0]
    _rewrite("charges", _lose, lambda fields: fields == charge)(history)
    value = json.dumps({name: charge[name] for name in ("click_id", "impression_id", "ts")} | {"reason": "no_impression"}).encode()
    history.live["unbilled", 0] = unbilled + [Row(len(unbilled), charge["impression_id"].encode(), value, None, row.read + 10**6)]


def _lose(row):
    return []


def _double(row):
    return [row, row]


def _hasten(row):
    return [replace(row, read=0)]


FORGERIES = [
    ("lost input", "P2 durability", _in_log("bids", lambda rows: rows[1:])),
    ("doubled input", "idempotence", _in_log("bids", lambda rows: rows + rows[:1])),
    ("resent in the same epoch", "idempotence", _resent(copies=1, epochs=0, timeouts=1)),
    ("resent without a timeout", "idempotence", _resent(copies=1, epochs=1, timeouts=0)),
    ("resent after a timeout", "idempotence", _resent(copies=1, epochs=1, timeouts=1)),
    ("resent more often than timed out", "idempotence", _resent(copies=2, epochs=1, timeouts=1)),
    ("gap in a producer's numbers", "numbering", _gap_in_numbering),
    ("resent in a merged batch", "numbering", _resent_in_a_merged_batch),
    ("stale end offset", "fresh offsets", _stale_end),
    ("record of a deleted topic", "fresh topics", _haunted_topic),
    ("lost as the job started", "P2 durability", _written_to_output("ok", stored=False)),
    ("refused, and yet stored", "refusal", _written_to_output("failed", stored=True)),
    ("output open to clients", "protected outputs", _written_to_output("ok", stored=False, sent=float("inf"))),
    ("reordered input", "producer order", _in_log("bids", lambda rows: rows[::-1])),
    ("altered input", "P5 integrity", _in_log("bids", lambda rows: [replace(rows[0], value=b"?")] + rows[1:])),
    ("output rolled back", "P3 permanence", _in_log("charges", lambda rows: rows[:-1])),
    ("acknowledged without a majority", "P2 P6 majority", _outage),
    ("append in one of its tags", "atomic appends", _half_an_append),
    ("forgotten commit", "group offsets", _forgotten_commit),
    ("lost charge", "rule 2 outcomes", _rewrite("charges", _lose, lambda f: "impression_id" in f)),
    ("doubled charge", "rule 2 outcomes", _rewrite("charges", _double, lambda f: "impression_id" in f)),
    ("valid click left unbilled", "rule 2 outcomes", _charge_left_unbilled),
    ("wrong total", "rule 3 ledger", _rewrite("charges", _edit(total=lambda n: n + 1))),
    ("state that the charges never had", "rule 3 state", _wrong_state),
    ("wrong reason", "rule 2 outcomes", _rewrite_oldest_late_click(_edit(reason=lambda _: "duplicate"))),
    ("hasty no_impression", "rule 2 too early", _rewrite("unbilled", _hasten, lambda f: f["reason"] == "no_impression")),
    ("lost no_impression", "rule 2 outcomes", _rewrite("unbilled", _lose, lambda f: f["reason"] == "no_impression")),
    ("late click not marked", "rule 6 late", _rewrite_oldest_late_click(_edit(late=lambda _: False))),
    ("lost cutoff", "rule 4 cutoffs", _rewrite("cutoffs", _lose, lambda f: f["budget"] == 0)),
    ("cutoff at a wrong total", "rule 4 cutoffs", _rewrite("cutoffs", _edit(total=lambda n: n + 1))),
    ("doubled window", "rule 5 sums", _rewrite("spend", _double)),
    ("window in two rows", "rule 5 one row", _rewrite("spend", _split, lambda f: f["bids"] > 20 and f["clicks"] > 5 and f["window_start"])),
    ("hasty window", "rule 5 too early", _rewrite("spend", _hasten)),
    ("lost reject", "rule 7 rejects", _rewrite("rejects", _lose, lambda f: f["stream"] != "adjustments")),
    ("doubled reject", "rule 7 rejects", _rewrite("rejects", _double)),
]


def all_caught(history):
    missed = 0
    for name, promise, forge in FORGERIES:
        forged = replace(history, live=defaultdict(list, history.live), final=defaultdict(list, history.final))
        forge(forged)
        judge = judge_billing.judge if promise.startswith("rule") else judge_log.judge
        caught = any(broken == promise for broken, _ in judge(forged))
        print(f"forgery {'caught' if caught else 'MISSED'}: {name} ({promise})")
        missed += not caught
    return not missed
