"""Runs billing, SQL jobs, transactions, compacted topics, lookups and Postgres sinks under faults and an operator's commands. Exits 0 only if all was right."""

import argparse
import contextlib
import itertools
import math
import multiprocessing
import os
import pickle
import random
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from ..clients import settings
from ..cluster import Hang, LocalCluster, wait_for
from ..faults import CUTS, Faults
from ..history import History
from ..network import Network
from ..probes import in_background
from . import expected, upgrade
from .commands import DISRUPTIVE, ONLY_WHEN_UPGRADED, ROUTINE, Operator
from .forgeries import uncaught
from .judge import FIRST_FOLLOWED, LATER_FOLLOWED, Evidence, judge, values
from .queries import FIRST_JOBS, LATER_JOBS, script
from .readers import Bidder, Follower, read_all
from .schemas import PATIENCE_S, Registry
from .sinks import TABLES, Sinks
from .tellers import LIBRARIES, Tellers
from .traffic import ATTRIBUTION_MS, PARTITIONS, SHOPS, Traffic

FAULTS = ("kill_worker", "zombies", "kill_leader", "pause_leader", "kill_controller", "pause_controller", "kill_all", "pause_all", "wipe", "roll_back",
          "forgetful_majority", "no_majority", "flurry", "stutter", "crash_postgres", "fill_disk", "kill_tellers", "pause_tellers")
FAULTS_IN_A_ROUND = 5
GRACE = "grace=40s"  # Short enough for state to expire in a run, and far longer than any producer here is late.


