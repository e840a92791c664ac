"""What a sick machine or a careless operator does to one process. Those that use strace need the right to trace."""

import contextlib
import itertools
import os
import resource
import shutil
import signal
import subprocess
import time

from .cluster import Hang, running, wait_for

AILMENTS = ("ancient_disk", "mangle_files", "starve", "twin_worker", "lose_control", "stall_fsyncs", "fail_calls")
SYNCS = "fsync,fdatasync"


class Ailments:
    """A part of `Faults`."""

    def _ancient(self, node):
        """A copy of its folder as it was when this was first asked."""
        kept = self.cluster.folder.with_name(f"ancient-{node}")
        if not kept.exists():
            self._copy(node).rename(kept)
        return kept

    def ancient_disk(self):
        """The same backup is restored again and again, though shards and their members have changed since."""
        kept = self._ancient(node := self.random.choice(self.nodes[:2] + self.nodes[-1:]))
        with self.cluster.dead(node):
            self._replace(node)
            shutil.copytree(kept, self.cluster.folder / node)

    def mangle_files(self):
        """Files are lost, cut short, zeroed in part, swapped, or come from a backup while the others do not."""
        self._damage_until_met(self._mangle_files)

    def _mangle_files(self):
        folder, kept, pick = self.cluster.folder / self.rotting, self._ancient(self.rotting), self.random.choice
        with self.cluster.dead(self.rotting):
            for how in self.random.choices(["lose", "cut short", "zero", "swap", "restore", "restore manifests"], k=pick([1, 1, 3])):
                if not (files := sorted(folder.iterdir())):
                    break
                path, other = pick(files), pick(files)
                at = self.random.randrange(len(path.read_bytes().rstrip(b"\0")) + 1)
                restored = [pick(sorted(kept.iterdir()))] if how == "restore" else sorted(kept.glob("*manifest")) * (how == "restore manifests")
                print(" ", how, *(it.name for it in restored or [path]), flush=True)
                if how == "lose":
                    path.unlink()
                elif how == "cut short":
                    os.truncate(path, pick([0, at]))
                elif how == "zero":
                    with path.open("r+b") as file:
                        file.seek(at - at % 4096)
                        file.write(bytes(pick([4096, 1 << 20])))
                elif how == "swap":
                    shutil.copy(other, aside := kept.with_name("aside"))
                    path.replace(other)
                    aside.replace(path)
                for old in restored:
                    shutil.copy(old, folder)

    def starve(self):
        """For a while a process can open nothing more, or its files cannot grow, and meanwhile another dies."""
        starved, killed = self.random.sample(self.nodes, 2)
        pid, which = self.cluster.children()[starved], self.random.choice([resource.RLIMIT_NOFILE, resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE])
        usual = resource.prlimit(pid, which)
        resource.prlimit(pid, which, (self.random.choice([8, 30]), usual[1]))
        self.cluster.signal([killed], signal.SIGKILL)
        self._linger(5)
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, which, usual)

    def twin_worker(self):
        """A second worker is started under the name of one that runs."""
        words = (self.cluster.folder / f"{self.random.choice(self.workers)}.args").read_text().splitlines()
        line = [self.cluster.program, "worker", "--name", words[words.index("--name") + 1], "--cluster", self.cluster.address]
        with (self.cluster.folder / "twin.log").open("a") as log, subprocess.Popen(line, stdout=log, stderr=log) as twin:
            self._linger(5)
            twin.kill()

    def lose_control(self):
        """A majority of the control shard stops. If every other shard keeps its own, charges must go on."""
        control, *others = self.cluster.status()["shards"]

        def harmed(nodes):
            return sum(2 * len(set(nodes) & set(shard["replicas"])) > len(shard["replicas"]) for shard in others)

        victims = min(itertools.combinations(control["replicas"], len(control["replicas"]) // 2 + 1), key=harmed)
        harmless = not harmed(victims)
        with self.cluster.dead(*(f"node-{id_}" for id_ in victims)):
            time.sleep(4)
            charged = len(self.history.rows("charges"))
            if harmless:
                wait_for("charges without the control shard", lambda: len(self.history.rows("charges")) > charged + 100, 60)
                print("  charges went on", flush=True)

    @contextlib.contextmanager
    def _tampering(self, node, calls, how, paths=()):
        pid = self.cluster.children()[node]
        trace = self.cluster.folder.with_name(f"{node}.trace")
        line = ["strace", "-f", "-o", trace, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}", "-p", str(pid)]
        line += [f"--trace-path={path}" for path in paths]
        with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as tracer:
            if "attached" not in (said := tracer.stderr.readline()):
                raise Hang(f"strace to attach: {said}")
            try:
                yield pid
            finally:
                tracer.terminate()
        # A call that is still being delayed has been noted as begun, and no more.
        self.cluster.faults_landed += trace.read_text(errors="replace").count("sync(" if "delay" in how else "(INJECTED)")

    def stall_fsyncs(self):
        """All disks but one take a long time to sync. What is sent meanwhile is not on a majority, so it may not be acknowledged."""
        with contextlib.ExitStack() as stalled:
            for node in self.random.sample(self.nodes, len(self.nodes) - 1):
                stalled.enter_context(self._tampering(node, SYNCS, "delay_enter=20s"))
            with self._outage("a majority that could not sync"):
                time.sleep(3)

    def fail_calls(self):
        """A disk gives errors. A node must stop if they come from fsync, and may otherwise."""
        calls, error = self.random.choice([(SYNCS, "EIO"), ("pwrite64,pwritev,fallocate", "ENOSPC"), ("pread64,preadv", "EIO")])
        print(" ", error, "from", calls, flush=True)
        with self._tampering(self.rotting, calls, f"error={error}:when=1+{self.random.choice([1, 7])}") as pid:
            if calls == SYNCS:
                wait_for("a node whose fsync failed to stop", lambda: not running(pid), 30)
            self._linger(4)

    def fail_reads(self):
        """Only that, for longer, so that what has just been repaired is damaged again. Then the node is killed, perhaps in the middle of a repair."""
        with self._tampering(self.rotting, "pread64,preadv", f"error=EIO:when=1+{self.random.choice([1, 3, 7, 7])}"):
            self._linger(8)
            if self.random.random() < 0.5:
                self.cluster.signal([self.rotting], signal.SIGKILL)
