"""The table equals the stream, whatever happens to workers, to Postgres or to the cluster."""

import os
import re
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from charges import TABLE, assert_table_equals_stream, send_clicks
from local_cluster import ROOT, Cluster, wait_for
from servers import Postgres

SHAPE = ["--workers", "3", "--worker-threads", "1"]
RATE, SECONDS = 2_000, 25


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        # A crash then loses commits that Postgres has confirmed, as a failover to an asynchronous replica does.
        self.postgres = Postgres("synchronous_commit=off")
        self.addCleanup(self.postgres.close)
        self.cluster = Cluster("--shards", "2", *SHAPE)
        self.addCleanup(self.cluster.close)

    def create_sink(self, name: str, *options: str) -> None:
        self.cluster.run("sink", "create", "copy", "--stream", name, "--postgres", self.postgres.url(), "--table", name, *options)

    def count(self, table: str) -> int:
        return self.postgres.sql(f"SELECT count(*) FROM {table}")[0][0]

    def claim(self) -> int:
        return self.postgres.sql("SELECT claim FROM tagline_sink_progress WHERE partition = 0")[0][0]

    def replace_worker(self, how: signal.Signals) -> None:
        """Signals the worker of the sink's first task, and waits until a successor has fenced it in Postgres."""
        def holder() -> tuple[int, int] | None:
            # The controller may move the task back to a worker that has returned, even while `status` runs.
            claim, pid = self.claim(), self.cluster.worker_pid("copy")
            return (pid, claim) if pid and self.claim() == claim else None

        pid, claim = wait_for("a worker", holder)
        os.kill(pid, how)
        try:
            wait_for("a successor", lambda: self.claim() > claim)
        finally:
            if how == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)

    def start_numbers(self) -> None:
        self.postgres.sql("CREATE TABLE charges (n int, _partition int, _offset bigint)")
        self.cluster.run("stream", "create", "charges", "--partitions", "2")
        self.create_sink("charges")

    def write(self, partition: int, *numbers: int) -> None:
        self.cluster.run("stream", "write", "charges", "-p", str(partition), *(f'{{"n":{n}}}' for n in numbers))

    def expect(self, *numbers: int) -> None:
        wait_for(f"the rows {numbers}", lambda: self.postgres.sql("SELECT n FROM charges ORDER BY n") == [(n,) for n in numbers])

    def test_charges_under_load_with_workers_killed_and_paused_and_postgres_crashed(self) -> None:
        self.cluster.run("job", "start", "billing", "--partitions", "4", "--tasks", "8")
        self.postgres.sql(TABLE)
        self.create_sink("charges", "--tasks", "2")
        with ThreadPoolExecutor() as threads:
            load = threads.submit(send_clicks, self.cluster.address, 0, RATE, SECONDS, time.time())
            wait_for("the first rows", lambda: self.count("charges") > 2 * RATE)
            while True:
                for how in (signal.SIGSTOP, signal.SIGKILL):
                    self.replace_worker(how)
                    time.sleep(1)
                self.postgres.crash()
                self.postgres.start()
                time.sleep(2)
                if load.done():
                    break
            load.result()
        wait_for("all the rows", lambda: self.count("charges") >= RATE * SECONDS)
        wait_for("no lag", lambda: self.cluster.json("sink", "show", "copy")["lag"] == 0)
        assert_table_equals_stream(self.postgres, self.cluster, RATE * SECONDS)

    def test_charges_under_load_with_log_nodes_killed(self) -> None:
        self.cluster.run("job", "start", "billing", "--partitions", "4", "--tasks", "8")
        self.postgres.sql(TABLE)
        self.create_sink("charges")
        with ThreadPoolExecutor() as threads:
            load = threads.submit(send_clicks, self.cluster.address, 0, RATE, 10, time.time())
            wait_for("the first rows", lambda: self.count("charges") > RATE)
            for node in self.cluster.json("status")["nodes"][:3]:
                self.assertGreater(node["pid"], 0)
                os.kill(node["pid"], signal.SIGKILL)
                self.cluster.run("wait")
            load.result()
        wait_for("all the rows", lambda: self.count("charges") >= RATE * 10)
        assert_table_equals_stream(self.postgres, self.cluster, RATE * 10)

    def test_a_worker_that_is_paused_inside_a_transaction_blocks_nobody_and_commits_nothing(self) -> None:
        self.start_numbers()
        self.postgres.sql("""CREATE FUNCTION gate() RETURNS trigger AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NEW; END' LANGUAGE plpgsql;
                             CREATE TRIGGER gate BEFORE INSERT ON charges FOR EACH ROW EXECUTE FUNCTION gate()""")
        with self.postgres.connect() as gate:
            gate.execute("SELECT pg_advisory_lock(1)")
            self.write(0, 1)
            wait_for("the transaction", lambda: self.postgres.sql("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"))
            self.replace_worker(signal.SIGSTOP)
        self.write(0, 2)
        self.expect(1, 2)

    def test_an_outage_shows_as_lag_and_an_older_copy_of_the_database_is_filled_again(self) -> None:
        self.start_numbers()
        self.write(0, 1)
        self.expect(1)
        self.postgres.sql("SET synchronous_commit = on; CREATE TABLE flushed ()")
        self.postgres.copy_data("data", "older")
        self.write(1, 2)
        self.expect(1, 2)
        wait_for("no lag", lambda: self.cluster.json("sink", "show", "copy")["lag"] == 0)
        self.postgres.crash()
        self.write(0, 3, 4)
        wait_for("its lag", lambda: re.search("failed +[23] .*cannot connect", self.cluster.run("sink", "show", "copy"), re.DOTALL))
        self.postgres.copy_data("older", "data")
        self.expect(1, 2, 3, 4)

    def test_after_a_restore_it_names_the_rows_past_the_cut_and_waits(self) -> None:
        self.start_numbers()
        self.write(0, 1, 2)
        self.write(1, 3)
        backup = self.cluster.folder / "backup"
        self.cluster.run("backup", "--to", str(backup))
        self.write(0, 4, 5)
        self.expect(1, 2, 3, 4, 5)

        restored = Cluster(*SHAPE, backup=backup)
        self.addCleanup(restored.close)
        restored.run("stream", "write", "charges", "-p", "0", '{"n":7}')
        wait_for("the cut", lambda: re.search(r"past the cut.*: offsets 2 to 3 of partition 0\.", restored.run("sink", "show", "copy")))
        # The first cluster is not disturbed by the copy.
        self.write(1, 6)
        self.expect(1, 2, 3, 4, 5, 6)
        advice = wait_for("the cut", lambda: re.search("offsets 1 to 1 of partition 1.*(UPDATE .*;)", restored.run("sink", "show", "copy")))

        (steps,) = re.findall(r"```sql\n(BEGIN;.*?)```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)
        self.postgres.sql(re.sub(r"UPDATE \.\.\..*", advice[1], steps))
        self.expect(1, 2, 3, 7)
        self.write(0, 8)
        wait_for("the first cluster's sink to stop", lambda: "belongs to cluster" in self.cluster.run("sink", "show", "copy"))
        self.expect(1, 2, 3, 7)
