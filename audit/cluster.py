"""A cluster, as a script sees it: the command line and, for one that we started, its processes and folders."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/harness"))
import launcher
from launcher import Hang, Up, forget_crash_notes, free_ports, running

PASSWORD = "correct horse battery staple"


def wait_for(what, condition, seconds=90):
    return launcher.wait_for(what, condition, seconds)


def visible_ring(folder: Path) -> Path:
    """Builds the library by which strace's faults reach writes through io_uring too."""
    source, library = Path(__file__).resolve().parents[1] / "crates/testbed/src/chaos/visible_ring.c", folder.with_suffix(".ring.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


class Cluster:
    def __init__(self, program, address):
        self.program, self.address = program, address
        self.changing = threading.Lock()  # `tagline wait` cannot return while changes keep coming
        self.ballasted = {}  # each node's quota in MiB, from when `fill_uneven_disks` begins to pour until it has deleted its ballast

    def command(self, *words, **options):
        line = [self.program, *map(str, words), "--cluster", self.address]
        try:
            return subprocess.run(line, capture_output=True, text=True, timeout=180, **options)
        except subprocess.TimeoutExpired as error:
            raise Hang(str(error)) from None

    def insist(self, *words, unless=(), **options):
        """Repeats a command until it works, or is refused with one of the given phrases. Returns the last answer."""
        deadline = time.time() + 120
        while (answer := self.command(*words, **options)).returncode and not any(phrase in answer.stderr for phrase in unless):
            if time.time() > deadline or "panicked" in answer.stderr:
                raise Hang(f"{words}: {answer.stderr}")
            time.sleep(0.5)
        return answer

    def add_user(self, name, *rights):
        self.insist("user", "add", name, *rights, unless=["exists", "already"], env=os.environ | {"TAGLINE_NEW_PASSWORD": PASSWORD})

    def widths(self):
        """Each stream's number of partitions."""
        return {stream["name"]: stream["partitions"] for stream in json.loads(self.insist("stream", "list", "--json").stdout)}

    def status(self):
        def ask():
            answer = self.command("status", "--json")
            return answer.returncode == 0 and json.loads(answer.stdout)

        return wait_for("status to answer", ask)


class LocalCluster(Cluster, Up):
    """`tagline up`, and the faults that can be done to its processes."""

    def __init__(self, program, folder, options=(), nodes=3, network=None, environment=()):
        Up.__init__(self, program, folder, ["--log-nodes", str(nodes), *options], free_ports(max(24, nodes + 16)), environment)
        self.nodes, self.network, self.ever_seen = nodes, network, set()
        self.environment["LD_PRELOAD"] = ":".join(filter(None, [str(visible_ring(folder)), self.environment.get("LD_PRELOAD")]))
        self.faults_landed = 0  # signals that reached a process, and other faults that are known to have had an effect
        if network:
            self.options += ["--advertise-port", str(network.relay(self.port, nodes))]
        Cluster.__init__(self, program, ",".join(f"127.0.0.1:{self.port + n}" for n in range(nodes)))
        self.start()

    def start(self):
        super().start()
        self.children()  # to note their names

    def stop(self, how=signal.SIGINT):
        had_children = bool(self.children())
        super().stop(how)
        self.faults_landed += had_children

    def children(self):
        found = super().children()
        self.ever_seen.update(found)
        return found

    def signal(self, names, how):
        """One that `up` is about to restart is missed. That none of them has ever been seen running is an error."""
        pids = [pid for name, pid in self.children().items() if name in names]
        if names and self.ever_seen.isdisjoint(names):
            raise Hang(f"a fault to land, but `up` has only {sorted(self.ever_seen)}, and none of {names}")
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
                self.faults_landed += how != signal.SIGCONT
        if how == signal.SIGKILL:
            wait_for("killed processes to end", lambda: not any(map(running, pids)))

    def signal_pid(self, pid, how):
        os.kill(pid, how)
        self.faults_landed += 1

    @contextlib.contextmanager
    def by_hand(self):
        """Gives a function that starts a process as `up` would, while `up` itself is held. All of them are killed in the end."""
        with contextlib.ExitStack() as started:

            def start(name, *more):
                line = [self.program, *(self.folder / f"{name}.args").read_text().splitlines(), *more]
                with (self.folder / f"{name}.log").open("a") as log:
                    process = started.enter_context(subprocess.Popen(line, stdout=log, stderr=log, env=os.environ | self.environment))
                started.callback(process.kill)
                return process

            yield start

    @contextlib.contextmanager
    def paused(self, *names):
        self.signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(names, signal.SIGCONT)

    @contextlib.contextmanager
    def paused_pid(self, pid):
        """Quicker than by name, for when the millisecond matters. The process may be killed meanwhile."""
        os.kill(pid, signal.SIGSTOP)
        self.faults_landed += 1
        try:
            yield
        finally:
            if pid in self.children().values():
                os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def dead(self, *names):
        """Kills processes, and keeps `up` from restarting them meanwhile."""
        with self.held():
            self.signal(names, signal.SIGKILL)
            yield

    def heal(self):
        """Waits until every node runs, every replica has caught up and every task is at work."""

        def whole():
            status, children = self.status(), self.children().values()
            nodes = [node for node in status["nodes"] if node["role"] == "log"]
            return (
                all(node["up"] and node["pid"] in children for node in nodes)
                and all(s["leader"] and set(s["in_sync"]) == set(s["replicas"]) == set(s["wanted"]) for s in status["shards"])
                and all(task["phase"] == "running" for task in status["tasks"])
            )

        wait_for("the cluster to heal", lambda: whole() and not time.sleep(0.5) and whole())
