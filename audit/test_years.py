"""One job's state through rescales, releases, retired shards and restores, one upon the other. Each case has one right answer. TAGLINE names the program."""

import json
import signal
import subprocess
from collections import defaultdict

from confluent_kafka import Producer

from .clients import settings
from .cluster import Cluster, LocalCluster, wait_for
from .faults import Faults
from .history import History
from .operators import NewWorkers, release_2
from .test_avalanches import T
from .test_commands import PROGRAM
from .test_large_state import HeldImpressions, name


def tagline(*words):
    """A command that needs no cluster."""
    return subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=180)


class LongLivedJob(HeldImpressions):
    def job(self):
        return wait_for("the job to be listed", lambda: self.cluster.status()["jobs"])[0]

    def rescale(self, tasks):
        self.cluster.insist("job", "rescale", "billing", "--tasks", tasks, "--wait", "60s")
        self.assertEqual(self.job()["tasks"], tasks)

    def begin_rescale(self, tasks):
        """With workers that are paused or busy, this leaves it under way."""
        self.cluster.command("job", "rescale", "billing", "--tasks", tasks, "--wait", "1ms")

    def back_up(self, *options):
        return json.loads(self.cluster.insist("backup", "--to", f"{self.cluster.folder}-backups", "--json", *options).stdout)["backup"]

    def go_on_from(self, backup, *up, nodes=3):
        """Stops the cluster, and takes one that is restored from the backup in its place."""
        self.cluster.stop(signal.SIGKILL)
        folder = self.cluster.folder.with_name(f"{self.cluster.folder.name}-restored")
        answer = tagline("restore", "--from", backup, "--dir", folder, "--log-nodes", nodes)
        self.assertEqual(answer.returncode, 0, answer.stderr)
        self.cluster = LocalCluster(PROGRAM, folder, ["--workers", "2", *up], nodes)
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.faults = Faults(self.cluster, History({}, 0, 0, 0), self.seed)
        self.producer = self.new_producer()

    def new_producer(self):
        return Producer(settings(self.cluster.address) | {"enable.idempotence": True, "queue.buffering.max.messages": 0})

    def hire_new_workers(self):
        workers = NewWorkers(self.cluster, History({}, 0, 0, 0), self.seed)
        workers.is_calm = True
        self.addCleanup(workers.close)
        return workers, Cluster(release_2(PROGRAM), self.cluster.address)

    def judge(self):
        """Also that every `seq` and `total` follows the last."""
        super().judge()
        ledgers = defaultdict(lambda: (0, 0))
        for row in self.read(charges=len(self.charged))["charges"]:
            seq, total = ledgers[row["advertiser"]]
            ledgers[row["advertiser"]] = seq + 1, total + row["amount"]
            self.assertEqual((row["seq"], row["total"]), ledgers[row["advertiser"]])


