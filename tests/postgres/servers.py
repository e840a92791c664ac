"""A Postgres server of its own, for the sink's tests and its benchmark."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from local_cluster import free_ports

PASSWORD = "hush-7Qx"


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
        (self.folder / "data/pg_hba.conf").write_text("local all admin trust\nhostssl all +sink 127.0.0.1/32 scram-sha-256\n")
        with (self.folder / "data/postgresql.conf").open("a") as file:
            file.write(f"port={self.port}\nlisten_addresses='127.0.0.1'\nunix_socket_directories='{self.folder}'\nssl=on\n{settings}\n")
        self.start()
        self.administer(f"CREATE USER sink PASSWORD '{PASSWORD}'")
        self.administer("CREATE DATABASE ads OWNER sink")

    def administer(self, statement: str, database: str = "postgres") -> None:
        with psycopg.connect(host=str(self.folder), port=self.port, user="admin", dbname=database, autocommit=True) as admin:
            admin.execute(statement.encode())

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

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """None of its processes runs, but the kernel still accepts connections for it."""
        first = int((self.folder / "data/postmaster.pid").read_text().split()[0])
        os.kill(first, signal.SIGSTOP)
        children = [int(pid) for pid in subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(first)]).split()]
        try:
            for pid in children:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in [*children, first]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)

    def copy_data(self, source: str | Path, target: str) -> None:
        self.crash()
        self._run("rm", "-rf", target)
        self._run("cp", "-a", source, target)
        self.start()

    def reload_from_dump(self, *schemas: str) -> None:
        """Drops these schemas, and makes them again from a dump."""
        login = ["-h", str(self.folder), "-p", str(self.port), "-U", "admin", "-d", "ads"]
        self._run(self.programs / "pg_dump", *login, "-Fc", "-f", "dump", *(f"--schema={name}" for name in schemas))
        self._run(self.programs / "pg_restore", *login, "--clean", "--single-transaction", "dump")

    def close(self) -> None:
        self.crash()
        shutil.rmtree(self.folder)
