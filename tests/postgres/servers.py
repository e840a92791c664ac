"""A Postgres server and a Tagline cluster of their own, for the sink's tests and its benchmark."""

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

import psycopg

ROOT = Path(__file__).resolve().parents[2]
TAGLINE = os.environ.get("TAGLINE", str(ROOT / "target/debug/tagline"))
PASSWORD = "hush-7Qx"


def free_ports(count: int) -> int:
    return int(subprocess.check_output([sys.executable, ROOT / "tests/ports.py", str(count)]))


def wait_for(what: str, condition: Callable[[], Any], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.1)
    return value


class Postgres:
    """A server on loopback. Its user `sink` needs a password and TLS, and is no superuser."""

    def __init__(self, settings: str = "") -> None:
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
        self.folder = Path(tempfile.mkdtemp(prefix="postgres-"))
        self.port = free_ports(1)
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(self.folder, self.user)
        self._run(self.programs / "initdb", "-D", "data", "-U", "admin", "-E", "UTF8", "--locale=C", "--no-sync")
        certify = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        for name in ("ca", "other-ca"):
            self._run(*certify, "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem")
        self._run(*certify, "-subj", "/CN=localhost", "-keyout", "data/server.key", "-out", "data/server.crt", "-CA", "ca.pem",
                  "-CAkey", "ca.key", "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE")
        (self.folder / "data/pg_hba.conf").write_text("local all admin trust\nhostssl all sink 127.0.0.1/32 scram-sha-256\n")
        with (self.folder / "data/postgresql.conf").open("a") as file:
            file.write(f"port={self.port}\nlisten_addresses='127.0.0.1'\nunix_socket_directories='{self.folder}'\nssl=on\n{settings}\n")
        self.start()
        with psycopg.connect(host=str(self.folder), port=self.port, user="admin", dbname="postgres", autocommit=True) as admin:
            admin.execute(f"CREATE USER sink PASSWORD '{PASSWORD}'")
            admin.execute("CREATE DATABASE ads OWNER sink")

    def _run(self, *command: str | Path, check: bool = True) -> bool:
        done = subprocess.run(command, cwd=self.folder, user=self.user, capture_output=True, text=True, check=False)
        assert done.returncode == 0 or not check, done.stderr
        return done.returncode == 0

    def url(self, query: str = "", host: str = "localhost", password: str = PASSWORD) -> str:
        return f"postgres://sink:{password}@{host}:{self.port}/ads{query}"

    def connect(self) -> Any:
        return psycopg.connect(self.url(), autocommit=True)

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        with self.connect() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def start(self) -> None:
        self._run(self.programs / "pg_ctl", "start", "-D", "data", "-l", "log")

    def crash(self) -> None:
        """Ends all its processes at once and without a checkpoint, so that it must recover from its WAL."""
        self._run(self.programs / "pg_ctl", "stop", "-D", "data", "-m", "immediate", check=False)

    def copy_data(self, source: str, target: str) -> None:
        self.crash()
        self._run("rm", "-rf", target)
        self._run("cp", "-a", source, target)
        self.start()

    def close(self) -> None:
        self.crash()
        shutil.rmtree(self.folder)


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
