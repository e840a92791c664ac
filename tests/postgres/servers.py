"""A Postgres server of its own, for the sink's tests and its benchmark."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from launcher import free_ports
from postgres_launcher import PROGRAMS, PostgresServer

PASSWORD = "hush-7Qx"


class Postgres(PostgresServer):
    """A server on loopback. Its user `sink` needs a password and TLS, and is no superuser."""

    def __init__(self, settings: str = "") -> None:
        super().__init__(free_ports(1))
        self.make_files()
        certify = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        for name in ("ca", "other-ca"):
            self.run(*certify, "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem")
        self.run(*certify, "-subj", "/CN=localhost", "-keyout", "data/server.key", "-out", "data/server.crt", "-CA", "ca.pem",
                 "-CAkey", "ca.key", "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE")
        (self.folder / "data/pg_hba.conf").write_text("local all admin trust\nhostssl all +sink 127.0.0.1/32 scram-sha-256\n")
        self.configure("ssl=on", settings)
        self.start()
        self.administer(f"CREATE USER sink PASSWORD '{PASSWORD}'")
        self.administer("CREATE DATABASE ads OWNER sink")

    def administer(self, statement: str, database: str = "postgres") -> None:
        with psycopg.connect(host=str(self.folder), port=self.port, user="admin", dbname=database, autocommit=True) as admin:
            admin.execute(statement.encode())

    def url(self, query: str = "", host: str = "localhost", password: str = PASSWORD) -> str:
        return f"postgres://sink:{password}@{host}:{self.port}/ads{query}"

    def connect(self) -> Any:
        return psycopg.connect(self.url(), autocommit=True)

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        with self.connect() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        """None of its processes runs, but the kernel still accepts connections for it."""
        self.pause()
        try:
            yield
        finally:
            self.resume()

    def copy_data(self, source: str | Path, target: str) -> None:
        self.crash()
        self.run("rm", "-rf", target)
        self.run("cp", "-a", source, target)
        self.start()

    def reload_from_dump(self, *schemas: str) -> None:
        """Drops these schemas, and makes them again from a dump."""
        login = ["-h", str(self.folder), "-p", str(self.port), "-U", "admin", "-d", "ads"]
        self.run(PROGRAMS / "pg_dump", *login, "-Fc", "-f", "dump", *(f"--schema={name}" for name in schemas))
        self.run(PROGRAMS / "pg_restore", *login, "--clean", "--single-transaction", "dump")
