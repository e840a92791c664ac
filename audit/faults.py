"""Faults that the promises cover. Disks are harmed one node at a time, and the cluster heals after each."""

import contextlib
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from confluent_kafka import KafkaException, Producer

from .ailments import Ailments
from .ambushes import Ambushes
from .blackouts import Blackouts
from .clean_stops import CleanStops
from .clients import settings
from .clocks import Clocks
from .cluster import Hang, free_ports, running, wait_for
from .halts import Halts
from .leaps import Leaps
from .mounts import Mounts
from .restores import Restores
from .sick import Sick
from .sieges import Sieges
from .twins import Twins
from .uneven import Uneven
from .values import Values
from .workers import Workers

KINDS = ("kill_worker", "zombies", "kill_leader", "pause_leader", "kill_controller", "pause_controller", "kill_all", "pause_all",
         "wipe", "roll_back", "forgetful_majority", "flip_bytes", "no_majority", "resume", "stop_job", "flurry",
         "ruin_manifests", "rolling_restart", "visitors", "stutter")
CUTS = ("cut_leader", "cut_one_way", "cut_link", "cut_worker", "cut_all")  # these need a network of proxies
# These strike no process, or may find nothing to do: a node reads its disk only now and then, and shards are limited.
UNCOUNTED = ("stop_job", "twin_worker", "fail_calls", "fail_reads", "ambush_new_shard")
MOST_STRIKES = 12


