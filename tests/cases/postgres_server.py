"""What the cases about sinks share: a Postgres server of their own, and a cluster that copies streams into it."""
import json
import signal
import subprocess
import sys
import time
from typing import Any

from harness import Producer, Site, eventually, no_scene
from postgres_launcher import ACCOUNT, PROGRAMS, PostgresServer

__all__ = ["ACCOUNT", "IS_CONTROL", "PROGRAMS", "Postgres", "SinkSite"]

PROGRAMS.exists() or no_scene("Postgres is not installed")
IS_CONTROL = sys.argv[1:] == ["control"]


class Postgres(PostgresServer):
    """A server on loopback with the database `ads`. Its owner `sink` is no superuser. With `follows`, it is that server's replica."""

    def __init__(self, port: int, settings: Any = "", follows: Any = None) -> None:
        super().__init__(port)
        if follows:
            self.run(PROGRAMS / "pg_basebackup", "-h", "127.0.0.1", "-p", follows.port, "-U", "admin", "-D", "data", "-R", "-c", "fast", "-N")
        else:
            self.make_files()
        self.configure("timezone='UTC'", settings)
        self.start()
        if not follows:
            self.sql("CREATE USER sink", "admin", "postgres")
            self.sql("CREATE DATABASE ads OWNER sink", "admin", "postgres")

    def fail(self, why: str) -> None:
        no_scene(why)

    def promote(self) -> None:
        self.run(PROGRAMS / "pg_ctl", "promote", "-D", "data")

    def url(self, user: str = "sink") -> Any:
        return f"postgres://{user}@127.0.0.1:{self.port}/ads"

    def psql(self, user: str = "sink", database: str = "ads") -> Any:
        return [str(PROGRAMS / "psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", str(self.port), "-U", user, database]

    def sql(self, statements: str, user: str = "sink", database: str = "ads") -> Any:
        """The lines of the answer, with `|` between columns."""
        done = subprocess.run(self.psql(user, database), input=statements, capture_output=True, text=True, timeout=60, check=False)
        if done.returncode:
            no_scene(f"{statements[:200]}: {done.stderr.strip()}")
        return done.stdout.splitlines()

    def count(self, table: str) -> Any:
        return int(self.sql(f"SELECT count(*) FROM {table}")[0])

    def reaches(self, table: str, count: int, seconds: float = 20) -> Any:
        """How many rows the table has, once there are `count` or the time is up."""
        return eventually(lambda: self.count(table), seconds, lambda n: n >= count)

    def must_reach(self, table: str, count: int) -> None:
        if (rows := self.reaches(table, count, 30)) != count:
            no_scene(f"{table} has {rows} rows for {count} records")


class SinkSite(Site):
    def postgres(self, number: int = 0, **options: Any) -> Any:
        return Postgres(self.port + 10 + number, **options)

    def put(self, stream: str, records: Any, partition: Any = None) -> None:
        """Sends each (key, value). A value is bytes, None for a tombstone, or something to be written as JSON."""
        errors = []
        producer = Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "linger.ms": 20,
                             "queue.buffering.max.messages": 0, "log_level": 0})
        for key, value in records:
            value = value if value is None or isinstance(value, bytes) else json.dumps(value)
            producer.produce(stream, value, key, on_delivery=lambda error, _: errors.append(error) if error else None,
                             **({} if partition is None else {"partition": partition}))
        if producer.flush(30) or errors:
            no_scene(f"{stream} did not take its records: {errors[:1]}")

    def sink(self, name: Any) -> Any:
        return json.loads(self.must("sink", "show", name, "--json"))

    def sink_says(self, name: Any) -> Any:
        """The sink's state and lag, and its tasks' errors."""
        shown = self.sink(name)
        return "; ".join([f"{shown['state']}, lag {shown['lag']}", *sorted({it["error"] for it in shown["tasks"] if it["error"]})])

    def freeze_in_copy(self, worker: Any, postgres: Any, stream: str) -> Any:
        """Sends records until the worker can be frozen in the middle of a COPY. Gives how many were sent."""
        producer = Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "log_level": 0})
        in_copy = "pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY%' AND wait_event = 'ClientRead'"
        for sent in range(500, 100_000, 500):
            # Each change in which of the columns with defaults are given begins another COPY.
            for number in range(sent - 500, sent):
                producer.produce(stream, json.dumps({"id": number} | ({"note": "odd"} if number % 2 else {})))
            producer.flush(30) and no_scene(f"{stream} did not take its records")
            time.sleep(0.02)
            self.processes[worker].send_signal(signal.SIGSTOP)
            if postgres.count(in_copy):
                return sent
            self.processes[worker].send_signal(signal.SIGCONT)
        no_scene("the worker was never caught in a COPY")
