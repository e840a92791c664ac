"""A cluster of a test's own, from `tagline up`."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from launcher import Up, free_ports, wait_for

__all__ = ["ROOT", "TAGLINE", "Cluster", "free_ports", "wait_for"]

ROOT = Path(__file__).resolve().parents[2]
TAGLINE = os.environ.get("TAGLINE", str(ROOT / "target/debug/tagline"))


class Cluster:
    """`tagline up`, and its command line."""

    def __init__(self, *options: str, backup: Path | None = None) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="tagline-"))
        self.supervisor = Up(TAGLINE, self.folder / "cluster", options)
        self.address = f"127.0.0.1:{self.supervisor.port}"
        self.environment = {**os.environ, "TAGLINE_CLUSTER": self.address}
        if backup:
            self.run("restore", "--from", str(backup), "--dir", str(self.folder / "cluster"))
        self.supervisor.launch()
        self.supervisor.wait_until_ready(60)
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
        self.supervisor.up.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.supervisor.up.wait(10)
        self.supervisor.kill()
        shutil.rmtree(self.folder, ignore_errors=True)
