"""A rack or all power is lost while replicas move, and a node of the control shard stays off after a power cut."""

import contextlib
import signal
import time
from pathlib import Path

from .cluster import Hang, wait_for

BLACKOUTS = ("rack_lost_in_move", "power_cut_in_move")
CONTROL_NODE_OFF = ("control_node_stays_off",)


class Blackouts:
    """A part of `Faults`. Moves need two nodes on each of three racks."""

    @contextlib.contextmanager
    def _in_the_middle_of_a_move(self):
        """Drains a node, and gives its id once a shard has its old replica and its new one. Afterwards it is filled again, under another fault."""

        def is_moving():
            return any(len(shard["replicas"]) > len(shard["wanted"]) for shard in self.cluster.status()["shards"][1:])

        holders = {id_ for shard in self.cluster.status()["shards"][1:] for id_ in shard["replicas"]}
        node = self.random.choice(sorted(holders))
        with self._begin("drain", node) as drain:
            try:
                deadline = time.time() + 60
                while not (met := is_moving()) and drain.poll() is None:
                    if time.time() > deadline:
                        raise Hang("a replica to move")
                print(f"  {'met' if met else 'missed'} a move from node {node}", flush=True)
                time.sleep(self.random.choice([0, 0, 0.02, 0.1, 0.5]))
                yield node
            finally:
                drain.kill()
        self.cluster.heal()
        self.cluster.insist("drain", node, "--undo")
        self.random.choice([self.kill_leader, self.pause_leader, self.kill_all])()

    def rack_lost_in_move(self):
        """Most often it is the rack of the node that is drained. It stays off until the job has got round it, and may return with empty disks."""
        processes = self.cluster.status()["nodes"]
        racks = {process["id"]: process["rack"] for process in processes}
        with self._in_the_middle_of_a_move() as node:
            rack = racks[self.random.choice([node, node, self.random.randint(1, len(self.nodes))])]
            lost = [Path(process["dir"]).name for process in processes if process["rack"] == rack]
            with self.cluster.dead(*lost):
                self._outlast(f"the loss of {rack} while node {node} was drained")
                for name in lost if self.random.random() < 0.5 else ():
                    self._replace(name)

    def power_cut_in_move(self):
        """The power may fail again while the cluster recovers."""
        with self._in_the_middle_of_a_move():
            self.kill_all()
            for _ in range(self.random.choice([0, 1, 2])):
                self._linger(3)
                self.kill_all()

    def control_node_stays_off(self):
        """It needs a node that has a replica of the control shard alone. Producers and consumers must go on without it."""
        control, *others = self.cluster.status()["shards"]
        if not (spare := set(control["replicas"]).difference(*(shard["replicas"] for shard in others))):
            raise Hang("a node that has only the control shard")
        off = f"node-{self.random.choice(sorted(spare))}"
        with self.cluster.dead(*self.nodes, *self.workers * (self.random.random() < 0.5)), self.cluster.by_hand() as start:
            self._linger(2)
            before = len(self.history.sends)
            started = [start(node) for node in self.nodes if node != off]

            def is_new_click_read():
                return all(rows and rows[-1].send > before for rows in (self.history.live[place] for place in self.history.places("clicks")))

            wait_for(f"clicks to be written and read without {off}", is_new_click_read, 60)
            self.cluster.signal_pid((sleeper := self.random.choice(started)).pid, signal.SIGSTOP)
            self._linger(3)
            sleeper.send_signal(signal.SIGCONT)
            before = len(self.history.sends)
            wait_for(f"clicks to be written and read without {off}, after a pause", is_new_click_read, 60)
