"""A sink goes by the table as it is in each transaction."""

import time
from decimal import Decimal

from fixture import SinkFixture
from local_cluster import wait_for
from servers import PASSWORD


class ChangeTest(SinkFixture):
    def test_an_upsert_goes_by_a_columns_new_type(self) -> None:
        self.prepare("widened", "id int PRIMARY KEY, amount real")
        self.cluster.run(*self.command("--key", "id"))
        self.send(("1", {"amount": 1}), ("2", None))
        self.expect([(1, 1)])
        self.postgres.sql("ALTER TABLE widened ALTER amount TYPE numeric, ALTER id TYPE bigint")
        self.send(("1", {"amount": 1234561.89}), ("3000000000", None), ("3000000001", {"amount": 2}))
        self.expect([(1, Decimal("1234561.89")), (3000000001, 2)])

    def test_a_record_that_comes_while_its_partition_is_attached_is_not_rejected(self) -> None:
        self.name = "parted"
        self.postgres.sql("""CREATE TABLE parted (n int) PARTITION BY LIST (n); CREATE TABLE rest PARTITION OF parted DEFAULT;
                             CREATE TABLE ones (n int)""")
        self.cluster.run("stream", "create", "parted")
        self.cluster.run(*self.command("--rejects", "parted-rejects"))
        with self.postgres.connect() as other, other.transaction():
            other.execute("ALTER TABLE parted ATTACH PARTITION ones FOR VALUES IN (1)")
            self.send((None, {"n": 1}))
            wait_for("the row to wait", lambda: self.postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        self.expect([(1,)], "ones")

    def test_it_stops_while_its_table_is_unlogged(self) -> None:
        self.prepare("unlogged_later", "n int")
        self.cluster.run(*self.command())
        self.postgres.sql("ALTER TABLE unlogged_later SET UNLOGGED")
        self.send((None, {"n": 1}))
        self.await_error("not a logged table")
        self.postgres.sql("ALTER TABLE unlogged_later SET LOGGED")
        self.expect([(1,)])

    def test_its_offsets_follow_the_table_to_another_schema(self) -> None:
        self.prepare("nomad", "n int")
        self.cluster.run(*self.command())
        self.postgres.sql("CREATE SCHEMA elsewhere")
        for count, schema in enumerate(["elsewhere", "public", "elsewhere"], 1):
            self.send((None, {"n": count}))
            table = "nomad" if schema == "elsewhere" else "elsewhere.nomad"
            self.expect([(1,), (2,), (3,)][:count], table)
            self.cluster.run("sink", "remove", "nomad")
            self.postgres.sql(f"ALTER TABLE {table} SET SCHEMA {schema}")
            self.cluster.run(*self.command(table=f"{schema}.nomad"))

    def test_a_moved_table_is_not_filled_again_by_a_user_who_may_not_read_its_offsets(self) -> None:
        self.postgres.administer(f"CREATE USER tenant PASSWORD '{PASSWORD}' NOINHERIT IN ROLE sink")
        url = self.postgres.url().replace("//sink:", "//tenant:")
        self.prepare("exile", "n int")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        self.cluster.run("sink", "remove", "exile")
        self.postgres.sql("CREATE TABLE blank (n int); CREATE SCHEMA abroad; CREATE TABLE abroad.native (n smallint)")
        self.cluster.run(*self.command(table="abroad.native"))
        self.postgres.sql("CREATE TABLE abroad.born (n smallint)")
        self.postgres.sql("""ALTER TABLE exile SET SCHEMA abroad; ALTER TABLE blank SET SCHEMA abroad;
                             ALTER TABLE abroad.born ALTER n TYPE int; ALTER TABLE abroad.born RENAME TO altered;
                             GRANT USAGE ON SCHEMA abroad TO tenant; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA abroad TO tenant""")
        self.send((None, {"n": 2}))
        for table, has_rows in (("abroad.altered", False), ("abroad.exile", True), ("abroad.blank", False)):
            self.cluster.run("sink", "remove", "exile")
            command = self.command(url=url, table=table)
            if has_rows:
                self.assertIn("may not read them", self.cluster.attempt(*command).stderr)
                self.fetch_offsets(command, "tenant", "public")
            self.cluster.run(*command)
            self.expect([(1,), (2,)], table)

    def fetch_offsets(self, command: list[str], user: str, schema: str) -> None:
        self.postgres.administer(f"GRANT USAGE ON SCHEMA {schema} TO {user}; GRANT SELECT ON {schema}.tagline_sink_progress TO {user}", "ads")
        self.postgres.administer(self.cluster.attempt(*command).stderr.rpartition("Run: ")[2], "ads")
        self.postgres.administer(f"REVOKE SELECT ON {schema}.tagline_sink_progress FROM {user}", "ads")

    def check_move_and_reload(self, name: str, new_name: str) -> None:
        self.name = name
        self.postgres.administer(f"CREATE USER {name} PASSWORD '{PASSWORD}' NOINHERIT IN ROLE sink")
        self.postgres.sql(f"CREATE SCHEMA {name}_from; CREATE SCHEMA {name}_to; CREATE TABLE {name}_from.{name} (n int)")
        self.addCleanup(self.postgres.sql, f"DROP SCHEMA {name}_from, {name}_to CASCADE")
        self.addCleanup(self.cluster.attempt, "sink", "remove", name)
        self.cluster.run("stream", "create", name)
        self.cluster.run(*self.command(table=f"{name}_from.{name}"))
        self.send((None, {"n": 1}))
        self.expect([(1,)], f"{name}_from.{name}")
        self.cluster.run("sink", "remove", name)
        table = f"{name}_to.{new_name}"
        renaming = f"ALTER TABLE {name}_to.{name} RENAME TO {new_name};" if new_name != name else ""
        self.postgres.sql(f"""ALTER TABLE {name}_from.{name} SET SCHEMA {name}_to; {renaming}
                              GRANT ALL ON SCHEMA {name}_to TO {name}; GRANT ALL ON {table} TO {name}""")
        self.postgres.reload_from_dump(f"{name}_from", f"{name}_to")
        command = self.command(url=self.postgres.url().replace("//sink:", f"//{name}:"), table=table)
        done = self.cluster.attempt(*command)
        if done.returncode == 0:
            self.expect([(1,), (1,)], table)
            self.fail("the table was filled twice")
        self.assertIn("may not read them", done.stderr)
        self.fetch_offsets(command, name, f"{name}_from")
        self.cluster.run(*command)
        self.send((None, {"n": 2}))
        self.expect([(1,), (2,)], table)

    def test_nor_is_it_filled_again_if_it_was_loaded_from_a_dump_after_the_move(self) -> None:
        self.check_move_and_reload("reloaded", "reloaded")

    def test_nor_if_it_was_also_renamed_before_the_dump(self) -> None:
        self.check_move_and_reload("disguised", "renamed")

    def test_a_tenant_may_say_by_itself_that_its_tables_rows_are_not_the_streams(self) -> None:
        self.postgres.administer(f"CREATE USER lodger PASSWORD '{PASSWORD}' NOINHERIT IN ROLE sink")
        self.prepare("landlord", "n int")
        self.cluster.run(*self.command())
        self.postgres.administer("CREATE SCHEMA lodger AUTHORIZATION lodger; CREATE TABLE lodger.own AS SELECT 0 n; ALTER TABLE lodger.own OWNER TO lodger", "ads")
        self.addCleanup(self.postgres.administer, "DROP SCHEMA lodger CASCADE", "ads")
        self.cluster.run("sink", "remove", "landlord")
        self.addCleanup(self.cluster.attempt, "sink", "remove", "landlord")
        command = self.command(url=self.postgres.url().replace("//sink:", "//lodger:"), table="lodger.own")
        note = self.cluster.attempt(*command).stderr.rpartition("run: ")[2]
        self.postgres.administer(f"SET ROLE lodger; {note}; GRANT USAGE ON SCHEMA lodger TO sink; GRANT SELECT ON own TO sink", "ads")
        self.cluster.run(*command)
        self.send((None, {"n": 1}))
        self.expect([(0,), (1,)], "lodger.own")

    def test_a_copy_that_replaces_the_table_gets_its_list_of_rejects_too(self) -> None:
        self.prepare("rebuilt", "n int")
        self.cluster.run(*self.command("--rejects", "rebuilt-rejects"))
        self.send((None, "bad"), (None, {"n": 1}))
        self.expect([(1,)])
        self.postgres.sql("CREATE TABLE twin AS TABLE rebuilt; DROP TABLE rebuilt; ALTER TABLE twin RENAME TO rebuilt")
        self.send((None, {"n": 2}))
        self.postgres.sql(self.await_error("old one's rows").rpartition("run: ")[2])
        self.expect([(1,), (2,)])
        self.expect([(-3,), (-2,), (-1,), (-1,), (0,)], "(SELECT record_offset FROM tagline_sink_rejected WHERE target = 'rebuilt'::regclass) t")

    def test_it_stops_if_its_schema_is_swapped_for_one_with_a_copy_of_the_table(self) -> None:
        self.prepare("swapped", "n int")
        self.postgres.sql("CREATE SCHEMA live; ALTER TABLE swapped SET SCHEMA live")
        self.addCleanup(self.postgres.sql, "DROP SCHEMA IF EXISTS live, former CASCADE")
        self.addCleanup(self.cluster.attempt, "sink", "remove", "swapped")
        self.cluster.run(*self.command(table="live.swapped"))
        self.send((None, {"n": 1}))
        self.expect([(1,)], "live.swapped")
        self.postgres.sql("ALTER SCHEMA live RENAME TO former; CREATE SCHEMA live; CREATE TABLE live.swapped AS TABLE former.swapped")
        self.send((None, {"n": 2}))
        self.postgres.sql(self.await_error("old one's rows").rpartition("run: ")[2])
        self.expect([(1,), (2,)], "live.swapped")

    def test_it_stops_if_the_table_has_kept_its_rows_and_lost_all_its_offsets(self) -> None:
        self.prepare("orphan", "n int")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        # The changelog must have the cursor.
        time.sleep(2)
        self.postgres.sql("; ".join(f"DELETE FROM tagline_sink_{it} WHERE target = 'orphan'::regclass" for it in ("progress", "rejected")))
        self.await_error("offsets are gone")
        self.postgres.sql("TRUNCATE orphan")
        self.expect([(1,)])

    def test_a_sink_that_is_created_anew_is_refused_a_table_that_has_kept_its_rows_and_lost_all_its_offsets(self) -> None:
        self.prepare("waif", "n int")
        self.postgres.sql("INSERT INTO waif VALUES (0)")
        # A sink that was never created has filled nothing.
        self.assert_refused(self.command("--key", "none"), "has no column")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.expect([(0,), (1,)])
        self.cluster.run("sink", "remove", "waif")
        self.cluster.run(*self.command())
        self.cluster.run("job", "remove", "waif", "--yes")
        self.postgres.sql("; ".join(f"DELETE FROM tagline_sink_{it} WHERE target = 'waif'::regclass" for it in ("progress", "rejected")))
        self.assert_refused(self.command(), "offsets are gone")
        self.expect([(0,), (1,)])
        self.postgres.sql("TRUNCATE waif")
        self.cluster.run(*self.command())
        self.expect([(1,)])

    def test_no_statement_outlives_its_transaction_since_a_pooler_may_change_the_session(self) -> None:
        self.postgres.sql("""CREATE FUNCTION older() RETURNS bigint LANGUAGE sql
                             AS 'SELECT count(*) FROM pg_prepared_statements WHERE prepare_time < now()'""")
        for name, options in (("pooled", []), ("pooled_keyed", ["--key", "n"])):
            self.prepare(name, "n int PRIMARY KEY, statements bigint DEFAULT older()")
            self.cluster.run(*self.command(*options))
            for count in (1, 2):
                self.send((None, {"n": count}))
                self.expect([(1, 0), (2, 0)][:count])
