"""A table whose keys were read by the rules of an earlier format is converted once, with no row doubled or lost.

Each test makes the table as an earlier release would have left it. `tests/cases/sinks-keys-are-converted-once` has a real one.
"""

import json
import re
from typing import Any

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, ConfigResource
from confluent_kafka.cimpl import TopicPartition
from fixture import SinkFixture
from local_cluster import ROOT, wait_for

HOURS = "(SELECT extract(hour FROM at AT TIME ZONE 'UTC')::int, amount, id FROM {}) t"


def total(hour: int, amount: Any) -> tuple[str, Any]:
    key = f"2027-01-08 {hour}:00:00"
    return key, None if amount is None else {"at": key, "amount": amount}


class ConversionTest(SinkFixture):
    def begin_in_format(self, number: int, records: list[tuple[str, Any]], as_of_old: str, *options: str, zone: str = "Europe/Berlin") -> None:
        """Copies the records, and has `as_of_old` change the rows to those that the format's rules give."""
        own = f"target = '{self.name}'::regclass"
        command = self.command(*options, url=self.postgres.url(f"?options=-c%20TimeZone%3D{zone}"))
        self.cluster.run(*command)
        self.send(*records)
        wait_for("the rows", lambda: self.postgres.sql(f"SELECT sum(next_offset) FROM tagline_sink_progress WHERE {own}") == [(len(records),)])
        note = f"UPDATE tagline_sink_rejected SET stamp = {number}" if number > 20 else "DELETE FROM tagline_sink_rejected"
        self.postgres.sql(f"{as_of_old}; {note} WHERE {own} AND partition = -1")

    def begin_hours(self, name: str, *stream_options: str, more: tuple[tuple[str, Any], ...] = (), options: tuple[str, ...] = ()) -> None:
        self.prepare(name, "at timestamptz PRIMARY KEY, amount int, id int DEFAULT 0", *stream_options)
        shift = f"UPDATE {name} SET at = at - interval '25h', id = amount; UPDATE {name} SET at = at + interval '24h'"
        self.begin_in_format(20, [*(total(hour, hour) for hour in range(10, 15)), *more], shift, "--key", "at", *options)

    def test_each_row_moves_to_its_new_key_although_that_is_another_tasks_row(self) -> None:
        self.begin_hours("hours", "--partitions", "4", more=(total(14, None), total(13, "bad")), options=("--tasks", "4", "--rejects", "hours-rejects"))
        self.send(total(12, None), total(10, 100), total(15, 15))
        self.expect([(10, 100, 10), (11, 11, 11), (13, 13, 13), (15, 15, 0)], HOURS.format("hours"))
        self.send(total(11, 110))
        self.expect([(10, 100, 10), (11, 110, 11), (13, 13, 13), (15, 15, 0)], HOURS.format("hours"))
        self.assertEqual(len(self.rejects()), 1)

    def test_a_row_keeps_its_last_record_although_that_is_in_a_lower_partition(self) -> None:
        self.prepare("moved", "at timestamp PRIMARY KEY, n int", "--partitions", "2")
        self.begin_in_format(22, [("k", {"at": "2027-01-08T01:00Z", "n": 0})], "SELECT 1", "--key", "at")
        rows = "(SELECT extract(hour FROM at)::int, n FROM moved) t"
        for n, partition in enumerate("10"):
            self.cluster.run("stream", "write", "moved", "-p", partition, json.dumps({"at": "2027-01-08T12:00+01:00", "n": n}))
            self.expect([(1, 0), (11, n)], rows)
        self.postgres.sql("UPDATE moved SET at = '2027-01-08 12:00' WHERE n = 1; UPDATE tagline_sink_rejected SET stamp = 21 WHERE target = 'moved'::regclass AND partition = -1")
        self.send(("k", {"at": "2027-01-08T20:00+01:00", "n": 2}))
        self.expect([(1, 0), (11, 1), (19, 2)], rows)

    def test_keys_that_lost_their_offsets_are_parted_and_joined(self) -> None:
        self.prepare("offsets", "at timestamp, shop text, n int, PRIMARY KEY (at, shop)")
        records = [("k", {"at": f"2027-01-08T{at}", "shop": "a", "n": n}) for n, at in enumerate(["10:00Z", "10:00-05:00", "12:00+01:00", "11:00Z"])]
        old = "DELETE FROM offsets; INSERT INTO offsets VALUES ('2027-01-08 10:00', 'a', 1), ('2027-01-08 12:00', 'a', 2), ('2027-01-08 11:00', 'a', 3)"
        self.begin_in_format(21, records, old, "--key", "at,shop")
        self.send(("k", {"at": "2027-01-08T10:00-08:00", "shop": "a", "n": 4}))
        self.expect([(10, 0), (11, 3), (15, 1), (18, 4)], "(SELECT extract(hour FROM at)::int, n FROM offsets) t")

    def test_a_tombstone_that_missed_its_bytes_takes_effect(self) -> None:
        self.prepare("tokens", "id bytea PRIMARY KEY, n int")
        old = """DELETE FROM tokens; INSERT INTO tokens VALUES ('a', 1), ('"b"', 2)"""
        self.begin_in_format(20, [('"a"', {"id": "a", "n": 1}), ('"a"', None), ('"b"', {"n": 2})], old, "--key", "id")
        self.send(('"c"', {"n": 3}))
        self.expect([(b"b", 2), (b"c", 3)])

    def test_a_table_whose_keys_stay_needs_no_conversion(self) -> None:
        self.prepare("steady", "at timestamptz PRIMARY KEY, amount int, id int")
        self.begin_in_format(20, [total(10, 10)], "CREATE TABLE notes (at timestamptz REFERENCES steady)", "--key", "at", "--rejects", "steady-rejects", zone="UTC")
        self.send(("x", {"at": "2027-13-01"}), total(11, 11))
        self.expect([(10, 10, None), (11, 11, None)], HOURS.format("steady"))

    def test_a_compacted_stream_has_enough(self) -> None:
        self.begin_hours("squeezed", "--cleanup", "compact", more=(total(10, 10),), options=("--rewind", "0s"))
        producer = Producer({"bootstrap.servers": self.cluster.address, "enable.idempotence": True})
        for _ in range(3000):
            producer.produce("squeezed", json.dumps({"at": "2027-01-08T01:00Z", "amount": 1, "padding": "x" * 1000}), "early")
        self.assertEqual(producer.flush(60), 0)
        wait_for("compaction", lambda: all(it["offset"] > 0 for it in self.cluster.records("squeezed")), 120)
        self.send(total(14, None))
        self.expect([(1, 1, 0), *((hour, hour, hour) for hour in range(10, 14))], HOURS.format("squeezed"))

    def test_a_survivor_of_compaction_does_not_outlive_a_later_record_in_another_partition(self) -> None:
        self.prepare("strayed", "at timestamp PRIMARY KEY, n int, seen timestamp, doc json", "--partitions", "2", "--cleanup", "compact")
        self.cluster.run(*self.command("--key", "at", "--rewind", "0s"))
        producer = Producer({"bootstrap.servers": self.cluster.address, "enable.idempotence": True})
        rows = "(SELECT extract(hour FROM at)::int, n, extract(hour FROM seen)::int FROM strayed) t"

        def send(partition: int, key: str, at: str, n: int | None, **more: str) -> None:
            value: dict[str, Any] = {"at": f"2027-01-08T{at}", "n": n, "seen": "2027-01-08T09:00+01:00", "doc": {}, **more}
            producer.produce("strayed", None if n is None else json.dumps(value), key or f"2027-01-08T{at}", partition)

        for hour in 12, 14, 16:
            send(0, "", f"{hour}:00+01:00", 1)
        send(0, "", "16:00-02:00", 2)
        self.assertEqual(producer.flush(60), 0)
        self.expect([(11, 1, 8), (13, 1, 8), (15, 1, 8), (18, 2, 8)], rows)
        send(0, "", "20:00+01:00", 1)
        send(1, "", "12:00+01:00", None)
        send(1, "k", "14:00+01:00", 2)
        self.assertEqual(producer.flush(60), 0)
        self.expect([(13, 2, 8), (15, 1, 8), (18, 2, 8), (19, 1, 8)], rows)
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        settings = ConfigResource("topic", "strayed", {"cleanup.policy": "compact", "delete.retention.ms": "0"})
        admin.alter_configs([settings])[settings].result(30)

        def is_compacted() -> bool:
            for _ in range(1000):
                send(1, "k", "01:00Z", 0, padding="x" * 1000)
            self.assertEqual(producer.flush(60), 0)
            return all(it["offset"] > 1 for it in self.cluster.records("strayed") if it["partition"] == 1)

        wait_for("compaction", is_compacted, 120)
        wait_for("the sink", lambda: self.show()["lag"] == 0)
        self.postgres.sql("""DELETE FROM strayed WHERE at = '2027-01-08 15:00'; UPDATE strayed SET seen = '2027-01-08 09:00';
            UPDATE strayed SET at = at + CASE extract(hour FROM at) WHEN 1 THEN interval '0' WHEN 18 THEN '-2h' ELSE '1h' END;
            UPDATE tagline_sink_rejected SET stamp = 21 WHERE target = 'strayed'::regclass AND partition = -1""")
        send(0, "", "23:00+01:00", 3)
        self.assertEqual(producer.flush(60), 0)
        self.expect([(1, 0), (13, 2), (15, 1), (18, 2), (19, 1), (22, 3)], "(SELECT extract(hour FROM at)::int, n FROM strayed) t")
        self.expect([(8,)], "(SELECT DISTINCT extract(hour FROM seen)::int FROM strayed WHERE extract(hour FROM at) <> 13) t")

    def test_it_stops_if_compaction_has_replaced_records_while_there_was_no_sink(self) -> None:
        self.begin_hours("overtaken", "--cleanup", "compact")
        self.cluster.run("sink", "remove", "overtaken")
        self.send(*(total(12, amount) for amount in range(100, 200)), total(14, None))
        wait_for("compaction", lambda: len(self.cluster.records("overtaken")) == 5, 120)
        self.cluster.attempt(*self.command("--key", "at", url=self.postgres.url("?options=-c%20TimeZone%3DEurope/Berlin")))
        self.await_error("compaction has passed")
        self.expect([(hour - 1, hour, hour) for hour in range(10, 15)], HOURS.format("overtaken"))

    def test_it_stops_if_it_cannot_convert_until_the_operator_has(self) -> None:
        admin = AdminClient({"bootstrap.servers": self.cluster.address})
        for name, obstacle in (("referred", "a foreign key"), ("expired", "no longer has")):
            self.begin_hours(name, options=("--rewind", "0s"))
            if name == "expired":
                self.send(("2000-01-01T00:00Z", None))
                wait_for("a record to go", lambda: not any(it.exception(30) for it in admin.delete_records([TopicPartition("expired", 0, 1)]).values()))
            else:
                self.postgres.sql("CREATE TABLE refunds (at timestamptz REFERENCES referred ON DELETE CASCADE)")
            self.send(total(10, 100))
            note = self.await_error(obstacle).rpartition("run: ")[2]
            self.expect([(hour - 1, hour, hour) for hour in range(10, 15)], HOURS.format(name))
            (steps,) = re.findall(r"```sql\n(-- The detour.*?)```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)
            self.postgres.sql(steps.replace("totals", name).replace("INSERT ...;", note))
            self.expect([(10, 100, 10), *((hour, hour, hour) for hour in range(11, 15))], HOURS.format(name))
