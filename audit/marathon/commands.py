"""What the marathon's operator does. None of it may change an answer."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from typing import Any

from ..cluster import Hang, LocalCluster
from ..partitioners import HASHES
from .judge import Restore
from .queries import EDITED_JOBS, FIRST_JOBS, script
from .schemas import FORMATS, Registry
from .sinks import TABLES, Sinks
from .traffic import Traffic

ROUTINE = ("rescale_billing", "repartition_billing", "rescale_sql", "upgrade_billing", "restart_job", "remake_sink", "add_shard", "move_partition",
           "init_again", "back_up", "replace_sql", "change_schemas", "change_output_format")  # These are made beside faults.
ONLY_WHEN_UPGRADED = ("repartition_billing", "replace_sql", "change_schemas", "change_output_format")
DISRUPTIVE = ("restore", "recover")  # These bring their own.
NO_RESCALE = ("cannot be rescaled: it can have",)
MOST_SHARDS, MOST_PARTITIONS = 7, 9


class Operator:
    def __init__(self, cluster: LocalCluster, traffic: Traffic, sinks: Sinks, seed: int) -> None:
        self.cluster, self.traffic, self.sinks, self.random = cluster, traffic, sinks, random.Random(seed)
        self.restores: list[Restore] = []
        self.sql_jobs: list[str] = list(FIRST_JOBS)
        self.replaceable_jobs: list[str] = list(EDITED_JOBS)
        self.standbys, self.edition = seed % 2, 0
        self._registry, self._schemas_version = Registry(cluster.address), 0
        self._output_formats = itertools.cycle(self.random.sample(FORMATS[1:], 2) + [FORMATS[0]])
        self._backups = cluster.folder.with_name("backups")

    def _linger(self, seconds: float) -> None:
        time.sleep(seconds * self.random.random() ** 2)

    def _rescale(self, job: str, *options: object) -> bool:
        words = ["job", "rescale", job, *options, "--wait"]
        if self.random.random() < 0.3:
            self.cluster.command(*words, "0s")
            self._linger(1)
            self.cluster.command("job", "rescale", job, "--cancel")
        return bool(self.cluster.insist(*words, "30s", unless=NO_RESCALE).returncode == 0)

    def rescale_billing(self) -> bool:
        return self._rescale("billing", "--tasks", self.random.randint(4, 14))

    def repartition_billing(self) -> bool:
        partitions = min(MOST_PARTITIONS, self.cluster.widths()["clicks"] + self.random.randint(0, 1))
        return self._rescale("billing", "--input-partitions", partitions, "--param", f"partitioner={self.random.choice(sorted(HASHES))}")

    def rescale_sql(self) -> list[str]:
        return [job for job in self.random.sample(self.sql_jobs, 4) if self._rescale(job, "--tasks", self.random.randint(3, 11))]

    def upgrade_billing(self) -> None:
        self.cluster.insist("job", "upgrade", "billing", "--param", f"history={self.random.randint(1, 2000)}ms", "--wait", "30s")

    def change_output_format(self) -> str:
        self.cluster.insist("job", "upgrade", "billing", "--param", f"output-format={(format_ := next(self._output_formats))}", "--wait", "30s")
        return format_

    def change_schemas(self) -> None:
        self._schemas_version += 1
        self.traffic.encoders = self._registry.register(self._schemas_version)

    def _next_edition(self) -> tuple[list[str], str]:
        self.edition += 1
        jobs = sorted({"picked", *self.random.sample(self.replaceable_jobs, 3)})
        return jobs, script(jobs, self.edition, self.standbys)

    def replace_sql(self) -> list[str]:
        """Without --allow-drop, so all state must be kept."""
        jobs, text = self._next_edition()
        self.cluster.insist("sql", "--replace", input=text)
        return jobs

    def _interrupt_replacement(self) -> str:
        """Returns its script."""
        _, text = self._next_edition()
        with contextlib.suppress(subprocess.TimeoutExpired):
            line = [self.cluster.program, "sql", "--replace", "--cluster", self.cluster.address]
            subprocess.run(line, input=text, text=True, capture_output=True, check=False, timeout=self.random.uniform(0.1, 1))
        return text

    def restart_job(self) -> None:
        job = self.random.choice(["billing", *self.sql_jobs])
        self.cluster.insist("job", "stop", job)
        self._linger(5)
        self.cluster.insist("job", "start", "billing" if job == "billing" else "sql", "--name", job)

    def remake_sink(self) -> None:
        table = self.random.choice(sorted(TABLES))
        self.cluster.insist("sink", "remove", f"copy-{table}", unless=["there is no"])
        self.sinks.create(table, self.random.randint(1, 3))

    def add_shard(self) -> None:
        if len(self.cluster.status()["shards"]) < MOST_SHARDS:
            self.cluster.insist("shard", "add")
        self.cluster.insist("shard", "rebalance")

    def move_partition(self) -> str | bool:
        """A partition cannot go to a shard on which it has been, so this tries several."""
        streams = ["prices", "prices", "shops", "totals", "charges", "orders"]
        streams += ["adjustments", "transfers", "entries", "entries", "beats", "picked"] if self.traffic.is_upgraded else []
        widths, shards = self.cluster.widths(), self.cluster.status()["shards"][1:]
        for stream in self.random.choices(streams, k=8):
            words = ["shard", "move", "--stream", stream, "--partition", self.random.randrange(widths[stream]), "--to", self.random.choice(shards)["id"]]
            if self.cluster.insist(*words, unless=["already", "nothing can return"]).returncode == 0:
                return stream
        return False

    def init_again(self) -> bool:
        """It may be refused, and must never create a second cluster."""
        return bool(self.cluster.command("init", "--timeout", "3s").returncode == 0)

    def back_up(self) -> None:
        self.cluster.insist("backup", "--to", self._backups)

    def _offline(self, *words: object) -> Any:
        done = subprocess.run([self.cluster.program, *map(str, words), "--json"], capture_output=True, text=True, check=False,
                              env=os.environ | self.cluster.environment)
        if done.returncode:
            raise Hang(f"{words}: {done.stderr}")
        return json.loads(done.stdout)

    def restore(self) -> str:
        """Takes a backup, perhaps in the middle of a rescale or a replacement, goes on, restores it, and sends the later input again."""
        cluster, began, restored = self.cluster, time.time(), self.cluster.folder.with_name("restored")
        rescale = ["job", "rescale", self.random.choice(["billing", self.random.choice(self.sql_jobs)]), "--tasks", self.random.randint(5, 11), "--wait"]
        cluster.command(*rescale, "0s")
        replacement = self._interrupt_replacement() if self.traffic.is_upgraded else None
        self._linger(0.5)
        self.back_up()
        if self.traffic.is_upgraded:
            self.change_schemas()  # The restore loses these.
        cluster.signal([f"node-{self.random.randint(1, cluster.nodes)}"], signal.SIGKILL)
        time.sleep(4)
        with self.traffic.pause:
            self.traffic.flush()
            cluster.stop(signal.SIGKILL)
            report = self._offline("restore", "--from", self._backups, "--dir", restored, "--log-nodes", cluster.nodes)
            ends = {(end["stream"], end["partition"]): end["offset"] for end in report["offsets"]}
            self.restores.append(Restore(began, time.time(), ends, report["next_offset"]))
            for log in cluster.folder.glob("*.log"):
                log.rename(restored / log.name)
            old_disks = cluster.folder.parent.glob("ancient-*")  # The new cluster would rightly refuse these.
            for folder in (cluster.folder, self._backups, *old_disks):
                shutil.rmtree(folder)
            restored.rename(cluster.folder)
            if "--shards" in cluster.options:  # The new cluster was founded with all that the old one had been given.
                del cluster.options[(at := cluster.options.index("--shards")) : at + 2]
            cluster.start()
            if self.traffic.is_upgraded:
                self.traffic.encoders = self._registry.register(self._schemas_version)
            undone = self.traffic.send_again(ends)
        self.sinks.follow_restore()
        if replacement:
            cluster.insist("sql", "--replace", input=replacement)
        cluster.insist(*rescale, "30s", unless=NO_RESCALE)
        return f"{undone} records were sent again"

    def recover(self) -> str:
        """Loses one node's disk in a crash of all nodes, which must lose no record."""
        cluster, nodes = self.cluster, [f"node-{n + 1}" for n in range(self.cluster.nodes)]
        gone, laggard = self.random.sample(nodes, 2)
        with cluster.dead(laggard), cluster.by_hand() as start:
            self._linger(4)
            cluster.signal(nodes, signal.SIGKILL)
            shutil.rmtree(cluster.folder / gone)
            for node in set(nodes) - {gone}:
                start(node)
            cluster.insist("recover", "--lost", gone.removeprefix("node-"))
            self._linger(5)
            start(gone)
            cluster.insist("wait", "--timeout", "30s")
        return f"without {gone}"
