"""Operators who rescale, release, retire shards and take backups, all at once and without telling each other. None may alter an answer."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from .cluster import Cluster, Hang, wait_for
from .history import INPUTS, OUTPUTS, Backup
from .probes import in_background

OPERATORS = ("rescale", "release", "retire", "move", "backup")
NO_SUCH_SIZE = ("it can have at most", "it needs at least")


def release_2(program):
    """The program of billing's second version, which is built beside `tagline`."""
    return str(Path(program).with_name("billing-2"))


class NewWorkers:
    """Two workers with billing's second version. One of them is killed or paused every few seconds, and each is restarted if it ends."""

    def __init__(self, cluster, history, seed):
        self.cluster, self.random, self.stopping = cluster, random.Random(seed), threading.Event()
        self.processes, self.is_calm = cluster.other_workers, False
        self.thread = in_background(history, self._supervise)

    def _start(self, name):
        line = [release_2(self.cluster.program), "worker", "--name", name, "--threads", "2", "--cluster", self.cluster.address]
        if "--worker-memory" in (options := self.cluster.options):
            line += ["--memory", options[options.index("--worker-memory") + 1], "--dir", self.cluster.folder / name]
        with (self.cluster.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(line, stdout=log, stderr=log)

    def _supervise(self):
        while not self.stopping.wait(0.5):
            for name in ("new-1", "new-2"):
                if name not in self.processes or self.processes[name].poll() is not None:
                    self._start(name)
            if not self.is_calm and self.random.random() < 0.06:
                victim = self.random.choice(list(self.processes.values()))
                victim.send_signal(signal.SIGSTOP)
                time.sleep(self.random.choice([0, 1.5]))
                victim.send_signal(self.random.choice([signal.SIGKILL, signal.SIGCONT]))

    def close(self):
        self.stopping.set()
        self.thread.join()
        for process in self.processes.values():
            process.kill()
            process.wait()


class Operators:
    """Each kind has a thread, which repeats its change for as long as that is wanted, and makes it at least once."""

    def __init__(self, cluster, history, seed):
        self.cluster, self.history, self.random = cluster, history, random.Random(seed)
        self.under_way, self.seen = set(), Counter()

    def run(self, kinds, wanted):
        def operate(kind):
            def repeat():
                made = False
                while not made or wanted():
                    time.sleep(self.random.uniform(1, 4))
                    getattr(self, kind)()
                    made = True

            repeat.__name__ = kind
            return in_background(self.history, repeat)

        for thread in [operate(kind) for kind in kinds]:
            thread.join()
        if kinds:
            print("operators:", dict(self.seen), flush=True)

    @contextlib.contextmanager
    def _making(self, change, *details):
        """Tells whoever aims at changes, and notes which others this one met."""
        print(time.strftime("%T"), "  begun:", change, *details, flush=True)
        self.seen.update(f"{change} amid {other}" for other in set(self.under_way))
        self.under_way.add(change)
        with self.cluster.change_began:
            self.cluster.change_began.notify_all()
        try:
            yield
        finally:
            self.under_way.discard(change)
        self.history.changes.append(change)

    def _job(self):
        return wait_for("the job to be listed", lambda: self.cluster.status()["jobs"])[0]

    def _shards(self):
        return json.loads(self.cluster.insist("shard", "list", "--json").stdout)

    def rescale(self):
        """Half of the time the command is first given and interrupted, so that it is given twice."""
        tasks = self.random.choice([1, 2, 3, 4, 5, 6, 7, 9, 12, 17, 24]) * (1 + self.history.widths["clicks"] // 16)
        words = ["job", "rescale", "billing", "--tasks", tasks, "--wait", "60s"]
        with self._making("rescale", tasks):
            if self.random.random() < 0.5:
                self.cluster.interrupt(self.random.uniform(0, 0.5), *words)
            refused = self.cluster.insist(*words, unless=NO_SUCH_SIZE).returncode
        self.seen["sizes refused"] += bool(refused)
        if not refused:
            wait_for(f"the job to have {tasks} tasks", lambda: self._job()["tasks"] == tasks and not self._job()["rescale"], 30)

    def release(self):
        """Goes between billing's two versions. Once the second is final, only a parameter changes."""
        job, new = self._job(), Cluster(release_2(self.cluster.program), self.cluster.address)
        if job["version"] == 1:
            with self._making("release"):
                new.insist("upgrade", "billing", "--wait", "60s")
        elif job["previous_version"] == 1 and (self.history.changes.count("rollback") < 4 or self.random.random() < 0.7):
            with self._making("rollback"):
                self._roll_back()
        elif job["previous_version"] == 1:
            with self._making("finalize"):
                self.cluster.insist("job", "finalize", "billing", "--wait", "60s")
        else:
            with self._making("parameter"):
                new.insist("upgrade", "billing", "--param", f"pace-above={self.random.randrange(1 << 26)}", "--wait", "60s")
        self._note_accounts(new)

    def _roll_back(self):
        """A second rollback would undo the first, so one that failed is repeated only if it had no effect."""

        def is_back():
            if self._job()["version"] != 1:
                self.cluster.command("job", "rollback", "billing", "--wait", "60s")
            return (job := self._job())["version"] == 1 and job["tasks_current"] == job["tasks"]

        wait_for("every task to be rolled back", is_back, 120)

    def _note_accounts(self, new):
        answer = new.command("state", "billing", "--json") if self._job()["version"] == 2 else self.cluster.command("job", "state", "billing", "--json")
        for entry in json.loads(answer.stdout)["entries"] if answer.returncode == 0 else ():
            if entry["store"] == "accounts" and (account := entry["value"])["seq"]:
                self.history.accounts.append((entry["key"], account["seq"], account["total"]))
                if account.get("last_charged") is not None:
                    self.history.last_charges.append((entry["key"], account["seq"], account["last_charged"]))

    def retire(self):
        """Retires a shard or, if only two are open, opens one again and spreads the job over it."""
        shards = self._shards()
        retired, open_ = ([shard["id"] for shard in shards if shard["retired"] == state] for state in (True, False))
        if len(open_) > 2 or not retired:
            with self._making("retire", shard := self.random.choice(open_)):
                self.cluster.insist("shard", "retire", shard)
            if left := [it for it in self._shards() if it["id"] == shard and (it["partitions"] or it["tasks"])]:
                self.history.troubles.append(("retired shards are empty", f"{time.strftime('%T')} {left}"))
        else:
            with self._making("reopen", shard := self.random.choice(retired)):
                self.cluster.insist("shard", "retire", shard, "--undo")
                self.cluster.insist("shard", "rebalance")

    def move(self):
        """Takes a partition to another shard and back."""
        stream, partition = self.random.choice(self.history.places(*INPUTS, *OUTPUTS))
        home = json.loads(self.cluster.insist("stream", "describe", stream, "--json").stdout)["offsets"][partition]["shard"]
        with self._making("round trip", stream, partition):
            for to in (self.random.choice(self._shards())["id"], home):
                self.cluster.insist("shard", "move", "--stream", stream, "--partition", partition, "--to", to, unless=["already", "retired"])

    def backup(self):
        """Aims at the middle of another change. A quarter of the time, a backup that is killed comes first."""
        words = ["backup", "--to", self.cluster.folder.with_name(f"{self.cluster.folder.name}-backups"), "--json"]
        if self.random.random() < 0.25:
            self.cluster.interrupt(self.random.uniform(0, 0.3), *words)
        with self.cluster.change_began:
            self.cluster.change_began.wait(3)
        time.sleep(self.random.uniform(0, self.random.choice([0.1, 0.6, 1.5])))
        began, appends, commits, amid = time.time(), len(self.history.appends), len(self.history.commits), set(self.under_way)
        with self._making("backup"):
            said = json.loads(self.cluster.insist(*words).stdout)
        offsets = {(it["stream"], it["partition"]): it["offset"] for it in said["offsets"]}
        self.history.backups.append(Backup(said["backup"], said["position"], offsets, began, time.time(), appends, commits, amid))


OPERATOR_FAULTS = ("ambush_operator", "stop_either_version", "new_addresses", "raise_format")


class OperatorFaults:
    """A part of `Faults`."""

    def ambush_operator(self):
        """Strikes soon after an operator has begun a change."""
        pids, controller, leader = self.cluster.children(), self.leader(control=True), self.leader()
        victims = self.random.choice([[controller], [leader], self.workers, [self.random.choice(self.workers)], [controller, *self.workers], list(pids)])
        with self.cluster.change_began:
            if not self.cluster.change_began.wait(120):
                raise Hang("no operator began a change")
        time.sleep(self.random.uniform(0, self.random.choice([0.05, 0.3, 1])))
        how = self.random.choice(["kill", "kill", "pause", *["wipe"] * (victims in ([controller], [leader]))])
        print(" ", how, *victims, flush=True)
        with (self.cluster.paused if how == "pause" else self.cluster.dead)(*victims):
            if how == "wipe":
                self._replace(victims[0])
            self._linger(2.5)

    def stop_either_version(self):
        """A job is resumed by the program that has its version, which may change meanwhile."""
        new = Cluster(release_2(self.cluster.program), self.cluster.address)
        self.cluster.insist("job", "stop", "billing")
        self._linger(2)
        wait_for("the job to resume", lambda: not self.cluster.command("job", "start", "billing").returncode or not new.command("start", "billing").returncode)

    def new_addresses(self):
        """All nodes move at once, and the clients go on. A move by one port gives each the old address of another.

        Half of the time, one node's folder is a copy from before the first move.
        """
        ancient = self._ancient(self.rotting)
        self.cluster.stop(self.random.choice([signal.SIGINT, signal.SIGKILL]))
        if self.random.random() < 0.5:
            print("  with an old folder for", self.rotting, flush=True)
            self._replace(self.rotting)
            shutil.copytree(ancient, self.cluster.folder / self.rotting)
        self.cluster.port = self.random.choice([port for port in self.cluster.first_ports if port != self.cluster.port])
        print("  to port", self.cluster.port, flush=True)
        self.cluster.start()

    def raise_format(self):
        """Restarts a cluster that has an old build with the new, and raises its format in an ambush. Later it only repeats the command."""
        show = lambda: json.loads(self.cluster.insist("format", "show", "--json").stdout)
        if old := int(self.cluster.environment.pop("TAGLINE_MAX_FORMAT", 0)):
            self.cluster.program = self.cluster.next_program
            self.cluster.command("format", "raise")
            if not self.cluster.command("format", "raise", "--to", old + 1).returncode or show()["in_use"] != old:
                raise Hang("the format was raised while old builds ran")
            self.resume()
            self.cluster.heal()
            self._linger(6)
        self._ambush([["format", "raise"]], self._data_shards())
        self.cluster.insist("format", "raise")
        if (formats := show())["in_use"] == old or formats["in_use"] != max(map(int, formats["processes"])) or formats["shards_behind"]:
            raise Hang(f"the format to be raised: {formats}")
