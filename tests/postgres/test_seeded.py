"""Under seeded changes of the table, bad records, freezes and failovers, sinks do what writing each row by itself does.

`SINK_SEEDS=7..9 .ci/suites/postgres test_seeded` runs other seeds. A seed fixes the records and the order of events, but not their timing.
"""

import json
import os
import random
import signal
import time
import unittest
from collections.abc import Callable
from typing import Any

import psycopg
from confluent_kafka import Producer
from local_cluster import Cluster, wait_for
from servers import Postgres

TABLES = {"appended": [], "upserted": ["--key", "id"]}
COLUMNS = "amount real, n smallint, note varchar(4) DEFAULT 'none', doc jsonb, number serial"
GUARD = """CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$
           BEGIN IF NEW.n = 13 THEN RAISE EXCEPTION 'unlucky' USING ERRCODE = 'BL013'; END IF; RETURN NEW; END $$"""
# Each changes which records fit or what they store, so it comes between two rounds.
CHANGES = [
    "ALTER TABLE {0} ALTER amount TYPE numeric(12, 2)",
    "ALTER TABLE {0} ALTER n TYPE bigint, ALTER id TYPE bigint",
    "ALTER TABLE {0} ADD extra int DEFAULT 7",
    "ALTER TABLE {0} DROP doc, ALTER note TYPE text",
    "ALTER TABLE {0} ADD CHECK (n >= 0) NOT VALID",
    "CREATE TRIGGER guard BEFORE INSERT ON {0} FOR EACH ROW EXECUTE FUNCTION guard()",
    "ALTER TABLE {0} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"
    + "CREATE POLICY p ON {0} USING (true) WITH CHECK (to_jsonb({0}) ->> 'n' IS DISTINCT FROM '5')",
]
FIELDS: dict[str, list[Any]] = {
    "amount": [0.5, 1234561.89, None] * 8 + ["much"],
    "n": [*range(-1, 20), 70_000],
    "note": ["a\tb", "\\N", "", None] * 6 + ["too long"],
    "doc": [{"a": [1]}, "123", 5],
    "extra": [1, 2] * 10 + [0.5],
}
RECORDS_OF_BURST = 100


class Scene:
    """One stream with a sink for each table, and a second Postgres that gets each record in a transaction of its own."""

    def __init__(self, seed: int, postgres: Postgres, model: Postgres, cluster: Cluster) -> None:
        self.random, self.postgres, self.model, self.cluster = random.Random(seed), postgres, model, cluster
        self.producer = Producer({"bootstrap.servers": cluster.address, "enable.idempotence": True, "batch.num.messages": 20})
        self.ends = [0, 0]
        self.refused: dict[str, list[tuple[int, int]]] = {table: [] for table in TABLES}
        cluster.run("stream", "create", "records", "--partitions", "2")
        for server in (postgres, model):
            server.sql(f"{GUARD}; CREATE TABLE appended (id int, {COLUMNS}); CREATE TABLE upserted (id int PRIMARY KEY, {COLUMNS})")
        for table, options in TABLES.items():
            cluster.run("sink", "create", table, "--stream", "records", "--postgres", postgres.url(), "--table", table,
                        "--rejects", f"{table}-rejects", "--rewind", "0s", "--tasks", str(self.random.randint(1, 2)), *options)

    def send(self) -> None:
        with self.model.connect() as model:
            for _ in range(RECORDS_OF_BURST):
                key = self.random.choice([*range(40), 3_000_000_000])
                value = {"id": key} | {name: self.random.choice(values) for name, values in FIELDS.items() if self.random.random() < 0.8}
                text = self.random.choices([json.dumps(value), None, "not json"], [30, 2, 1])[0]
                self.producer.produce("records", text, str(key), partition=key % 2)
                for table in TABLES:
                    if not write_singly(model, table, key, text):
                        self.refused[table].append((key % 2, self.ends[key % 2]))
                self.ends[key % 2] += 1
        assert self.producer.flush(60) == 0

    def catch_up(self) -> None:
        wait_for("the sinks", lambda: self.postgres.sql("SELECT sum(next_offset) FROM tagline_sink_progress") == [(2 * sum(self.ends),)])

    def worker(self) -> int:
        sink = self.random.choice(list(TABLES))
        return wait_for("a worker", lambda: (pid := self.cluster.worker_pid(sink)) and os.path.exists(f"/proc/{pid}") and pid)

    def freeze_worker(self) -> None:
        pid = self.worker()
        self.send()
        os.kill(pid, signal.SIGSTOP)
        try:
            self.rewrite_tables()
            self.catch_up()
        finally:
            os.kill(pid, signal.SIGCONT)

    def kill_worker(self) -> None:
        pid = self.worker()
        self.send()
        os.kill(pid, signal.SIGKILL)

    def freeze_postgres(self) -> None:
        self.send()
        with self.postgres.frozen():
            self.send()
            time.sleep(1)

    def fail_over_to_an_older_copy(self) -> None:
        self.send()
        self.postgres.copy_data("data", "older")
        self.send()
        self.catch_up()
        time.sleep(3)
        self.postgres.copy_data("older", "data")

    def end_connections(self) -> None:
        self.send()
        self.postgres.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'tagline%'")

    def spend_sequences(self) -> None:
        last = {table: self.postgres.sql(f"SELECT nextval('{table}_number_seq'), setval('{table}_number_seq', 2147483647)")[0][0] for table in TABLES}
        self.send()
        time.sleep(1)
        for table in TABLES:
            self.postgres.sql(f"SELECT setval('{table}_number_seq', {last[table]})")

    def rewrite_tables(self) -> None:
        self.send()
        for table in TABLES:
            self.postgres.sql(f"SET lock_timeout = '60s'; ALTER TABLE {table} ADD idle real DEFAULT random(); ALTER TABLE {table} DROP idle")

    def faults(self) -> list[Callable[[], None]]:
        return [self.freeze_worker, self.kill_worker, self.freeze_postgres, self.fail_over_to_an_older_copy, self.end_connections,
                self.spend_sequences, self.rewrite_tables]


