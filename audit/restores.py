"""A restore under running clients, or a rollback of all folders under running workers too, and disks from the history that it undid."""

import json
import shutil
import signal
import subprocess
import time

from .clients import Reader, Writers
from .cluster import Hang, wait_for
from .history import OUTPUTS
from .probes import in_background
from .workload import Workload

UNDONE = ("undone_disk",)


class Survivor(Reader):
    """A consumer that runs through a restore. It forgets the rows that were undone as others take their places."""

    OFFSET_RESET = "earliest"

    def __init__(self, address, history):
        self.paused_until, self.is_paused = 0, False  # it is paused until the run has sent so many records
        history.through_restore.append({})
        super().__init__(address, history, (*OUTPUTS, "clicks"), history.through_restore[-1])

    def _before_poll(self):
        if self.is_paused != (len(self.history.sends) < self.paused_until):
            self.is_paused = not self.is_paused
            (self.consumer.pause if self.is_paused else self.consumer.resume)(self.consumer.assignment())

    def _note(self, rows, row):
        if row.offset < len(rows):
            self.history.met["rewinds"] = self.history.met.get("rewinds", 0) + 1
        rows[row.offset :] = [row]

    def finish(self, seconds):
        """Rows that were undone can make it look as if it had reached an end, so it is first given time."""
        self.paused_until = 0
        time.sleep(10)
        super().finish(seconds)


class Restores:
    """A part of `Faults`."""

    def _backup(self, label, node):
        return self.cluster.folder.with_name(f"{label}-{node}")

    def _back_up(self, label):
        with self.cluster.dead(*self.nodes):
            for node in self.nodes:
                shutil.copytree(self.cluster.folder / node, self._backup(label, node))
        self.cluster.heal()

    def _restore(self, label, node):
        self._replace(node)
        shutil.copytree(self._backup(label, node), self.cluster.folder / node)

    def _run_after_kills(self, words, clear_up=lambda: None):
        """Kills a command ever later, until it finishes by itself. Returns the object that it prints."""
        seconds = 0.005
        while True:
            try:
                done = subprocess.run([self.cluster.program, *words, "--json"], capture_output=True, text=True, timeout=seconds)
            except subprocess.TimeoutExpired:
                seconds *= self.random.uniform(1.2, 1.8)
                clear_up()
                continue
            if done.returncode:
                raise Hang(f"{words}: {done.stderr}")
            return json.loads(done.stdout)

    def _replace_cluster(self, sources):
        folder, restored = self.cluster.folder, self.cluster.folder.with_name("restored")
        self.cluster.stop(signal.SIGKILL)
        words = ["restore", "--from", *sources, "--dir", restored, "--log-nodes", str(len(self.nodes))]
        report = self._run_after_kills(words, lambda: shutil.rmtree(restored, ignore_errors=True))
        for end in report["offsets"]:
            self.history.gaps[end["stream"], end["partition"]] = range(end["offset"], report["next_offset"])
        for kept in (*folder.glob("*.log"), *folder.glob("tls")):
            kept.rename(restored / kept.name)
        shutil.rmtree(folder)
        restored.rename(folder)
        self.cluster.start()

    def live_twice(self, writers, workload, options):
        """Comes before the run's own reader starts. The run's own producers write, all nodes are backed up, others write, and the backup is restored.

        The others use the same ids for other events. So the judges see it if one of their records returns, or a worker remembers one.
        Returns the consumers that run through it. One is paused until the new history is longer than the one that it has read.
        """
        survivors = [Survivor(self.cluster.address, self.history) for _ in range(2 * options.read_through)]
        _send(writers, workload, options.rate, lambda: time.sleep(5))
        writers.flush(120)
        if options.restored and self.random.random() < 0.5:
            sources = [self.cluster.folder.with_name("backups")]
            self._run_after_kills(["backup", "--to", *sources, "--cluster", self.cluster.address])
        else:
            sources = [self._backup("kept", node) for node in self.nodes]
            self._back_up("kept")

        def wander_off():
            for _ in range(4):
                self.kill_leader(control=self.random.random() < 0.3)
                self.cluster.heal()
            self.cluster.insist("shard", "add")
            self.cluster.insist("shard", "rebalance")
            self.cluster.heal()
            self._back_up("undone")
            time.sleep(3)

        undone = self.history.blank()
        others = Writers(self.cluster.address, undone)
        _send(others, Workload(options.seed + 1, undone, options.speed, options.seconds), options.rate, wander_off)
        others.flush(120)
        self.history.troubles += undone.troubles
        for survivor in survivors[1:]:
            survivor.paused_until = len(self.history.sends) + len(undone.sends) * 5 // 4
            wait_for("a consumer to pause", lambda: survivor.is_paused)
        if options.restored:
            self._replace_cluster(sources)
        else:
            with self.cluster.dead(*self.nodes):
                for node in self.nodes:
                    self._restore("kept", node)
        print(f"restored {sources[0].name}, which undid {sum(send.outcome == 'ok' for send in undone.sends)} acknowledged records", flush=True)
        return survivors

    def undone_disk(self):
        """Needs `--restored` or `--rolled-back`. One node gets its disk from the undone history, perhaps while a peer sleeps. If it exits or is kept out, it gets an empty one."""
        node, peer = self.random.sample(self.nodes, 2)
        with self.cluster.dead(node), self.cluster.by_hand() as start:
            self._restore("undone", node)
            with self.cluster.paused(*[peer] * (self.random.random() < 0.5)):
                process = start(node)
                time.sleep(4)
            time.sleep(8)
            if self.history.gaps:
                wait_for("a disk of the old cluster to be refused", lambda: process.poll() is not None)
            is_kept_out = any(it.startswith(f"{node.replace('-', ' ')} takes no part") for it in self.cluster.status()["warnings"])
            if is_kept_out or process.poll() is not None:
                print(f"  {node} refused its disk", flush=True)
                process.kill()
                process.wait()
                self._replace(node)
            process.send_signal(signal.SIGKILL)


def _send(writers, workload, rate, meanwhile):
    history, began = writers.history, time.time()
    thread, before = in_background(history, meanwhile), len(history.sends)
    while thread.is_alive():
        for _ in range(min(200, int((time.time() - began) * rate) + before - len(history.sends))):
            for item in workload.step():
                writers.send(*item)
        writers.poll()
        time.sleep(0.002)
