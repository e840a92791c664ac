"""One run: start billing, send traffic while faults happen, let it settle, and read everything again."""

import json
import time

from . import bounds, judge_billing, judge_log
from .batches import read_batches
from .changes import Changes
from .clients import Reader, Writers
from .history import OUTPUTS
from .inputs import parse
from .neighbours import Neighbours
from .probes import Probes, in_background, read_tag
from .workload import Lulls, Workload

PATIENCE_S = 120
LONGEST_SETTLING_S = 100


def verdict(history):
    """Every (promise, what is wrong)."""
    if not history.batches:  # the second reading never happened, and the troubles say why
        return history.troubles
    return [*judge_log.judge(history), *judge_billing.judge(history), *bounds.judge(history)]


def record(cluster, history, options, start_job, make_faults, prelude=None):
    """Fills the history. Traffic lasts `options.seconds`, and for as long as faults or changes are being made."""
    writers = Writers(cluster.address, history, options.crowd, options.bids_apart)
    workload = (Lulls if options.lulls else Workload)(options.seed, history, options.speed, options.seconds, options.heavy)
    survivors = prelude(writers, workload, options) if prelude else []
    reader, before = Reader(cluster.address, history, OUTPUTS + ("clicks", "budgets"), history.live), len(history.sends)
    probes, neighbours, began = Probes(cluster, history), Neighbours(cluster, history, options), time.time()

    def disturb():
        start_job()
        faults = in_background(history, make_faults)
        try:
            Changes(cluster, history, options.seed).run(options.changes, lambda: faults.is_alive() or time.time() < began + options.seconds)
        finally:
            faults.join()

    disturbance, reported = in_background(history, disturb), began
    print("traffic has begun", flush=True)
    while time.time() < began + options.seconds or disturbance.is_alive():
        for _ in range(min(200, int((time.time() - began) * options.rate) + before - len(history.sends))):
            for item in workload.step():
                writers.send(*item)
        waiting = writers.poll()
        if options.cluster and time.time() > reported + 5:
            reported = time.time()
            print(time.strftime("%T"), f"{len(history.sends)} sent, {waiting} unanswered, {sum(map(len, history.live.values()))} read", flush=True)
        time.sleep(0.002)
    print("traffic has ended", flush=True)
    probes.stop()
    neighbours.stop()
    for items in (workload.rest, workload.closing):
        for item in items():
            writers.send(*item)
        writers.flush(PATIENCE_S)
    _settle(cluster, history)
    _await_outcomes(history)
    _settle(cluster, history)
    for consumer in (reader, *survivors):
        consumer.finish(PATIENCE_S)


def reread(cluster, history):
    history.final.clear()
    history.batches = {}
    Reader(cluster.address, history, history.inputs() + OUTPUTS, history.final).finish(PATIENCE_S)
    history.batches = read_batches(cluster.address, history, {place: len(history.final[place]) for place in history.places(*history.inputs())})
    history.tag_readings += [read_tag(cluster, tag) for tag in ("left", "right")]


def _await_outcomes(history):
    """Waits until every click has a row, or until the time that rule 6 allows is up. A long `grace` is not waited for."""
    settling_s = (24 * 3600 if history.is_grace_auto else history.grace_ms / 1000) * 1.05 + 30
    if settling_s > LONGEST_SETTLING_S:
        history.held_from = time.time() - settling_s - sum(end - start for start, end, _ in history.outages)
        return
    rejects = [json.loads(row.value) for _, row in history.rows("rejects")]
    rejected = {(it["partition"], history.dense(("clicks", it["partition"]), it["offset"])) for it in rejects if it["stream"] == "clicks"}
    taken = (row for place in history.places("clicks") for row in history.live[place] if (place[1], row.offset) not in rejected)
    clicks, deadline = sum("click_id" in (parse("clicks", row.value) or ()) for row in taken), time.time() + settling_s
    while len(history.rows("charges")) + len(history.rows("unbilled")) < clicks:
        if time.time() > deadline:
            history.troubles.append(("rule 6 promptness", f"some clicks have no outcome {settling_s:.0f} s after the last heartbeats"))
            return
        time.sleep(0.5)


def _settle(cluster, history):
    """Waits until no task lags and nothing more comes out. What is missing then, the judges find."""
    deadline, seen, since = time.time() + PATIENCE_S, None, time.time()
    while time.time() < since + 4:
        if time.time() > deadline:
            history.troubles.append(("progress", f"the job did not settle: {json.dumps(cluster.status()['jobs'])}"))
            return
        rows = sum(map(len, history.live.values()))
        if rows != seen or any(task["lag"] or task["phase"] != "running" for task in cluster.status()["tasks"]):
            seen, since = rows, time.time()
        time.sleep(0.3)
