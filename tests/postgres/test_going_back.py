"""A table that goes back further than `--rewind`, or a stream that does, hides no difference between the two."""

import time
from functools import partial

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic, TopicPartition
from fixture import SinkFixture
from local_cluster import Cluster, wait_for


class GoingBackTest(SinkFixture):
    def prepare_compacted(self, name: str, columns: str) -> None:
        self.name = name
        self.postgres.sql(f"CREATE TABLE {name} ({columns})")
        settings = {"cleanup.policy": "compact", "max.compaction.lag.ms": "1000", "delete.retention.ms": "1"}
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        admin.create_topics([NewTopic(name, 1, config=settings)])[name].result(30)

    def await_removal(self, key: str) -> None:
        def is_gone() -> bool:
            self.send(("9", {"n": 9}))
            return key not in [it["key"] for it in self.cluster.records(self.name)]

        wait_for("compaction", is_gone)

    def test_it_stops_if_tombstones_are_gone_that_the_table_needs(self) -> None:
        self.prepare_compacted("users", "n int PRIMARY KEY")
        self.cluster.run(*self.command("--key", "n", "--rewind", "0s"))
        self.send(("1", {"n": 1}), ("2", {"n": 2}), ("3", {"n": 3}))
        self.expect([(1,), (2,), (3,)])
        self.postgres.copy_data("data", "older")
        self.send(("1", None))
        self.await_removal("1")
        self.postgres.copy_data("older", "data")
        statement = self.await_error("lacks deletions").partition("run: ")[2]
        self.postgres.sql(f"DELETE FROM users WHERE n = 1; {statement}")
        self.expect([(2,), (3,), (9,)])
        # A table that began later needs none of them, even if its sink stops short of their offsets.
        self.postgres.sql("TRUNCATE users; ALTER TABLE users ADD CONSTRAINT small CHECK (n < 3); DELETE FROM tagline_sink_progress WHERE target = 'users'::regclass")
        self.await_error("does not fit")
        self.postgres.sql("ALTER TABLE users DROP CONSTRAINT small")
        self.expect([(2,), (3,), (9,)])

    def test_one_that_appends_stops_if_compaction_has_removed_records_that_the_table_needs(self) -> None:
        self.prepare_compacted("versions", "n int")
        self.cluster.run(*self.command())
        self.send(("1", {"n": 1}))
        self.expect([(1,)])
        self.cluster.run("sink", "remove", "versions")
        own = "SELECT 1 FROM pg_stat_activity, tagline_sink_progress WHERE target = 'versions'::regclass AND application_name = 'tagline sink ' || fence"
        wait_for("its connection to end", lambda: not self.postgres.sql(own))
        self.send(("1", {"n": 2}), ("1", {"n": 3}))
        wait_for("compaction", lambda: len(self.cluster.records("versions")) == 1)
        self.cluster.run(*self.command())
        self.postgres.sql(self.await_error("compaction has removed").partition("run: ")[2])
        self.expect([(1,), (3,)])

    def test_an_operator_accepts_only_the_deletions_that_were_missed_so_far(self) -> None:
        self.prepare_compacted("members", "n int PRIMARY KEY")
        self.cluster.run(*self.command("--key", "n"))
        self.send(("1", {"n": 1}), ("2", {"n": 2}))
        self.expect([(1,), (2,)])
        # No further record is copied, as in a partition that is quiet.
        self.postgres.sql("ALTER TABLE members ADD CHECK (n < 9)")
        self.send(("10", {"n": 10}))
        for key in ("1", "2"):
            self.await_error("does not fit")
            self.cluster.run("sink", "remove", "members")
            self.send((key, None))
            self.await_removal(key)
            self.cluster.run(*self.command("--key", "n"))
            self.postgres.sql(self.await_error("lacks deletions").partition("run: ")[2])

    def test_it_holds_the_records_that_are_left_while_it_waits(self) -> None:
        self.prepare("expiring", "n int")
        self.cluster.run(*self.command("--rewind", "0s"))
        self.postgres.copy_data("data", "older")
        for n in (1, 2, 3):
            self.send((None, {"n": n}))
        self.expect([(1,), (2,), (3,)])
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        time.sleep(5)
        wait_for("the first record to go", lambda: not any(it.exception(30) for it in admin.delete_records([TopicPartition("expiring", 0, 1)]).values()))
        self.postgres.copy_data("older", "data")
        statement = self.await_error("offsets 0 to 0").partition("run: ")[2]
        self.cluster.run("stream", "alter", "expiring", "--retention", "1s")
        # By the time that a later record has expired elsewhere, these would have too.
        self.cluster.run("stream", "create", "unread", "--retention", "3s")
        self.cluster.run("stream", "write", "unread", "record")
        wait_for("expiry", lambda: self.is_empty("unread"))
        self.postgres.sql(statement)
        self.expect([(2,), (3,)])

    def test_no_deletion_hides_the_rest_of_a_batch_that_it_has_begun(self) -> None:
        self.prepare("halfway", "n smallint")
        self.cluster.run(*self.command("--rewind", "0s"))
        self.send(*((None, {"n": n}) for n in (1, 100_000, 100_001)))
        self.await_error("does not fit")
        time.sleep(5)
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        (deletion,) = admin.delete_records([TopicPartition("halfway", 0, 2)]).values()
        self.assertIn("POLICY_VIOLATION", str(deletion.exception(30)))

    def test_it_stops_if_a_partition_that_was_added_in_its_absence_has_lost_records(self) -> None:
        self.prepare("grown", "n int")
        self.cluster.run(*self.command())
        self.cluster.run("sink", "remove", "grown")
        self.cluster.run("stream", "alter", "grown", "--partitions", "2")
        write(self.cluster, "grown", 1, 1)
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        wait_for("the record to go", lambda: not any(it.exception(30) for it in admin.delete_records([TopicPartition("grown", 1, 1)]).values()))
        write(self.cluster, "grown", 1, 2)
        self.cluster.attempt(*self.command("--tasks", "2"))
        wait_for("the error", lambda: "offsets 0 to 0 of partition 1" in self.cluster.run("sink", "show", "grown"))
        self.postgres.sql(self.show()["tasks"][1]["error"].partition("run: ")[2])
        self.expect([(2,)])

    def test_a_reject_is_written_once_and_stays_out_unless_the_table_is_filled_anew(self) -> None:
        self.prepare("strict", "n int")
        self.cluster.run(*self.command("--rejects", "strict-rejects", "--rewind", "0s"))
        self.postgres.copy_data("data", "older")
        self.postgres.sql("ALTER TABLE strict ADD CHECK (n > 1)")
        self.send((None, {"n": "bad"}), (None, {"n": 1}), (None, {"n": 2}))
        self.expect([(2,)])
        # The changelog lets go of the rejects after the next check that the database still has its commits.
        time.sleep(5)
        self.postgres.copy_data("older", "data")
        self.expect([(2,)])
        time.sleep(5)
        self.postgres.sql("TRUNCATE strict; DELETE FROM tagline_sink_progress WHERE target = 'strict'::regclass")
        self.expect([(1,), (2,)])
        self.assertEqual([it["offset"] for it in self.rejects()], [0, 1])

    def test_a_recent_reject_is_tried_again_when_the_table_is_filled_anew(self) -> None:
        self.prepare("widened", "n smallint")
        self.cluster.run(*self.command("--rejects", "widened-rejects"))
        self.send((None, {"n": "bad"}), (None, {"n": 100_000}), (None, {"n": 1}))
        self.expect([(1,)])
        self.postgres.sql("ALTER TABLE widened ALTER n TYPE int; TRUNCATE widened; DELETE FROM tagline_sink_progress WHERE target = 'widened'::regclass")
        self.expect([(1,), (100_000,)])
        self.assertEqual([it["offset"] for it in self.rejects()], [0, 1])
        self.expect([(0,)], "(SELECT record_offset FROM tagline_sink_rejected WHERE target = 'widened'::regclass AND record_offset >= 0) t")

    def test_a_new_sink_that_fills_the_table_anew_repeats_no_reject(self) -> None:
        self.prepare("renewed", "n int")
        command = self.command("--rejects", "renewed-rejects")
        self.cluster.run(*command)
        self.send((None, {"n": "bad"}), (None, {"n": 1}))
        self.expect([(1,)])
        self.cluster.run("sink", "remove", "renewed")
        self.postgres.sql("TRUNCATE renewed; DELETE FROM tagline_sink_progress WHERE target = 'renewed'::regclass")
        self.cluster.run(*command)
        self.expect([(1,)])
        self.assertEqual([it["offset"] for it in self.rejects()], [0])

    def test_another_tables_reject_keeps_no_record_out(self) -> None:
        def copy_to(table: str) -> None:
            self.cluster.run(*self.command("--rejects", "wide-rejects", table=table))

        def remove() -> None:
            self.cluster.run("sink", "remove", "wide")
            own = "SELECT 1 FROM pg_stat_activity, tagline_sink_progress WHERE target = 'wide'::regclass AND application_name = 'tagline sink ' || fence"
            wait_for("its connection to end", lambda: not self.postgres.sql(own))

        self.prepare("wide", "n int")
        self.postgres.sql("CREATE TABLE narrow (n smallint)")
        copy_to("wide")
        remove()
        self.postgres.copy_data("data", "older")
        self.send((None, {"n": 100_000}), (None, {"n": 1}))
        copy_to("narrow")
        self.expect([(1,)], "narrow")
        remove()
        copy_to("wide")
        self.expect([(1,), (100_000,)])
        # The changelog must have the cursor, or the sink would not know that the table has gone back.
        time.sleep(2)
        self.postgres.copy_data("older", "data")
        self.expect([(1,), (100_000,)])


