"""A sink relies on nothing that a pooler may take away, or may keep for too long."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Callable

from confluent_kafka import Producer
from fixture import SinkFixture
from local_cluster import wait_for


class PoolingTest(SinkFixture):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        with (cls.postgres.folder / "data/pg_hba.conf").open("a") as file:
            file.write("hostnossl all sink 127.0.0.1/32 scram-sha-256\n")
        cls.postgres.crash()
        cls.postgres.start()

    def relay(self, amend: Callable[[bytes], bytes]) -> str:
        """The URL of a relay to Postgres, which passes what the sink sends through `amend`."""
        port = self.postgres.port

        class Relay(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as postgres:
                    while data := (ready := select.select([self.request, postgres], [], [])[0][0]).recv(1 << 20):
                        if ready is postgres:
                            self.request.sendall(data)
                        else:
                            postgres.sendall(amend(data))

        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return self.postgres.url("?sslmode=disable", "127.0.0.1").replace(f":{port}/", f":{server.server_address[1]}/")

    def test_no_offset_moves_if_the_transaction_fails_to_begin(self) -> None:
        faults: list[bytes] = []
        begin = b"BEGIN ISOLATION"
        self.prepare("unbegun", "n int", "--partitions", "1")
        self.cluster.run(*self.command(url=self.relay(lambda data: data.replace(begin, faults.pop()) if faults and begin in data else data)))
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        faults.append(b"NOT A STATEMENT")
        for n in (2, 3):
            self.send((None, {"n": n}))
        self.expect([(1,), (2,), (3,)])
        self.assertEqual(faults, [])

    def test_the_databases_own_types_leave_no_statement_in_the_session(self) -> None:
        self.postgres.sql("""CREATE TYPE mood AS ENUM ('good'); CREATE DOMAIN code AS varchar(2);
                             CREATE FUNCTION older() RETURNS bigint LANGUAGE sql
                             AS 'SELECT count(*) FROM pg_prepared_statements WHERE prepare_time < now()'""")
        for name, options in (("typed", []), ("typed_keyed", ["--key", "id"])):
            self.prepare(name, "id code PRIMARY KEY, mood mood, statements bigint DEFAULT older()", "--partitions", "1")
            self.cluster.run(*self.command("--rejects", f"{name}-rejects", *options))
            self.send((None, {"id": "long"}), (None, {"id": "x", "mood": "bad"}), (None, {"id": "a", "mood": "good"}))
            self.expect([("a", "good", 0)])
            self.send((None, {"id": "b"}))
            self.expect([("a", "good", 0), ("b", None, 0)])
        self.send(("a", None))
        self.expect([("b", None, 0)])

    def test_a_statement_has_another_text_once_a_column_has_another_type(self) -> None:
        texts: set[bytes] = set()

        def note(data: bytes) -> bytes:
            texts.update(part for part in data.split(b"\0") if b"VALUES ($1" in part)
            return data

        self.prepare("retyped", "id int PRIMARY KEY")
        self.cluster.run(*self.command("--key", "id", url=self.relay(note)))
        for count in (1, 2):
            self.send((None, {"id": count}))
            self.expect([(1,), (2,)][:count])
            self.assertEqual(len(texts), count, "a pooler would use the statement that has the old types")
            self.postgres.sql("ALTER TABLE retyped ALTER id TYPE bigint")

    def test_a_busy_sink_notices_that_a_quiet_partitions_commits_are_lost_although_its_connection_lives(self) -> None:
        self.prepare("undone", "n int", "--partitions", "2")
        self.cluster.run(*self.command())
        producer = Producer({"bootstrap.servers": self.cluster.address, "enable.idempotence": True})
        producer.produce("undone", '{"n": 0}', partition=0)
        self.expect([(0,)])

        def is_back() -> bool:
            producer.produce("undone", '{"n": 1}', partition=1)
            self.assertEqual(producer.flush(60), 0)
            return bool(self.postgres.sql("SELECT n FROM undone WHERE n = 0"))

        self.assertTrue(is_back())
        self.postgres.sql("""DELETE FROM undone WHERE n = 0;
                             UPDATE tagline_sink_progress SET next_offset = 0, stamp = 0 WHERE target = 'undone'::regclass AND partition = 0""")
        wait_for("the lost row", is_back, 40)

    def test_a_successor_spares_another_program_that_has_inherited_its_predecessors_name(self) -> None:
        self.prepare("inherited", "n int")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        [(fence,)] = self.postgres.sql("SELECT DISTINCT fence FROM tagline_sink_progress WHERE target = 'inherited'::regclass")
        with self.postgres.connect() as other, other.transaction():
            other.execute(f"SET application_name = 'tagline sink {fence}'; TABLE inherited")
            self.cluster.run("sink", "remove", "inherited")
            self.cluster.run(*self.command())
            self.send((None, {"n": 2}))
            self.expect([(1,), (2,)])
            self.assertEqual(other.execute("SELECT count(*) FROM inherited").fetchall(), [(2,)])
