"""Operators who give commands twice, at once or in the wrong order, and backups that are damaged. TAGLINE names the program."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Hang, LocalCluster, wait_for
from .test_commands import PROGRAM
from .test_years import LongLivedJob, tagline


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


class Mistakes(LongLivedJob):
    def setUp(self):
        self.hold("--tasks", 4, "--max-tasks", 16, memory="1GiB", count=10_000)
        self.click(500)

    def assert_refused(self, answer, what=""):
        self.assertEqual((answer.returncode > 0, "panicked" in answer.stderr), (True, False), f"{what} {answer}")

    def at_once(self, *commands):
        with ThreadPoolExecutor(len(commands)) as pool:
            return list(pool.map(lambda words: self.cluster.command(*words), commands))

    def test_a_damaged_backup_is_refused_and_never_passed_over_and_the_next_is_whole(self):
        older = Path(self.back_up())
        self.click(500)
        newest, target = Path(self.back_up("--full")), self.cluster.folder.with_name("target")
        for path in sorted(newest.iterdir()):
            whole, at = path.read_bytes(), self.random.randrange(path.stat().st_size)
            stale = (older / path.name).read_bytes() if (older / path.name).exists() and path.name != "manifest" else b""
            for damaged in {whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :], whole[:at], whole + b"\0", stale, None} - {whole}:
                path.unlink() if damaged is None else path.write_bytes(damaged)
                self.assert_refused(tagline("backup", "verify", "--from", newest.parent), path)
                self.assert_refused(tagline("restore", "--from", newest.parent, "--dir", target), path)
                self.assertEqual(contents(target), {})
            path.write_bytes(whole)
        for path in newest.glob("*.slices"):
            path.write_bytes(path.read_bytes()[::-1])
        self.click(500)
        backup = self.back_up()
        shutil.rmtree(older), shutil.rmtree(newest)
        self.go_on_from(backup)
        self.click(500), self.judge()

    def test_a_restore_overwrites_nothing_and_takes_nothing_of_the_old_cluster(self):
        old, backups = self.cluster, f"{self.cluster.folder}-backups"
        self.assertIn(0, [answer.returncode for answer in self.at_once(*[["backup", "--to", backups]] * 3)])
        for backup in Path(backups).glob("backup-??????"):
            self.assertEqual(tagline("backup", "verify", "--from", backup).returncode, 0)
        before = contents(backups)
        for folder in (old.folder, old.folder / "node-1", backups):
            self.assert_refused(tagline("restore", "--from", backups, "--dir", folder), folder)
        self.send("clicks", [{"click_id": "after the cut", "impression_id": "none", "ts": 0}])
        worker = self.enterContext(subprocess.Popen([PROGRAM, "worker", "--name", "old", "--cluster", old.address], stderr=subprocess.DEVNULL))
        self.addCleanup(worker.kill)
        wait_for("a worker to join", lambda: any(node["pid"] == worker.pid for node in old.status()["nodes"]))
        self.go_on_from(backups)
        self.assert_refused(self.cluster.command("backup", "--to", backups), "each cluster needs a parent of its own")
        self.assertTrue(contents(backups) == before)
        self.cluster.stop()
        self.cluster.port, self.cluster.address = old.port, old.address  # where the old worker still dials
        self.cluster.start()
        self.producer = self.new_producer()
        self.rescale(7)
        self.click(500), self.judge()
        self.assertNotIn(worker.pid, [node["pid"] for node in self.cluster.status()["nodes"]])

    def test_a_restore_that_is_killed_leaves_nothing_that_runs_or_else_everything(self):
        backup = self.back_up()
        for attempt in range(10):
            target = self.cluster.folder.with_name(f"target-{attempt}")
            with subprocess.Popen([PROGRAM, "restore", "--from", backup, "--dir", target], stdout=subprocess.DEVNULL) as restore:
                while restore.poll() is None and not any(target.glob("node-*/*.segment")):
                    pass
                restore.kill()
            self.assert_refused(tagline("restore", "--from", backup, "--dir", target))
            try:
                self.cluster = LocalCluster(PROGRAM, target, ["--workers", "0"])
            except Hang as hang:
                return self.assertRegex(str(hang), "(?s)`up` exited.*restore")
            self.addCleanup(self.cluster.stop, signal.SIGKILL)
            self.assertEqual(len(self.read(impressions=self.held)["impressions"]), self.held)
        self.fail("every restore had ended before it was killed")

    def test_rescales_that_clash_or_cannot_be_leave_the_job_whole(self):
        rescale = lambda tasks, *more: ["job", "rescale", "billing", "--tasks", tasks, *more]
        for words in (rescale(0), rescale(10**6), ["job", "rescale", "nothing", "--tasks", 5], ["job", "finalize", "nothing"], ["job", "rollback", "billing"],
                      ["shard", "retire", 0], ["shard", "retire", 99]):
            self.assert_refused(self.cluster.command(*words))
        self.assertIn(0, [answer.returncode for answer in self.at_once(rescale(6), rescale(6), rescale(9), ["shard", "retire", 1], ["shard", "retire", 2])[:3]])
        self.cluster.heal()
        self.click(500)
        with self.cluster.dead(*self.faults.workers):
            self.begin_rescale(12)
            self.assertTrue(self.job()["rescale"])
            self.assert_refused(self.cluster.command(*rescale(5, "--wait", "1s")))
            self.assert_refused(self.cluster.command("stream", "delete", "clicks"))
            self.cluster.insist("job", "stop", "billing")
        self.click(500)
        self.go_on_from(self.back_up(), nodes=1)
        self.assertFalse(self.job()["running"])
        self.cluster.insist("job", "start", "billing")
        self.rescale(12)
        self.click(500), self.judge()

    def test_a_job_that_is_removed_amid_a_rescale_leaves_nothing_to_the_next(self):
        self.rescale(8)
        self.begin_rescale(5)
        self.cluster.insist("job", "stop", "billing")
        self.cluster.insist("job", "remove", "billing")
        self.assertEqual(self.cluster.status()["jobs"], [])
        self.assert_refused(self.cluster.command("job", "start", "billing"), "it would bill everything again")
        self.go_on_from(self.back_up())
        self.assert_refused(self.cluster.command("job", "start", "billing"), "it would bill everything again")
        for stream in ("charges", "cutoffs", "spend", "unbilled", "rejects"):
            self.cluster.insist("stream", "delete", stream)
        self.cluster.insist("job", "start", "billing", "--partitions", 2, "--tasks", 4)
        self.rescale(6)
        self.click(500), self.judge()