class SecondRestoreTest(SinkFixture):
    def test_the_cut_is_where_the_first_restore_left_the_stream(self) -> None:
        self.prepare("orders", "n int, _offset bigint")
        self.cluster.run(*self.command())
        numbers = "(SELECT n FROM orders) t"
        for n in (1, 2):
            self.send((None, {"n": n}))
            self.cluster.run("backup", "--to", str(self.cluster.folder / f"backup{n}"))
        self.expect([(1,), (2,)], numbers)
        for n, rows in ((1, [(1,), (11,)]), (2, [(1,), (2,), (12,)])):
            restored = Cluster("--workers", "1", "--worker-threads", "1", backup=self.cluster.folder / f"backup{n}")
            self.addCleanup(restored.close)
            statement = wait_for("the cut", partial(advice, restored))
            self.postgres.sql(f"DELETE FROM orders USING tagline_sink_progress WHERE _offset >= resume_offset; {statement}")
            restored.run("stream", "write", "orders", f'{{"n":{10 + n}}}')
            self.expect(rows, numbers)


class UndonePartitionTest(SinkFixture):
    def test_the_cut_takes_all_rows_of_a_partition_that_the_backup_lacks(self) -> None:
        self.prepare("orders", "n int, _partition int, _offset bigint")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.cluster.run("backup", "--to", str(self.cluster.folder / "backup"))
        self.cluster.run("sink", "remove", "orders")
        self.cluster.run("stream", "alter", "orders", "--partitions", "2")
        self.cluster.run(*self.command())
        write(self.cluster, "orders", 1, 2)
        self.expect([(1, 0, 0), (2, 1, 0)])
        self.cluster.run("sink", "remove", "orders")
        restored = Cluster("--workers", "1", "--worker-threads", "1", backup=self.cluster.folder / "backup")
        self.addCleanup(restored.close)
        statement = wait_for("the cut", partial(advice, restored))
        self.postgres.sql(f"DELETE FROM orders USING tagline_sink_progress WHERE _partition = partition AND _offset >= resume_offset; {statement}")
        restored.run("stream", "write", "orders", '{"n":2}')
        self.expect([(1, 0), (2, 0)], "(SELECT n, _partition FROM orders) t")


