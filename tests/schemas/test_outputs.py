"""Confluent's deserializers read what jobs write."""

import json
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition
from local_cluster import Cluster, wait_for
from serializers import Api, client, protobuf_class, read
from test_readers import now_ms, objects, produce

CHARGE = {"click_id": str, "impression_id": str, "advertiser": str, "amount": int, "seq": int, "total": int, "ts": int}


class Outputs(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster()
        self.addCleanup(self.cluster.close)

    def send(self, stream: str, *events: Any) -> None:
        produce(self.cluster.address, [(stream, "", json.dumps(it), None) for it in events])

    def values(self, stream: str, count: int) -> list[Any]:
        return [it.value() for it in self.messages(stream, count)]

    def messages(self, stream: str, count: int) -> list[Any]:
        consumer = Consumer({"bootstrap.servers": self.cluster.address, "group.id": "unused"})
        self.addCleanup(consumer.close)
        consumer.assign([TopicPartition(stream, 0, OFFSET_BEGINNING)])
        return consumer.consume(count, 60)

    def test_billing_writes_every_output_in_either_format(self) -> None:
        run, ts = self.cluster.run, now_ms()
        run("job", "start", "billing", "--partitions", "1", "--param", "output-format=avro")
        self.send("budgets", {"advertiser": "acme", "budget": 5, "ts": ts}, {})
        self.send("impressions", *({"impression_id": it, "advertiser": "acme", "cpc": 7, "ts": ts} for it in "ab"))
        self.send("clicks", *({"click_id": it, "impression_id": "a", "ts": ts} for it in "xy"))
        charge = {"click_id": "x", "impression_id": "a", "advertiser": "acme", "amount": 7, "seq": 1, "total": 7, "ts": ts}
        self.assertEqual(read("avro", client(self.cluster.address), "charges", CHARGE, self.values("charges", 1)[0]), charge)
        wait_for("a duplicate", lambda: self.cluster.records("unbilled"))

        change = ["job", "upgrade", "billing", "--param", "output-format=protobuf"]
        self.assertIn("incompatible", self.cluster.attempt(*change).stderr)
        Api(self.cluster.address)("PUT", "/config", compatibility="NONE")
        run(*change)
        self.send("clicks", {"click_id": "z", "impression_id": "b", "ts": ts})
        value = self.values("charges", 2)[1]
        second = charge | {"click_id": "z", "impression_id": "b", "seq": 2, "total": 14}
        self.assertEqual(objects(run("stream", "read", "charges")), [charge, second])
        self.assertEqual(value[6:], protobuf_class(CHARGE)(**second).SerializeToString())
        for stream in "bids", "impressions", "clicks":
            self.send(stream, {"heartbeat": True, "ts": ts + 1_800_000})
        for stream, name, expected in [("cutoffs", "budget", 5), ("unbilled", "reason", "duplicate"), ("rejects", "stream", "budgets"), ("spend", "spend", 14)]:
            self.assertEqual(wait_for(stream, lambda it=stream: objects(run("stream", "read", it)))[0][name], expected)  # type: ignore[misc]

    def test_sql_writes_every_type_and_another_query_reads_it_back(self) -> None:
        columns = "id INT PRIMARY KEY, yes BOOLEAN, big BIGINT, x DOUBLE, price DECIMAL(38, 2), note STRING, d DATE, t TIMESTAMP(3)"
        row = {"id": 1, "yes": False, "big": -(1 << 63), "x": 0.1, "price": -1.28, "note": None, "d": "1969-12-31", "t": "2027-01-02 03:04:05.678"}
        tables = f"CREATE TABLE plain ({columns});"
        for form in "avro-confluent", "protobuf":
            tables += f"CREATE TABLE `{form}` ({columns}) WITH ('format' = '{form}');"
            self.cluster.run("sql", "-e", f"{tables} SET 'partitions' = '1'; INSERT INTO `{form}` SELECT * FROM plain")
        self.send("plain", row)
        decoded = row | {"price": Decimal("-1.28"), "d": date(1969, 12, 31), "t": datetime(2027, 1, 2, 3, 4, 5, 678000, UTC)}
        self.assertEqual(read("avro", client(self.cluster.address), "avro-confluent", {}, self.values("avro-confluent", 1)[0]), decoded)
        self.values("protobuf", 1)
        for form in "avro-confluent", "protobuf":
            query = f"{tables} SET 'execution.runtime-mode' = 'batch'; SELECT * FROM `{form}`"
            self.assertEqual(objects(self.cluster.run("sql", "--json", "-e", query)), [row])
            derived = f"CREATE TABLE t WITH ('topic' = '{form}'); SET 'execution.runtime-mode' = 'batch'; SELECT id, big, t FROM t"
            self.assertEqual(objects(self.cluster.run("sql", "--json", "-e", derived)), [{it: row[it] for it in ("id", "big", "t")}])
        keyed = f"{tables} CREATE TABLE keyed (id INT PRIMARY KEY, big BIGINT) WITH ('key.format' = 'avro-confluent');"
        self.cluster.run("sql", "-e", f"{keyed} SET 'partitions' = '1'; INSERT INTO keyed SELECT id, big FROM plain")
        key = self.messages("keyed", 1)[0].key()
        self.assertEqual(read("avro", client(self.cluster.address), "keyed", {}, key), {"id": 1})
        self.assertEqual(Api(self.cluster.address)("GET", "/subjects/keyed-key/versions"), [1])
        unfit = f"{tables} CREATE TABLE odd (`a b` INT) WITH ('format' = 'protobuf'); INSERT INTO odd SELECT id FROM plain"
        self.assertIn("cannot be written as protobuf", self.cluster.attempt("sql", "-e", unfit).stderr)
