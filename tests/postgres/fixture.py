"""A Postgres and a cluster that the tests of one class share."""

import json
import unittest
from typing import Any

from confluent_kafka import Producer
from local_cluster import Cluster, wait_for
from servers import PASSWORD, Postgres


class SinkFixture(unittest.TestCase):
    postgres: Postgres
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.postgres = Postgres()
        cls.addClassCleanup(cls.postgres.close)
        cls.cluster = Cluster("--shards", "2", "--workers", "2", "--worker-threads", "1")
        cls.addClassCleanup(cls.cluster.close)

    def prepare(self, name: str, columns: str, *options: str) -> None:
        """The stream, the table and the sink all have this name."""
        self.name = name
        self.postgres.sql(f"CREATE TABLE {name} ({columns})")
        self.cluster.run("stream", "create", name, *options)

    def command(self, *options: str, url: str = "", table: str = "") -> list[str]:
        return ["sink", "create", self.name, "--stream", self.name, "--postgres", url or self.postgres.url(), "--table", table or self.name, *options]

    def send(self, *records: tuple[str | bytes | None, Any], headers: Any = None) -> None:
        """Sends them in one batch. A value that is neither a string nor bytes is sent as JSON."""
        producer = Producer({"bootstrap.servers": self.cluster.address, "enable.idempotence": True, "linger.ms": 1000, "compression.type": "lz4"})
        for key, value in records:
            producer.produce(self.name, value if value is None or isinstance(value, str | bytes) else json.dumps(value), key, headers=headers)
        self.assertEqual(producer.flush(60), 0)

    def show(self) -> Any:
        return self.cluster.json("sink", "show", self.name)

    def rejects(self) -> list[Any]:
        return [json.loads(record["value"]) for record in self.cluster.records(f"{self.name}-rejects")]

    def await_error(self, text: str) -> str:
        return wait_for(f"the error {text!r}", lambda: text in (error := self.show()["tasks"][0]["error"] or "") and error, 30)

    def is_empty(self, stream: str) -> bool:
        """A read fails if retention overtakes it."""
        read = self.cluster.attempt("stream", "read", stream)
        return read.returncode == 0 and not read.stdout

    def expect(self, rows: list[tuple[Any, ...]], table: str = "") -> None:
        query = f"SELECT * FROM {table or self.name} ORDER BY 1"
        try:
            wait_for("the rows", lambda: self.postgres.sql(query) == rows, 40)
        except AssertionError:
            self.assertEqual(self.postgres.sql(query), rows, self.cluster.run("sink", "show", self.name))

    def assert_refused(self, command: list[str], reason: str) -> None:
        done = self.cluster.attempt(*command)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(reason, done.stderr)
        self.assertNotIn(PASSWORD, done.stderr)
        self.assertNotIn(self.name, [sink["name"] for sink in self.cluster.json("sink", "list")])