class UndoneStreamTest(SinkFixture):
    def test_a_stream_that_is_made_again_in_another_space_waits_for_the_operator(self) -> None:
        self.cluster.run("backup", "--to", str(self.cluster.folder / "backup"))
        self.cluster.run("stream", "create", "scratch")
        self.prepare("orders", "n int")
        self.cluster.run(*self.command())
        self.send((None, {"n": 1}))
        self.expect([(1,)])
        for others in ([], ["first", "second"]):
            restored = Cluster("--workers", "1", "--worker-threads", "1", backup=self.cluster.folder / "backup")
            self.addCleanup(restored.close)
            for name in (*others, "orders"):
                restored.run("stream", "create", name)
            refusal = restored.attempt(*self.command()).stderr
            self.assertIn("another stream of this name", refusal)
        self.postgres.sql(f"TRUNCATE orders; {refusal.partition('run: ')[2]}")
        restored.run(*self.command())
        restored.run("stream", "write", "orders", '{"n":2}')
        self.expect([(2,)])


def write(cluster: Cluster, stream: str, partition: int, n: int) -> None:
    producer = Producer({"bootstrap.servers": cluster.address, "enable.idempotence": True})
    wait_for("the partition", lambda: partition in producer.list_topics(stream, 30).topics[stream].partitions)
    producer.produce(stream, f'{{"n":{n}}}', partition=partition)
    assert producer.flush(60) == 0


def advice(cluster: Cluster) -> str:
    return cluster.run("sink", "show", "orders").partition("run: ")[2]
