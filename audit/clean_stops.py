"""A log node is stopped with SIGTERM while a second is dead, and the third is its only witness. Each fault needs exactly three nodes."""

import contextlib
import shutil
import signal
import time

from .cluster import Hang, running, wait_for

CLEAN_STOPS = ("clean_restart", "clean_restart_on_old_disk", "replay_clean_stop", "clean_stop_then_forget")
WITNESSED = b"a peer witnessed its clean stop"


class CleanStops:
    """A part of `Faults`."""

    @contextlib.contextmanager
    def _beside_a_dead_node(self):
        """Gives the node to restart, its witness and the dead one, once records have been saved that the dead one lacks."""
        if len(self.nodes) != 3:
            raise Hang("a cluster of three nodes")
        self.cluster.heal()
        restarted, witness, dead = self.random.sample(self.nodes, 3)
        copy = self._copy(restarted)
        try:
            with self.cluster.dead(dead), self.cluster.by_hand() as start:
                self._outlast(f"the death of {dead}")
                yield start, restarted, witness, dead, copy
        finally:
            shutil.rmtree(copy, ignore_errors=True)

    def _stop_cleanly(self, pid):
        self.cluster.signal_pid(pid, signal.SIGTERM)
        wait_for("a node to stop on SIGTERM", lambda: not running(pid), 30)

    def _return_by_witness(self, start, node):
        log = self.cluster.folder / f"{node}.log"
        before, process = log.read_bytes().count(WITNESSED), start(node)
        self._outlast(f"the clean restart of {node} beside a dead node")
        if log.read_bytes().count(WITNESSED) == before:
            raise Hang(f"{node} to say that its stop was witnessed")
        return process

    def _nothing_is_saved(self, why):
        with self._outage(why):
            time.sleep(4)

    def clean_restart(self):
        """The shards go on by themselves, and do so again after the same node or its witness has been restarted in turn."""
        with self._beside_a_dead_node() as (start, restarted, witness, _, _):
            self._stop_cleanly(self.cluster.children()[restarted])
            self._nothing_is_saved("a clean stop beside a dead node")
            pids = self.cluster.children() | {restarted: self._return_by_witness(start, restarted).pid}
            self._stop_cleanly(pids[again := self.random.choice([restarted, witness])])
            self._return_by_witness(start, again)

    def clean_restart_on_old_disk(self):
        """It returns with an old or empty disk, and may hear its witness. Then the witness, which alone has all records, sleeps, and the dead node returns."""
        with self._beside_a_dead_node() as (start, restarted, witness, dead, copy):
            self._stop_cleanly(self.cluster.children()[restarted])
            self._replace(restarted, self.random.choice([copy, copy, None]))
            if self.random.random() < 0.5:
                start(restarted)
                time.sleep(self.random.choice([0.1, 0.3, 1]))  # if it has caught up by now, the two may rightly go on
                with self.cluster.paused(witness):
                    start(dead)
                    time.sleep(4)
            else:
                with self.cluster.paused(witness):
                    start(restarted), start(dead)
                    self._nothing_is_saved("a clean stop whose disk was old, and whose witness slept")

    def replay_clean_stop(self):
        """A copy of the folder as the clean stop left it comes back after the node has run again. It must not pass for current."""
        with self._beside_a_dead_node() as (start, restarted, witness, dead, copy):
            self._stop_cleanly(self.cluster.children()[restarted])
            shutil.rmtree(copy)
            shutil.copytree(self.cluster.folder / restarted, copy)
            self._forget(start, self._return_by_witness(start, restarted), restarted, witness, dead, copy)

    def clean_stop_then_forget(self):
        """The same with an older copy, or with an empty disk."""
        with self._beside_a_dead_node() as (start, restarted, witness, dead, copy):
            self._stop_cleanly(self.cluster.children()[restarted])
            self._forget(start, self._return_by_witness(start, restarted), restarted, witness, dead, self.random.choice([copy, None]))

    def _forget(self, start, process, restarted, witness, dead, copy):
        """The node crashes and loses what it saved with its witness. It then meets the witness alone, and then the node that was dead alone."""
        process.kill()
        process.wait()
        self._replace(restarted, copy)
        start(restarted)
        self._nothing_is_saved("a crash beside a dead node, after a clean stop")
        with self.cluster.paused(witness):
            start(dead)
            self._nothing_is_saved("a majority that had forgotten, after a clean stop")
