"""Each of a sink's waits ends, but none is cut short while Postgres is at work on it."""

import os
import signal
import time

from fixture import SinkFixture
from local_cluster import wait_for
from servers import PASSWORD, Postgres


class WaitTest(SinkFixture):
    def waiters(self) -> list[int]:
        return [pid for (pid,) in self.postgres.sql("SELECT pid FROM pg_locks WHERE NOT granted")]

    def freeze_in_statement(self) -> None:
        """Freezes the worker of a sink whose first row then waits in a trigger, with its locks, for longer than the test."""
        self.postgres.sql(f"""CREATE SEQUENCE {self.name}_calls; CREATE FUNCTION {self.name}_stall() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN IF nextval('{self.name}_calls') = 1 THEN PERFORM pg_sleep(600); END IF; RETURN NEW; END $$;
            CREATE TRIGGER stall BEFORE INSERT ON {self.name} FOR EACH ROW EXECUTE FUNCTION {self.name}_stall()""")
        self.send((None, {"n": 1}))
        wait_for("the trigger", lambda: self.postgres.sql(f"SELECT 1 FROM {self.name}_calls WHERE is_called"))
        pid = wait_for("a worker", lambda: self.cluster.worker_pid(self.name))
        self.addCleanup(os.kill, pid, signal.SIGCONT)
        os.kill(pid, signal.SIGSTOP)

    def test_a_successor_ends_a_frozen_task_for_which_an_alter_table_waits(self) -> None:
        self.prepare("queued", "n int")
        self.cluster.run(*self.command())
        self.freeze_in_statement()
        self.postgres.sql("SET lock_timeout = '40s'; ALTER TABLE queued ADD m int")
        self.expect([(1, None)])

    def test_a_successor_ends_a_frozen_task_that_acts_as_another_role(self) -> None:
        self.prepare("acted", "n int")
        self.postgres.administer(f"CREATE USER loader PASSWORD '{PASSWORD}' IN ROLE sink; ALTER ROLE loader SET role = sink")
        self.cluster.run(*self.command(url=self.postgres.url().replace("sink:", "loader:")))
        self.freeze_in_statement()
        self.expect([(1,)])

    def test_a_login_that_acts_as_another_role_needs_no_right_of_its_own_to_the_schema(self) -> None:
        self.prepare("walled", "n int")
        self.postgres.sql("CREATE SCHEMA shop; ALTER TABLE walled SET SCHEMA shop")
        self.postgres.administer(f"CREATE USER porter PASSWORD '{PASSWORD}' NOINHERIT IN ROLE sink; ALTER ROLE porter SET role = sink")
        self.cluster.run(*self.command(url=self.postgres.url().replace("sink:", "porter:"), table="shop.walled"))
        self.send((None, {"n": 1}))
        self.expect([(1,)], "shop.walled")

    def test_it_leaves_a_frozen_server_for_the_next_host(self) -> None:
        self.prepare("left_behind", "n int")
        second = Postgres()
        self.addCleanup(second.close)
        second.sql("CREATE TABLE left_behind (n int)")
        self.cluster.run(*self.command(url=second.url(host=f"localhost:{self.postgres.port},localhost")))
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        with self.postgres.frozen():
            wait_for("the row", lambda: second.sql("TABLE left_behind"))

    def test_a_batch_that_outlasts_the_statement_timeout_is_written_in_parts(self) -> None:
        self.prepare("slow", "n int, pause text DEFAULT pg_sleep(0.02)")
        self.send(*[(None, {"n": n}) for n in range(100)])
        self.cluster.run(*self.command(url=self.postgres.url("?options=-c%20statement_timeout%3D1s")))
        self.expect([(n, "") for n in range(100)])

    def test_it_waits_for_a_lock_however_long_that_takes(self) -> None:
        self.prepare("locked", "n int")
        self.cluster.run(*self.command())
        with self.postgres.connect() as other, other.transaction():
            other.execute("LOCK TABLE locked")
            self.send((None, {"n": 1}))
            waiters = wait_for("the sink to wait", self.waiters)
            time.sleep(12)
            self.assertEqual(self.waiters(), waiters)
        self.expect([(1,)])
