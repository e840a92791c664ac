"""A cluster of a test's own, from `tagline up`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
TAGLINE = os.environ.get("TAGLINE", str(ROOT / "target/debug/tagline"))


def free_ports(count: int) -> int:
    return int(subprocess.check_output([sys.executable, ROOT / "tests/ports.py", str(count)]))


def wait_for(what: str, condition: Callable[[], Any], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.1)
    return value


class Cluster:
    """`tagline up`, and its command line."""

    def __init__(self, *options: str, backup: Path | None = None) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="tagline-"))
        port = free_ports(24)
        self.address = f"127.0.0.1:{port}"
        self.environment = {**os.environ, "TAGLINE_CLUSTER": self.address}
        if backup:
            self.run("restore", "--from", str(backup), "--dir", str(self.folder / "cluster"))
        output = self.folder / "up.log"
        command = [TAGLINE, "up", "--dir", str(self.folder / "cluster"), "--port", str(port), *options]
        self.process = subprocess.Popen(command, stdout=output.open("w"), stderr=subprocess.STDOUT, start_new_session=True)
        wait_for("the cluster", lambda: any(line.startswith("ready") for line in output.read_text().splitlines()))
        if "--secure" in options:
            self.environment["TAGLINE_TLS"] = str(self.folder / "cluster/tls/localhost")

    def attempt(self, *arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([TAGLINE, *arguments], env=self.environment | variables, capture_output=True, text=True, timeout=120, check=False)

    def run(self, *arguments: str, **variables: str) -> str:
        done = self.attempt(*arguments, **variables)
        assert done.returncode == 0, f"{arguments[:3]}: {done.stderr}"
        return done.stdout

    def json(self, *arguments: str) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def records(self, stream: str) -> list[Any]:
        return [json.loads(line) for line in self.run("stream", "read", stream, "--json").split("\n") if line]

    def worker_pid(self, sink: str) -> int | None:
        """The process that runs the sink's first task, if one does."""
        status = self.json("status")
        task: Any = next((task for task in status["tasks"] if task["job"] == sink), {})
        return next((node["pid"] for node in status["nodes"] if node["id"] == task.get("worker") and node["up"]), None)

    def close(self) -> None:
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)
