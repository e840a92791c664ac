"""A cluster, as a script sees it: the command line and, for one that we started, its processes and folders."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

PASSWORD = "correct horse battery staple"
PORT_BLOCK = 24
_CLAIMS = []  # sockets whose names tell other audits on this machine which ports are taken


class Hang(Exception):
    """Something that should happen by itself did not."""


def wait_for(what, condition, seconds=90):
    deadline = time.time() + seconds
    while not (result := condition()):
        if time.time() > deadline:
            raise Hang(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return result


def visible_ring(folder: Path) -> Path:
    """Builds the library by which strace's faults reach writes through io_uring too."""
    source, library = Path(__file__).resolve().parents[1] / "crates/testbed/src/chaos/visible_ring.c", folder.with_suffix(".ring.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


def free_ports(count=PORT_BLOCK):
    """The first of some free ports, below the range that outgoing connections take theirs from. AUDIT_PORTS may name another range."""
    low, high = map(int, os.environ.get("AUDIT_PORTS", "12000-29999").split("-"))
    while True:
        first = random.SystemRandom().randrange(low + -low % PORT_BLOCK, high - count, PORT_BLOCK)
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            for block in range(first - first % 16, first + count, 16):  # The same claims as in tests/ports.py, whose suites run beside this.
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("", block))
            for port in range(first, first + count):
                with socket.socket() as probe:  # It must not listen: a child that another thread spawns holds a copy until its exec.
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind(("127.0.0.1", port))
            _CLAIMS.append(claims.pop_all())
            return first


def running(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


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


class LocalCluster(Cluster):
    """`tagline up`. Signals go only to it and to its children."""

    def __init__(self, program, folder, options=(), nodes=3, network=None, environment=()):
        self.folder, self.port, self.nodes, self.network = folder, free_ports(max(PORT_BLOCK, nodes + 16)), nodes, network
        self.ever_seen, self.environment = set(), dict(environment)
        self.environment["LD_PRELOAD"] = ":".join(filter(None, [str(visible_ring(folder)), self.environment.get("LD_PRELOAD")]))
        self.faults_landed = 0  # signals that reached a process, and other faults that are known to have had an effect
        self.options = ["--log-nodes", str(nodes), *options]
        if network:
            self.options += ["--advertise-port", str(network.relay(self.port, nodes))]
        super().__init__(program, ",".join(f"127.0.0.1:{self.port + n}" for n in range(nodes)))
        self.start()

    def start(self):
        log = self.folder.with_suffix(".log")
        with log.open("a") as out:
            start = out.tell()
            line = [self.program, "up", "--dir", self.folder, "--port", str(self.port), *self.options]
            self.up = subprocess.Popen(line, stdout=out, stderr=out, start_new_session=True, env=os.environ | self.environment)

        def ready():
            if self.up.poll() is not None:
                raise Hang(f"`up` exited: {log.read_text()[start:]}")
            return any(line.startswith(b"ready") for line in log.read_bytes()[start:].splitlines())

        wait_for("`up` to be ready", ready)
        self.children()  # to note their names

    def stop(self, how=signal.SIGINT):
        children = self.children()
        self.up.send_signal(how)
        self.up.wait(60)
        self.faults_landed += bool(children)
        wait_for("the children of `up` to end", lambda: not any(map(running, children.values())), 30)

    def children(self):
        """The pid of each process, by the name of its folder."""
        found = {}
        for threads in Path(f"/proc/{self.up.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in threads.read_text().split():
                    with contextlib.suppress(OSError, ValueError):
                        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                        if words[1:2] != ["up"]:
                            found[Path(words[words.index("--dir") + 1]).name] = int(pid)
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
        self.up.send_signal(signal.SIGSTOP)
        try:
            self.signal(names, signal.SIGKILL)
            yield
        finally:
            self.up.send_signal(signal.SIGCONT)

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