class Years(LongLivedJob):
    def test_state_in_the_changelogs_of_many_generations_survives_kills_retirement_and_a_restore(self):
        """Few impressions are touched between two rescales, so each generation leaves state that only its own changelogs have."""
        self.hold("--tasks", 3, "--max-tasks", 16, count=200_000)
        for turn, tasks in enumerate([8, 4, 12, 5, 9, 4, 7]):
            self.impress(20_000)
            self.begin_rescale(tasks)
            self.click(100)
            self.cluster.signal([self.faults.workers, [self.faults.leader(control=True)], []][turn % 3], signal.SIGKILL)
            self.rescale(tasks)
            if turn == 2:
                self.cluster.insist("shard", "add")
                self.cluster.insist("shard", "retire", 1)
            if turn in (1, 4):
                self.go_on_from(self.back_up(), "--worker-memory", "1MiB", nodes=5 - turn // 2)
        self.faults.kill_all()
        self.click(30_000)
        self.judge()

    def test_a_backup_at_any_step_of_a_rescale_gives_a_cluster_that_finishes_it(self):
        self.hold("--tasks", 3, "--max-tasks", 16, memory="4GiB", count=100_000)
        met = 0
        for tasks in (12, 4, 9, 5):
            self.click(), self.impress(10_000)
            self.begin_rescale(tasks)
            backup = self.back_up()
            met += bool(self.job()["rescale"])
            self.go_on_from(backup)
            self.click()
            self.rescale(tasks)
        self.click(20_000)
        self.judge()
        self.assertGreater(met, 0, "no backup was taken while a rescale was under way")

    def test_waiting_clicks_and_open_windows_cross_a_restore_and_are_freed_amid_rescales(self):
        self.hold("--tasks", 3, "--max-tasks", 16, count=0)
        count = 60_000
        self.send("clicks", ({"click_id": f"{n}", "impression_id": name(n % 3 and n), "ts": T + 5} for n in range(count)))
        self.send("bids", ({"bid_id": "b", "advertiser": f"a{n}", "price": 1, "ts": T} for n in range(count)), 1)
        self.expect()
        self.rescale(9)
        self.go_on_from(self.back_up(), "--worker-memory", "1MiB")
        self.begin_rescale(4)
        self.send("impressions", [{"impression_id": name(0), "advertiser": "a0", "cpc": 7, "ts": T}])
        self.advance(T + 120_000)
        for tasks in (4, 12, 5):
            self.begin_rescale(tasks)
            self.cluster.signal(self.faults.workers[:1], signal.SIGKILL)
            self.rescale(tasks)
        rows = self.expect(charges=1, unbilled=count - 1, spend=count)
        self.assertEqual([(row["click_id"], row["seq"], row["total"]) for row in rows["charges"]], [("0", 1, 7)])
        self.assertTrue([row["click_id"] for row in rows["unbilled"] if row["reason"] == "duplicate"] == [f"{n}" for n in range(3, count, 3)])
        self.assertTrue(sorted(int(row["click_id"]) for row in rows["unbilled"]) == list(range(1, count)), "each click has one outcome")
        self.assertTrue(sorted((row["advertiser"], row["bids"]) for row in rows["spend"]) == sorted((f"a{n}", 1) for n in range(count)))

    def test_evolved_state_crosses_rescales_and_a_restore_and_can_still_be_rolled_back(self):
        def accounts():
            entries = json.loads(new.insist("state", "billing", "--json").stdout)["entries"]
            return {entry["key"]: entry["value"] for entry in entries if entry["store"] == "accounts"}

        def last_charges():
            return {account["last_charged"] for account in accounts().values()}

        self.hold("--tasks", 3, "--max-tasks", 16, count=20_000)
        self.click(), self.judge()
        workers, new = self.hire_new_workers()
        new.insist("upgrade", "billing")
        self.click(20), self.judge()
        before = accounts()
        self.assertEqual(last_charges(), {None, T + 30_000})
        self.rescale(9)
        backup = self.back_up()
        workers.close()
        self.go_on_from(backup)
        workers, new = self.hire_new_workers()
        self.rescale(4)
        self.assertEqual(accounts(), before)
        self.begin_rescale(12)
        self.cluster.insist("job", "rollback", "billing")
        self.rescale(12)
        self.click(20), self.judge()
        new.insist("upgrade", "billing")
        self.assertEqual(last_charges(), {None}, "a rollback discards an added field")
        self.click(20), self.judge()
        before = accounts()
        self.begin_rescale(5)
        self.cluster.insist("job", "finalize", "billing")
        backup = self.back_up()
        workers.close()
        self.go_on_from(backup)
        workers, new = self.hire_new_workers()
        self.rescale(5)
        self.assertEqual(accounts(), before)
        self.assertNotEqual(self.cluster.command("job", "rollback", "billing").returncode, 0)
        self.click(), self.judge()

    def test_a_job_whose_input_has_been_trimmed_goes_on_from_each_of_a_row_of_backups(self):
        self.hold("--tasks", 3, "--max-tasks", 16, "--input-retention", "1s", count=100_000)
        for tasks in (8, 4):
            self.back_up()
            self.click(), self.impress(20_000)
            self.rescale(tasks)
            firsts = lambda: json.loads(self.cluster.insist("stream", "describe", "impressions", "--json").stdout)["offsets"]
            wait_for("the input to be trimmed", lambda: all(part["start"] for part in firsts()), 180)
            self.back_up()
            self.click(), self.impress(20_000)
            self.go_on_from(self.back_up())
        self.click(20_000)
        self.judge()