class Faults(Ambushes, Ailments, Sieges, CleanStops, Clocks, Sick, Values, Workers, Twins, Restores, Leaps, Blackouts, Uneven, Mounts, Halts):
    def __init__(self, cluster, history, seed):
        self.cluster, self.history, self.random = cluster, history, random.Random(seed)
        self.nodes = [f"node-{n + 1}" for n in range(cluster.nodes)]
        self.workers = sorted(set(cluster.children()) - set(self.nodes))
        self.next_id = cluster.nodes + 1
        self.rotting = self.random.choice(self.nodes)  # damage may lie unnoticed, so only one node ever gets any

    def run(self, kinds, until):
        """Makes the faults in shuffled rounds until the given time, and each at least once."""
        try:
            while kinds and time.time() < until:
                for kind in self.random.sample(kinds, len(kinds)):
                    self._linger(1)
                    print(time.strftime("%T"), kind, flush=True)
                    landed = self.cluster.faults_landed
                    getattr(self, kind)()
                    if self.cluster.faults_landed == landed and kind not in UNCOUNTED:
                        raise Hang("the fault did not land")
                    self.cluster.heal()
        except Hang as hang:
            self.history.troubles.append(("progress", f"after {kind}: {hang}"))

    def _linger(self, seconds):
        time.sleep(seconds * self.random.uniform(0.3, 1))

    def leader(self, control=False):
        shards = [s for s in self.cluster.status()["shards"] if (s["id"] == 0) == control]
        return f"node-{self.random.choice(shards)['leader'] or 1}"

    @contextlib.contextmanager
    def _outage(self, why):
        time.sleep(0.5)  # for signals to take effect
        began = time.time()
        yield
        self.history.outages.append((began, time.time(), why))

    def _copy(self, node):
        copy = self.cluster.folder.with_name("copy")
        with self.cluster.paused(node):
            time.sleep(0.3)
            shutil.copytree(self.cluster.folder / node, copy)
        return copy

    def _replace(self, node, copy=None):
        shutil.rmtree(self.cluster.folder / node, ignore_errors=True)
        if copy:
            copy.rename(self.cluster.folder / node)

    def kill_worker(self):
        worker = self.random.choice(self.workers)
        with self.cluster.dead(worker):
            self._replace(worker)
            self._linger(2)

    def _until_met(self, what, count, strike):
        """Repeats a fault that can miss by chance, until the count shows that the cluster has had to deal with it."""
        before = count()
        for _ in range(MOST_STRIKES):
            strike()
            self.cluster.heal()
            if count() > before:
                return
            print("  missed", flush=True)
        raise Hang(f"{MOST_STRIKES} tries, and no {what}")

    def _damage_until_met(self, strike):
        log = self.cluster.folder / f"{self.rotting}.log"
        self._until_met("damage was met", lambda: log.read_bytes().count(b" damaged"), strike)

    def zombies(self):
        """A worker sleeps until it has been replaced, then its likely successor does, and they wake together."""
        self._until_met("append was refused as fenced", lambda: sum(s["fenced_appends"] for s in self.cluster.status()["shards"]), self._zombies)

    def _zombies(self):
        first, *second = self.random.sample(self.workers, min(2, len(self.workers)))
        with self.cluster.paused(first):
            time.sleep(2.5)
            with self.cluster.paused(*second):
                self.cluster.signal([self.leader()], signal.SIGKILL)
                time.sleep(2.5)
        time.sleep(1)

    def kill_leader(self, control=False):
        with self.cluster.dead(self.leader(control)):
            self._linger(3)

    def pause_leader(self, control=False):
        with self.cluster.paused(self.leader(control)):
            self._linger(4)

    def kill_rack(self):
        """Every node and worker of one rack, until the job has got round that."""
        processes = self.cluster.status()["nodes"]
        rack = self.random.choice(processes)["rack"]
        with self.cluster.dead(*(Path(process["dir"]).name for process in processes if process["rack"] == rack)):
            self._outlast(f"the death of {rack}")

    def kill_controller(self):
        self.cluster.signal([self.random.choice(self.workers)], signal.SIGKILL)
        self.kill_leader(control=True)

    def pause_controller(self):
        self.pause_leader(control=True)

    def kill_all(self):
        self.cluster.signal(self.nodes + self.workers, signal.SIGKILL)

    def pause_all(self):
        with self.cluster.paused(*self.nodes, *self.workers):
            self._linger(4)

    def wipe(self):
        with self.cluster.dead(node := self.leader()):
            self._replace(node)

    def roll_back(self):
        copy = self._copy(node := self.leader())
        self._linger(4)
        with self.cluster.dead(*(self.nodes if self.random.random() < 0.5 else [node])):
            self._replace(node, copy)

    def forgetful_majority(self):
        """Two of three nodes save records. One forgets them, the other sleeps, and the third never had them."""
        behind, forgetful, witness = self.random.sample(self.nodes, 3)
        copy = self._copy(forgetful) if self.random.random() < 0.6 else None
        self.cluster.heal()
        with contextlib.ExitStack() as asleep:
            with self.cluster.paused(behind):
                time.sleep(3)
                asleep.enter_context(self.cluster.paused(witness))
                with self.cluster.dead(forgetful):
                    self._replace(forgetful, copy)
            with self._outage("a majority that had forgotten") if len(self.nodes) == 3 else contextlib.nullcontext():
                time.sleep(4)

    def flip_bytes(self):
        """Damages bytes that are in use, in some of a node's files, and then has it restart."""
        self._damage_until_met(self._flip_bytes)

    def _flip_bytes(self):
        with self.cluster.dead(self.rotting) if self.random.random() < 0.5 else contextlib.nullcontext():
            files = sorted(path for path in (self.cluster.folder / self.rotting).rglob("*") if path.is_file())
            for path in self.random.sample(files, min(3, len(files))):
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    used = file.read().rstrip(b"\0")
                    for at in self.random.sample(range(len(used)), min(len(used), self.random.choice([1, 20]))):
                        file.seek(at)
                        file.write(bytes([used[at] ^ 1 << self.random.randrange(8)]))
        self._linger(2)
        with self.cluster.dead(self.rotting):
            pass

    def ruin_manifests(self):
        """The node must set its files aside, copy its shards, and then delete those files, all by itself."""
        folder = self.cluster.folder / self.rotting
        with self.cluster.dead(self.rotting):
            manifests = [path for path in folder.rglob("*manifest*") if path.suffix != ".aside"]
            if len(manifests) != 2:
                raise Hang(f"two manifests, not {manifests}")
            for path in manifests:
                path.write_bytes(self.random.randbytes(path.stat().st_size))
        if self.random.random() < 0.5:
            self._linger(0.5)
            self.cluster.signal([self.rotting], signal.SIGKILL)
        self.cluster.heal()
        wait_for("files that were set aside to be deleted", lambda: not any(folder.glob("*.aside")))

    def no_majority(self):
        """Leaves one node."""
        how = self.random.choice([self.cluster.dead, self.cluster.paused])
        with how(*self.random.sample(self.nodes, len(self.nodes) - 1)), self._outage("a lost majority"):
            time.sleep(3)

    def resume(self):
        self.cluster.stop(self.random.choice([signal.SIGINT, signal.SIGKILL]))
        for worker in self.workers:
            self._replace(worker)
        self.cluster.start()

    def stop_job(self):
        for verb in ("stop", "start"):
            if (answer := self.cluster.command("job", verb, "billing")).returncode:
                raise Hang(f"job {verb}: {answer.stderr}")
            self._linger(2)

    def flurry(self):
        """Kills and pauses that leave no time to recover from the last."""
        for _ in range(10):
            victims = self.random.sample(self.nodes + self.workers, 2)
            with self.cluster.paused(victims[0]):
                self._linger(0.4)
                self.cluster.signal(victims[1:], signal.SIGKILL)
                self._linger(0.4)

    def stutter(self):
        """Pauses that are long enough for a node to be missed, and often too short for it to be deposed."""
        for _ in range(10):
            with self.cluster.paused(*self.random.sample(self.nodes, self.random.choice([1, len(self.nodes) // 2 + 1]))):
                self._linger(1)
            self._linger(0.5)

    def rolling_restart(self):
        """Asks each process to stop in turn. Half of the time, one is killed as it hands over."""
        unlucky = self.random.choice(self.nodes + self.workers) if self.random.random() < 0.5 else None
        for name in self.random.sample(self.nodes + self.workers, len(self.nodes + self.workers)):
            pid = wait_for(f"{name} to run", lambda: self.cluster.children().get(name))
            self.cluster.signal([name], signal.SIGTERM)
            if name == unlucky:
                self._linger(0.05)
                self.cluster.signal([name], signal.SIGKILL)
            wait_for(f"{name} to stop", lambda: not running(pid))
            with self.cluster.changing:
                self.cluster.insist("wait", "--timeout", "30s")

    def visitors(self):
        """A log node and a worker join. Each is drained while another node dies, must then hold nothing, and is removed."""
        cluster, name, self.next_id = self.cluster, f"visitor-{self.next_id}", self.next_id + 1
        node = ["node", "--id", self.next_id - 1, "--listen", f"127.0.0.1:{free_ports()}", "--join", cluster.address]
        worker = ["worker", "--name", name, "--cluster", cluster.address]
        with contextlib.ExitStack() as cleanup:
            log, processes = cleanup.enter_context((cluster.folder / f"{name}.log").open("a")), []
            for words in (node, worker):
                line = [cluster.program, *words, "--rack", name, "--dir", cluster.folder / f"{name}-{words[0]}"]
                processes.append(subprocess.Popen(list(map(str, line)), stdout=log, stderr=log))
                cleanup.callback(processes[-1].kill)
            for process in processes:
                id_ = wait_for("a visitor to join", lambda: next((n["id"] for n in cluster.status()["nodes"] if n["pid"] == process.pid), None))
                self._linger(4)
                killer = threading.Timer(self.random.random(), lambda: cluster.signal([self.random.choice(self.nodes)], signal.SIGKILL))
                killer.start()
                cluster.insist("drain", id_)
                killer.join()
                wait_for("a drained process to hold nothing", lambda: id_ not in self._holders(), 10)
                process.terminate()
                process.wait(60)
                cluster.insist("remove", id_, unless=["there is no"])
                wait_for("a removed process to be forgotten", lambda: all(n["id"] != id_ for n in cluster.status()["nodes"]), 10)

    def _holders(self):
        status = self.cluster.status()
        return {id_ for s in status["shards"] for id_ in s["replicas"]} | {id_ for t in status["tasks"] for id_ in (t["worker"], *t["standbys"])}

    @contextlib.contextmanager
    def _cut(self, senders, receivers, both_ways=True):
        """Kafka clients still reach every node."""
        links = [(a, b) for a in senders for b in receivers if a != b]
        links += [(b, a) for a, b in links if both_ways]
        with self.cluster.network.cut(links, self.cluster.children(), reset=self.random.random() < 0.3):
            yield
        self.cluster.faults_landed += 1  # the network has checked that

    def cut_leader(self):
        """With a worker on its side."""
        side = [self.leader(control=self.random.random() < 0.3), self.random.choice(self.workers)]
        with self._cut(side, set(self.nodes + self.workers) - set(side)):
            self._linger(6)

    def cut_one_way(self):
        with self._cut(*self.random.sample([[self.leader()], self.nodes + self.workers], 2), both_ways=False):
            self._linger(6)

    def cut_link(self):
        with self._cut([leader := self.leader()], [self.random.choice([node for node in self.nodes if node != leader])]):
            self._linger(6)

    def cut_worker(self):
        """It goes on working, and what it sent arrives after it has been replaced."""
        with self._cut([self.random.choice(self.workers)], self.nodes, both_ways=self.random.random() < 0.5):
            time.sleep(3)

    def cut_all(self):
        with self._cut(self.nodes, self.nodes), self._outage("a partition of every node from the others"):
            time.sleep(4)

    def fill_disk(self):
        """Needs `up --disk-quota`. Writes ballast until the nodes say that they are full, and then deletes it."""
        self.cluster.command("stream", "create", "ballast", "--partitions", 4)
        producer = Producer(settings(self.cluster.address) | {"message.timeout.ms": 2000})

        def full():
            for _ in range(40):
                with contextlib.suppress(KafkaException):
                    producer.produce("ballast", self.random.randbytes(200_000), self.random.randbytes(4))
            producer.flush(5)
            return any(node["disk_full"] for node in self.cluster.status()["nodes"])

        wait_for("a full disk", full)
        self.kill_leader()
        self.kill_worker()
        wait_for("the ballast to be deleted", lambda: self.cluster.command("stream", "delete", "ballast").returncode == 0)
        wait_for("room on the disks", lambda: not any(node["disk_full"] for node in self.cluster.status()["nodes"]))