def write_singly(connection: Any, table: str, key: int, text: str | None) -> bool:
    """Says whether the record fits. Postgres reads the JSON itself here, so no rule is shared with the sink."""
    if text == "not json" or text is None and table == "appended":
        return False
    try:
        if text is None:
            connection.execute(f"DELETE FROM {table} WHERE id = '{key}'")
            return True
        listed = connection.execute(f"SELECT attname, atthasdef FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attnum > 0 AND NOT attisdropped")
        names = [name for name, has_default in listed if name in json.loads(text) or not has_default]
        update = "ON CONFLICT (id) DO UPDATE SET " + ", ".join(f"{it} = excluded.{it}" for it in names) if TABLES[table] else ""
        columns = ", ".join(names)
        connection.execute(f"INSERT INTO {table} ({columns}) SELECT {columns} FROM json_populate_record(NULL::{table}, %s) {update}", [text])
    except psycopg.DatabaseError:
        return False
    return True


class SeededTest(unittest.TestCase):
    def play(self, seed: int) -> None:
        postgres = Postgres()
        self.addCleanup(postgres.close)
        model = Postgres("fsync=off")
        self.addCleanup(model.close)
        cluster = Cluster("--shards", "2", "--workers", "3", "--worker-threads", "1")
        self.addCleanup(cluster.close)
        scene = Scene(seed, postgres, model, cluster)
        rounds = len(CHANGES)
        for change, fault in zip(scene.random.sample(CHANGES, rounds), scene.random.sample(scene.faults(), rounds), strict=True):
            fault()
            scene.send()
            scene.catch_up()
            for server in (postgres, model):
                server.sql("; ".join(change.format(table) for table in TABLES))
            scene.send()
            scene.catch_up()
            for table, order in (("appended", "mod(id, 2), number"), ("upserted", "id")):
                where = f"seed {seed}, {table}, after {fault.__name__} and {change}"
                rows = f"SELECT (to_jsonb(t) - 'number')::text FROM {table} t ORDER BY {order}"
                self.assertEqual(postgres.sql(rows), model.sql(rows), where)
                rejects = [json.loads(it["value"]) for it in cluster.records(f"{table}-rejects")]
                self.assertEqual(sorted((it["partition"], it["offset"]) for it in rejects), sorted(scene.refused[table]), where)
                self.assertTrue(0 < len(rejects) < sum(scene.ends) / 2, where)

    def test_sinks_equal_writing_each_row_by_itself(self) -> None:
        for seed in range(*map(int, os.environ.get("SINK_SEEDS", "0..1").split(".."))):
            self.play(seed)
            self.doCleanups()
