"""Starts the clusters of all tests in Python: `Up` has `tagline up` supervise one, and `Nodes` starts each of its processes by hand."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
import ports


class Hang(AssertionError):
    """Something that should happen by itself did not."""


def wait_for(what: str, condition: Callable[[], Any], seconds: float = 60, every: float = 0.1) -> Any:
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Hang(f"waited {seconds} s for {what}")
        time.sleep(every)
    return result


def free_ports(count: int = 24) -> int:
    """By default, enough for a small cluster with its console and metrics, and for some nodes that join it."""
    return ports.free_ports(count)


def running(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


def forget_crash_notes(data_dir: Path) -> None:
    """Does to a stopped node what a reboot of its machine would."""
    for notes in Path(f"/dev/shm/tagline-{os.geteuid()}").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            if b"\0%s\0" % os.fsencode(data_dir.resolve()) in notes.read_bytes():
                notes.unlink()


class Up:
    """`tagline up` in a folder, with its output in a file beside that. Signals go only to it and to its children."""

    def __init__(self, program: str, folder: Path, options: Iterable[str] = (), port: int = 0, environment: Mapping[str, str] = {}) -> None:
        self.program, self.folder, self.options, self.environment = program, folder, list(options), dict(environment)
        self.port = port or free_ports()

    @property
    def output(self) -> str:
        return self.folder.with_suffix(".log").read_text(errors="replace")

    def launch(self) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            self._earlier_output = len(self.output)
            line = [self.program, "up", "--dir", str(self.folder), "--port", str(self.port), *self.options]
            self.up = subprocess.Popen(line, stdout=log, stderr=log, start_new_session=True, env=os.environ | self.environment)

    def wait_until_ready(self, seconds: float = 90) -> None:
        """If the cluster never is, none of its processes is left."""

        def is_ready() -> bool:
            if self.up.poll() is not None:
                raise Hang(f"`up` exited: {self.output[self._earlier_output :]}")
            return any(line.startswith("ready") for line in self.output[self._earlier_output :].splitlines())

        try:
            wait_for("`up` to be ready", is_ready, seconds)
        except BaseException:
            self.kill()
            raise

    def start(self) -> None:
        self.launch()
        self.wait_until_ready()

    def stop(self, how: signal.Signals = signal.SIGINT) -> None:
        """Signals `up` alone, whose children must then end too."""
        children = self.children()
        self.up.send_signal(how)
        self.up.wait(60)
        wait_for("the children of `up` to end", lambda: not any(map(running, children.values())), 30)

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.up.pid, signal.SIGKILL)
        self.up.wait()

    def children(self) -> dict[str, int]:
        """The pid of each process, by the name of its folder."""
        found = {}
        for threads in Path(f"/proc/{self.up.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in threads.read_text().split():
                    with contextlib.suppress(OSError, ValueError):
                        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                        if words[1:2] != ["up"]:
                            found[Path(words[words.index("--dir") + 1]).name] = int(pid)
        return found

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """Meanwhile, `up` restarts nothing."""
        self.up.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.up.send_signal(signal.SIGCONT)


class Nodes:
    """Nodes, numbered from 1, and workers, named "w1" and so on. Nothing restarts them. Each has a log of its name in the folder."""

    def __init__(self, folder: Path, nodes: int, shards: int) -> None:
        self.folder, self.port, self.nodes, self.shards = folder, free_ports(20), range(1, nodes + 1), shards
        self.processes: dict[Any, subprocess.Popen[Any]] = {}
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("TAGLINE_")}

    def program_to_start(self) -> str:
        """It is asked each time, since a test of an upgrade changes it."""
        raise NotImplementedError

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.port + node}"

    @property
    def addresses(self) -> str:
        return ",".join(map(self.address, self.nodes))

    def disk(self, node: int, label: str = "disk") -> Path:
        return self.folder / f"{label}-{node}"

    def spawn(self, name: Any, *args: Any, stderr: Any = None) -> None:
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.program_to_start(), *map(str, args)], stdout=log, stderr=stderr or log, env=self.env)

    def start(self, *nodes: int, disk: str = "disk", stderr: Any = None, flags: Iterable[Any] = ()) -> None:
        """Starts nodes as the files in deploy/ do: always with the same --create."""
        founders = ",".join(f"{node}={self.address(node)}" for node in self.nodes)
        for node in nodes:
            self.spawn(node, "node", "--id", node, "--dir", self.disk(node, disk), "--listen", self.address(node),
                       "--create", founders, "--shards", self.shards, *flags, stderr=stderr)

    def start_workers(self, *names: str, flags: Iterable[Any] = ()) -> None:
        for name in names:
            self.spawn(name, "worker", "--name", name, "--cluster", self.addresses, "--threads", 1, *flags)

    def stop(self, *names: Any, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.processes[name].wait(15)
            self.processes[name].kill()
            self.processes[name].wait()

    def reboot(self, node: int) -> None:
        """Kills a node, and starts it again without what its machine's memory held."""
        self.stop(node, how=signal.SIGKILL)
        forget_crash_notes(self.disk(node))
        self.start(node)

    def is_alive(self, name: Any) -> bool:
        return self.processes[name].poll() is None

    def log(self, name: Any) -> str:
        return (self.folder / f"{name}.log").read_text()