class Marathon(Faults):
    def __init__(self, cluster: LocalCluster, sinks: Sinks, tellers: Tellers, history: History, options: argparse.Namespace) -> None:
        super().__init__(cluster, history, options.seed)
        self.options, self.sinks, self.tellers = options, sinks, tellers
        self.traffic = Traffic(cluster.address, history, options.seed, options.rate, options.refunds_in_full)
        self.operator = Operator(cluster, self.traffic, sinks, options.seed)
        self.followers: list[Follower] = []
        self.spells: list[tuple[str, float, float]] = []

    def crash_postgres(self) -> None:
        self.sinks.postgres.crash()
        self.cluster.faults_landed += 1
        self._linger(3)
        self.sinks.postgres.start()

    def _strike_tellers(self, how: signal.Signals) -> list[subprocess.Popen[bytes]]:
        """One of each library."""
        victims = [self.tellers.processes[f"{library}-{self.random.randint(1, 2)}"] for library in LIBRARIES]
        for process in victims:
            process.send_signal(how)
        self.cluster.faults_landed += 1
        return victims

    def kill_tellers(self) -> None:
        self._strike_tellers(signal.SIGKILL)
        self.kill_leader()

    def pause_tellers(self) -> None:
        """They lose their partitions, and may outsleep their transactions."""
        sleepers = self._strike_tellers(signal.SIGSTOP)
        time.sleep(self.random.uniform(7, 12))
        for process in sleepers:
            process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _spell(self, name: str) -> Iterator[None]:
        began = time.time()
        yield
        self.spells.append((name, began, time.time()))

    def fill_disk(self) -> None:
        with self._spell("full disks"):
            super().fill_disk()

    def _follow(self, streams: Sequence[str]) -> None:
        self.followers.append(Follower(self.cluster.address, self.history, self.cluster.widths(), streams))
        self.followers[-1].start()

    def _start_what_the_release_has(self) -> None:
        cluster, standbys = self.cluster, self.operator.standbys
        shape = ["--partitions", PARTITIONS, "--tasks", 7, "--standbys", standbys]
        cluster.insist("job", "start", "billing", *shape, "--param", f"attribution={ATTRIBUTION_MS}ms", "--param", GRACE)
        admin, eager = AdminClient(settings(cluster.address)), {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0.1"}
        for made in admin.create_topics([NewTopic(name, PARTITIONS, config=eager) for name in ("prices", "shops")]).values():
            made.result()
        for city, shop in itertools.product(("old", "new"), range(SHOPS)):
            self.traffic.send("shops", f"s{shop}", {"shop": f"s{shop}", "city": f"{city}{shop}"})
        self.traffic.flush()
        cluster.insist("sql", input=script(FIRST_JOBS, 0, standbys))
        for table in TABLES:
            self.sinks.create(table, 2)
        self._follow(FIRST_FOLLOWED)
        self.traffic.start()

    def _upgrade(self) -> None:
        cluster, options = self.cluster, self.options
        time.sleep(3)
        print(time.strftime("%T"), "the upgrade begins", flush=True)
        with self._spell("two releases"):
            if options.full_stop:
                upgrade.stop_everything(cluster, options.tagline)
            else:
                upgrade.roll(cluster, options.tagline, self.random, options.hasty)
        faults, routine = [it for it in options.faults if "tellers" not in it], [it for it in options.routine if it not in ONLY_WHEN_UPGRADED]
        self._disturb(options.unfinished_rounds, faults, routine)
        upgrade.finish(cluster, self.random)
        print(time.strftime("%T"), "the upgrade is finished", flush=True)

    def _start_the_rest(self) -> None:
        cluster = self.cluster
        cluster.insist("job", "upgrade", "billing", "--param", "adjustments=adjustments", "--wait", "30s")
        for stream in ("transfers", "entries"):
            cluster.insist("stream", "create", stream, "--partitions", PARTITIONS, unless=["exists"])
        cluster.insist("sql", input=script(LATER_JOBS, 0, self.operator.standbys))
        self.operator.sql_jobs += LATER_JOBS
        Registry(cluster.address).allow_any_change()
        self.operator.change_schemas()
        self.tellers.start()
        self._follow(LATER_FOLLOWED)
        self.traffic.is_upgraded = True

    def _operate(self, kind: str) -> None:
        print(time.strftime("%T"), "  begins", kind, flush=True)
        outcome = getattr(self.operator, kind)()
        print(time.strftime("%T"), "  ends", kind, "" if outcome is None else outcome, flush=True)
        if outcome is None or outcome:
            self.history.changes.append(kind)

    def _disturb(self, rounds: int, fault_kinds: Sequence[str], routine_kinds: Sequence[str]) -> None:
        """Every routine command is given at least once."""
        faults, routine, disruptive = (itertools.cycle(self.random.sample(kinds, len(kinds))) for kinds in (fault_kinds, routine_kinds, self.options.disruptive))
        for _ in range(rounds):
            kinds = list(itertools.islice(faults, FAULTS_IN_A_ROUND))
            thread = in_background(self.history, lambda kinds=kinds: self.run(kinds, time.time() + 1))
            try:
                for _ in range(math.ceil(len(routine_kinds) / rounds)):
                    self._operate(next(routine))
                while thread.is_alive():
                    self._operate(next(routine))
            finally:
                thread.join()
            self.cluster.heal()
            for kind in itertools.islice(disruptive, 1):
                self._operate(kind)
                self.cluster.heal()

    def _settle(self) -> None:
        def rows() -> int:
            return sum(len(own) for follower in self.followers for own in follower.reading.values())

        def is_quiet() -> bool:
            before = rows()
            time.sleep(8)
            return before == rows() and not any(task["lag"] for task in self.cluster.status()["tasks"])

        ends = {it.partition: it.offset + 1 for it in self.traffic.records if it.stream == "transfers" and it.offset is not None}
        wait_for("the tellers to catch up", lambda: self.tellers.have_committed(ends), PATIENCE_S)
        self.tellers.stop()
        wait_for("all jobs and sinks to catch up", is_quiet, PATIENCE_S)

    def record(self) -> Evidence:
        cluster, options = self.cluster, self.options
        self._start_what_the_release_has()
        bidder = Bidder(cluster.address, self.followers[0])
        bidder.start()
        if options.released:
            self._upgrade()
        self._start_the_rest()
        self._disturb(options.rounds, options.faults, options.routine)
        print(time.strftime("%T"), "the traffic ends", flush=True)
        self.traffic.finish(widths := cluster.widths())
        self._settle()
        tables = {table: self.sinks.rows(table) for table in TABLES}
        cluster.stop(signal.SIGKILL)  # so that the second reading comes from the disks
        cluster.start()
        final, formats = read_all(cluster.address, widths)
        live = {place: rows for follower in self.followers for place, rows in follower.reading.items()}
        return Evidence(self.traffic.records, live, final, tables, list(bidder.lookups), self.operator.restores, self.tellers.transactions(), formats,
                        self.operator.edition, self.spells, expected.results(self.traffic.records))


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit.marathon", description=__doc__)
    add = parser.add_argument
    add("--tagline", default="target/release/tagline", help="the program")
    add("--released", help="the last release, which starts the cluster and is upgraded under load")
    add("--full-stop", action="store_true", help="the upgrade kills every process at once, and does not restart them in turn")
    add("--hasty", action="store_true", help="the upgrade does not run `tagline wait` after each restart, so it is quicker and checks less")
    add("--unfinished-rounds", type=int, default=1, help="rounds before `upgrade finish`")
    add("--franz-teller", default="target/marathon/franz-teller", help="the program in franz/")
    add("--seed", type=int, default=random.randrange(10**6), help="an odd one gives every task a standby")
    add("--rounds", type=int, default=6, help=f"each has {FAULTS_IN_A_ROUND} faults beside routine commands, and then a disruptive command")
    add("--rate", type=int, default=300, help="impressions a second; there are about six times as many records")
    add("--refunds-in-full", action="store_true", help="also send refunds that only their own clicks cover; see journal/marathon.md")
    add("--log-nodes", type=int, default=3)
    add("--up", default="--shards 2 --workers 3 --worker-threads 2 --disk-quota 512MiB", help="more options for `tagline up`, as one string")
    add("--faults", nargs="+", default=FAULTS, help=f"those of `python -m audit` that need no option, and some of its own; by default {FAULTS}")
    add("--routine", nargs="+", default=ROUTINE, choices=ROUTINE)
    add("--disruptive", nargs="*", default=DISRUPTIVE, choices=DISRUPTIVE)
    return parser.parse_args()


def main() -> bool:
    options, history, folder = arguments(), History({}, ATTRIBUTION_MS, 0, 0), Path(tempfile.mkdtemp(prefix="marathon-"))
    print(f"seed {options.seed}; the evidence is in {folder}, and stays there if anything is wrong", flush=True)
    network = Network() if set(options.faults) & set(CUTS) else None
    cluster = LocalCluster(options.released or options.tagline, folder / "cluster", shlex.split(options.up), options.log_nodes, network)
    sinks, evidence, tellers = None, None, Tellers(cluster.address, folder, options.franz_teller)
    try:
        sinks = Sinks(cluster)
        evidence = Marathon(cluster, sinks, tellers, history, options).record()
    except Hang as hang:
        history.troubles.append(("progress", str(hang)))
        (folder / "status.json").write_text(cluster.command("status", "--json").stdout)
    finally:
        tellers.stop()
        cluster.stop(signal.SIGKILL)
        if sinks:
            sinks.postgres.close()
        for proxy in multiprocessing.active_children():
            proxy.kill()
    findings = list(history.troubles)
    for log in cluster.folder.glob("*.log"):
        crashes = re.findall(r"panicked at.*\n.*|.*this replica has stopped serving.*", log.read_text(errors="replace"))
        findings += [("no crashes", f"{log.name}: {crash}") for crash in crashes]
    if evidence:
        (folder / "evidence").write_bytes(pickle.dumps(evidence))
        findings += judge(evidence)
        print(f"{len(evidence.records)} records, {len(values(evidence.final, 'charges'))} charges, {len(evidence.lookups)} lookups; {dict(Counter(history.changes))}")
        print(f"transactions: {dict(Counter(it.outcome for it in evidence.transactions.values()))}; charges: "
              f"{ {format_: count for (stream, format_), count in evidence.formats.items() if stream == 'charges'} }")
        findings = findings or list(uncaught(evidence))
    counts: Counter[str] = Counter()
    for promise, what in findings:
        counts[promise] += 1
        if counts[promise] <= 3:
            print(f"BROKEN {promise}: {what:.1500}")
    print(f"broken: {dict(counts)}" if counts else "every promise was kept", flush=True)
    if not counts:
        shutil.rmtree(folder)
    return not counts


os._exit(0 if main() else 1)  # The consumer's thread is still inside librdkafka.
