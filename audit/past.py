"""A turbulent past: operators who give clashing commands all at once, while processes die.

Any command may be refused, but none may crash or hang. Afterwards all must be removable, and leave no trace on the run that follows.
"""

import json
import random
import time
from collections import Counter

from .cluster import Hang, wait_for
from .faults import Faults
from .history import INPUTS, OUTPUTS
from .probes import in_background

OPERATORS, MOST_SHARDS = 5, 10
FAULTS = ["kill_worker", "kill_leader", "pause_leader", "kill_controller", "pause_controller", "pause_controller", "kill_all", "wipe"]


def _some_command(chance, shards):
    pick, now = chance.choice, int(time.time() * 1000)
    job, stream, shard = pick(["billing", "billing", "billing", "rival"]), pick(INPUTS + OUTPUTS), chance.randint(1, shards)
    event = {"bid_id": "0.", "click_id": "0.", "impression_id": f"{chance.randrange(9)}.", "advertiser": "a", "price": 1, "cpc": 1, "budget": 3, "ts": now}
    shape = pick([[], [], ["--partitions", pick([1, 2, 5])], ["--tasks", pick([1, 3, 8])], ["--standbys", 1]]) + pick([[], ["--reprocess"], ["--reprocess"]])
    return pick([
        *[["job", "start", "billing", "--name", job, "--wait", "3s", *shape]] * 4,
        ["job", "stop", job],
        *[["job", "remove", job]] * 2,
        ["job", "upgrade", job, "--param", f"history={chance.randrange(999)}ms", "--wait", "1s"],
        ["job", "rollback", job, "--wait", "1s"],
        ["job", "state", job],
        ["stream", "create", stream, "--partitions", pick([1, 2, 5])],
        ["stream", "alter", pick(OUTPUTS), "--partitions", pick([2, 5, 7])],
        *[["stream", "delete", stream]] * 3,
        *[["stream", "write", pick(INPUTS), json.dumps(event), json.dumps({"heartbeat": True, "ts": now + 3_000_000})]] * 2,
        *[["shard", "move", "--stream", stream, "--partition", pick([0, 0, 1]), "--to", shard]] * 3,
        *[["shard", "move", "--job", job, "--task", pick(["join-0", "join-1", "ledger-0"]), "--to", shard]] * 2,
        ["shard", "add"] if shards < MOST_SHARDS else ["shard", "list"],
        ["shard", "rebalance"],
    ])


def live_through(cluster, history, seed, seconds):
    until, done = time.time() + seconds, Counter()

    def operate(chance):
        while time.time() < until:
            words = _some_command(chance, len(cluster.status()["shards"]) - 1)
            began, answer = time.time(), cluster.command(*words)
            print(time.strftime("%T"), f"{time.time() - began:.1f} s:", *words[:9], "=>", answer.stderr.strip()[:200] or "done", file=log, flush=True)
            done[" ".join(words[:2])] += answer.returncode == 0
            if answer.returncode < 0 or "panicked" in answer.stderr:
                raise Hang(f"{words} crashed: {answer.stderr}")

    with cluster.folder.with_name("past.txt").open("w") as log:
        operators = [in_background(history, lambda n=n: operate(random.Random(seed * OPERATORS + n))) for n in range(OPERATORS)]
        Faults(cluster, history, seed).run(FAULTS, until)
        for operator in operators:
            operator.join()
    print("in the past:", dict(done), flush=True)
    wait_for("no move to be under way", lambda: not any("mov" in warning for warning in cluster.status()["warnings"]))
    for job in cluster.status()["jobs"]:
        for verb in ("stop", "remove"):
            cluster.insist("job", verb, job["name"], unless=["there is no"])
    for stream in cluster.widths():
        cluster.insist("stream", "delete", stream, unless=["there is no"])
    cluster.insist("wait", "--timeout", "30s")
