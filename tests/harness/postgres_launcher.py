"""Starts the Postgres servers of all tests in Python, from Debian's packages."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Self

_INITDB = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)
PROGRAMS = _INITDB.parent if _INITDB else Path("/Postgres is not installed")
# Postgres refuses to run as root.
ACCOUNT = "postgres" if os.geteuid() == 0 else None


class PostgresServer:
    """A server on loopback, with its files in `data` in a folder of its own. Its superuser is `admin`. Make or copy them, then `start`."""

    def __init__(self, port: int) -> None:
        self.port, self.folder = port, Path(tempfile.mkdtemp(prefix="postgres-"))
        self.paused: list[int] = []
        if ACCOUNT:
            shutil.chown(self.folder, ACCOUNT)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def fail(self, why: str) -> None:
        raise AssertionError(why)

    def run(self, *command: object, may_fail: bool = False) -> None:
        """Runs a command in the folder, as the server's account."""
        done = subprocess.run(list(map(str, command)), cwd=self.folder, user=ACCOUNT, capture_output=True, text=True, check=False)
        if done.returncode and not may_fail:
            self.fail(f"{command[0]}: {done.stderr.strip()}")

    def make_files(self) -> None:
        self.run(PROGRAMS / "initdb", "-D", "data", "-U", "admin", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")

    def configure(self, *settings: str) -> None:
        with (self.folder / "data/postgresql.conf").open("a") as file:
            print(f"port={self.port}", "listen_addresses='127.0.0.1'", f"unix_socket_directories='{self.folder}'", *settings, sep="\n", file=file)

    def start(self) -> None:
        self.run(PROGRAMS / "pg_ctl", "start", "-D", "data", "-l", "log")

    def crash(self) -> None:
        """Ends all its processes at once and without a checkpoint, so that it must recover from its WAL."""
        self.run(PROGRAMS / "pg_ctl", "stop", "-D", "data", "-m", "immediate", may_fail=True)

    def pause(self) -> None:
        """Freezes all of its processes. The kernel still accepts connections for it."""
        first = int((self.folder / "data/postmaster.pid").read_text().split()[0])
        os.kill(first, signal.SIGSTOP)
        children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(first)], capture_output=True, check=False).stdout
        self.paused = [first, *map(int, children.split())]
        for process in self.paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGSTOP)

    def resume(self) -> None:
        while self.paused:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.paused.pop(), signal.SIGCONT)

    def close(self) -> None:
        self.resume()
        self.crash()
        shutil.rmtree(self.folder, ignore_errors=True)
