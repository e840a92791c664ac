"""One run: start billing, send traffic while faults happen, let it settle, and read everything again."""

import json
import threading
import time

from . import judge_billing, judge_log
from .clients import Reader, Writers
from .history import INPUTS, OUTPUTS
from .probes import Probes, read_tag
from .workload import Workload

PATIENCE_S = 120


def verdict(history):
    """Every (promise, what is wrong)."""
    if not history.final:  # the second reading never happened, and the troubles say why
        return history.troubles
    return [*judge_log.judge(history), *judge_billing.judge(history)]


def record(cluster, history, options, make_faults):
    """Fills the history. Traffic lasts `options.seconds`, and for as long as `make_faults` runs."""
    reader = Reader(cluster.address, history, OUTPUTS + ("clicks", "budgets"), history.live)
    writers = Writers(cluster.address, history)
    workload = Workload(options.seed, history, options.speed, options.seconds)
    probes, failures = Probes(cluster, history), []

    def guarded():
        try:
            make_faults()
        except Exception as error:  # a run whose faults stopped early must not pass
            failures.append(error)

    faults = threading.Thread(target=guarded, daemon=True)
    faults.start()
    began = time.time()
    while time.time() < began + options.seconds or faults.is_alive():
        for _ in range(min(200, int((time.time() - began) * options.rate) - len(history.sends))):
            for item in workload.step():
                writers.send(*item)
        writers.poll()
        time.sleep(0.002)
    if failures:
        raise failures[0]
    probes.stop()
    for items in (workload.rest, workload.closing):
        for item in items():
            writers.send(*item)
        writers.flush(PATIENCE_S)
    _settle(cluster, history)
    reader.finish(PATIENCE_S)


def reread(cluster, history):
    Reader(cluster.address, history, INPUTS + OUTPUTS, history.final).finish(PATIENCE_S)
    history.tag_readings += [read_tag(cluster, tag) for tag in ("left", "right")]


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
