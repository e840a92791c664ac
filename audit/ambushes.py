"""Faults that are aimed at the middle of a planned change, which lasts too few milliseconds to be hit by chance."""

import json
import signal
import subprocess
import time

from .cluster import Hang, wait_for
from .history import INPUTS, OUTPUTS

AMBUSHES = ("ambush_move", "ambush_upgrade", "ambush_stop", "ambush_new_shard", "race_moves")
HASTES = ("rolling_wipe", "kill_convalescent", "ambush_drain")  # the last needs a spare node
MOST_SHARDS = 24


class Ambushes:
    """A part of `Faults`. An ambushed command may fail or be killed. Its change must then be made, or not, but never be left half made."""

    def _begin(self, *words):
        line = [self.cluster.program, *map(str, words), "--cluster", self.cluster.address]
        return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def _ambush(self, commands, shards=()):
        """Starts the commands together, and soon strikes the controller, or the leader of one of these shards."""
        leaders = {shard["id"]: f"node-{shard['leader'] or 1}" for shard in self.cluster.status()["shards"]}
        victim = leaders[self.random.choice([0, *shards, 0])]
        pid, how = self.cluster.children()[victim], self.random.choice(["pause", "pause", "kill", "wipe", "kill all", "pause twice"])
        delay, spared = self.random.uniform(0.005, self.random.choice([0.03, 0.1, 0.3])), self.random.random() < 0.5
        running = [self._begin(*words) for words in commands]
        time.sleep(delay)
        with self.cluster.paused_pid(pid):
            met = any(command.poll() is None for command in running)
            for command in () if spared else running:
                command.kill()
            if how == "kill all":
                self.kill_all()
            elif how in ("kill", "wipe"):
                with self.cluster.dead(victim):
                    if how == "wipe":
                        self._replace(victim)
            else:
                self._linger(2)
        if how == "pause twice":  # the sleeper may now be the only one who is awake to its change
            with self.cluster.paused(self.random.choice([node for node in self.nodes if node != victim])):
                self._linger(1.5)
        for command, words in zip(running, commands):
            try:
                said = command.communicate(timeout=180)[0].strip()
            except subprocess.TimeoutExpired:
                command.kill()
                raise Hang(f"{words} never ended after: {how} {victim}") from None
            print(f"  {'met' if met else 'ended before'} {how} {victim}: {' '.join(map(str, words))}: {said[-150:] or 'killed'}", flush=True)
            if "panicked" in said:
                raise Hang(said)
        self.cluster.heal()
        wait_for("no move to be under way", lambda: not any("mov" in warning for warning in self.cluster.status()["warnings"]))
        return [command.returncode for command in running]

    def _data_shards(self):
        return [shard["id"] for shard in self.cluster.status()["shards"] if shard["id"]]

    def _some_move(self):
        """The words of a move, but for its goal, and a function that tells where the thing is."""
        if self.random.random() < 0.4:
            task = self.random.choice(wait_for("tasks", lambda: self.cluster.status()["tasks"]))["name"]
            homes = lambda: {task["name"]: task["shard"] for task in self.cluster.status()["tasks"]}
            return ["shard", "move", "--job", "billing", "--task", task], lambda: wait_for("tasks", homes)[task]
        stream, partition = self.random.choice(self.history.places(*INPUTS, *OUTPUTS))
        describe = lambda: json.loads(self.cluster.insist("stream", "describe", stream, "--json").stdout)
        return ["shard", "move", "--stream", stream, "--partition", partition], lambda: describe()["offsets"][partition]["shard"]

    def ambush_move(self):
        words, home = self._some_move()
        old, new = home(), self.random.choice(self._data_shards())
        if self._ambush([[*words, "--to", new]], [old, new]) == [0]:
            wait_for(f"{words} to be on shard {new}", lambda: home() == new)

    def race_moves(self):
        """One thing is sent to two shards at once, while something else moves."""
        (words, home), (other, _) = self._some_move(), self._some_move()
        goals = self.random.choices(self._data_shards(), k=3)
        self._ambush([[*what, "--to", to] for what, to in zip([words, words, other], goals)], [home(), *goals])

    def ambush_upgrade(self):
        """An upgrade, with a move and perhaps a rollback."""
        upgrade = ["job", "upgrade", "billing", "--param", f"history={self.random.randrange(60_000, 70_000)}ms", "--wait", "60s"]
        commands = [upgrade, [*self._some_move()[0], "--to", self.random.choice(self._data_shards())], ["job", "rollback", "billing", "--wait", "60s"]]
        self._ambush(commands[: self.random.randint(1, 3)], self._data_shards()[:2])
        self.cluster.signal([self.random.choice(self.workers)], signal.SIGKILL)
        wait_for("every task to run the job's release", lambda: any(job["tasks_current"] == job["tasks"] for job in self.cluster.status()["jobs"]))

    def ambush_stop(self):
        """The job stops while a part of it moves, and starts while another does."""
        moves = [self._some_move() for _ in range(2)]
        for verb, (words, home) in zip(["stop", "start"], moves):
            goal = self.random.choice(self._data_shards())
            self._ambush([[*words, "--to", goal], ["job", verb, "billing"]], [goal])
        self.cluster.insist("job", "start", "billing")

    def ambush_new_shard(self):
        if len(self._data_shards()) < MOST_SHARDS:
            self._ambush([["shard", "add"], ["shard", "rebalance"]], self._data_shards()[-1:])

    def ambush_drain(self):
        """A founder is emptied, perhaps only in part, and then used again."""
        node = self.random.randint(1, len(self.nodes))
        self._ambush([["drain", node]], self._data_shards()[:3])
        self._linger(2)
        self._ambush([["drain", node, "--undo"]], self._data_shards()[:3])
        self.cluster.insist("drain", node, "--undo")

    def _restart_empty(self, node):
        with self.cluster.dead(node):
            self._replace(node)
        wait_for(f"{node} to run", lambda: node in self.cluster.children())

    def rolling_wipe(self):
        """Every disk is replaced in turn, each the moment that `tagline wait` allows it."""
        for node in self.random.sample(self.nodes, len(self.nodes)):
            self._restart_empty(node)
            with self.cluster.changing:
                self.cluster.insist("wait", "--timeout", "30s")

    def kill_convalescent(self):
        """While a node copies its shards to an empty disk, it and its sources are killed again and again."""
        self._restart_empty(node := self.random.choice(self.nodes))
        for _ in range(6):
            self._linger(0.6)
            self.cluster.signal(self.random.choice([[node], [node], [self.random.choice(self.nodes)], self.nodes]), signal.SIGKILL)
