"""Jobs and commands read what Confluent's serializers write."""

import base64
import json
import os
import re
import signal
import subprocess
import time
import unittest
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

from confluent_kafka import Producer
from confluent_kafka.schema_registry import header_schema_id_serializer
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import (
    descriptor_pb2,
    descriptor_pool,
    message_factory,
    timestamp_pb2,
)
from local_cluster import ROOT, TAGLINE, Cluster, wait_for
from processes import Processes
from serializers import CLICK, FORMATS, IMPRESSION, Api, client, writer

BATCH = "SET 'execution.runtime-mode' = 'batch';"


def produce(address: str, records: list[tuple[str, Any, Any, Any]]) -> None:
    """Each record is a topic, a key, a value and headers."""
    producer = Producer({"bootstrap.servers": address, "enable.idempotence": True, "partitioner": "murmur2_random"})
    errors: list[Any] = []
    for topic, key, value, headers in records:
        producer.produce(topic, value, key, headers=headers, on_delivery=lambda error, _: errors.extend(filter(None, [error])))
    assert not producer.flush(60) and not errors, errors


def objects(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines() if line.startswith("{")]


def now_ms() -> int:
    return int(time.time() * 1000)


class Readers(unittest.TestCase):
    def start(self, *options: str) -> Cluster:
        cluster = Cluster(*options)
        self.addCleanup(cluster.close)
        return cluster

    def test_billing_sql_and_commands_read_every_format_and_framing(self) -> None:
        cluster = self.start()
        cluster.run("job", "start", "billing", "--partitions", "2")
        table = "CREATE TABLE impressions (Impression_Id STRING, cpc BIGINT) WITH ('format' = 'avro-confluent');"
        cluster.run("sql", "-e", f"{table} CREATE TABLE costs (id STRING, cpc BIGINT); INSERT INTO costs SELECT * FROM impressions")
        registry, in_header = client(cluster.address), {"schema.id.serializer": header_schema_id_serializer}
        registry.set_compatibility("impressions-value", "NONE")
        writers = [writer(form, registry, "impressions", IMPRESSION, conf=conf) for form in FORMATS for conf in [None, in_header]]
        writers.append(writer("avro", registry, "impressions", IMPRESSION, ["country"]))
        write_click = writer("protobuf", registry, "clicks", CLICK)
        events = [{"impression_id": f"i{n}", "advertiser": "acme", "cpc": n % 10 * 1000, "ts": now_ms()} for n in range(210)]
        records: list[Any] = [("impressions", "bad", b"\0\0\0\0\x09\x02", None)]
        for n, event in enumerate(events):
            headers: list[Any] = []
            records.append(("impressions", f"i{n}", writers[n % 7](event, headers), headers))
            records.append(("clicks", f"i{n}", write_click({"click_id": f"c{n}", "impression_id": f"i{n}", "ts": event["ts"]}), None))
        produce(cluster.address, records)

        costs = sorted((it["impression_id"], it["cpc"]) for it in events)
        for stream, names in [("charges", ("impression_id", "amount")), ("costs", ("id", "cpc"))]:
            wait_for(stream, lambda it=stream: len(cluster.records(it)) >= len(events))  # type: ignore[misc]
            self.assertEqual(sorted((it[names[0]], it[names[1]]) for it in objects(cluster.run("stream", "read", stream))), costs)
        self.assertEqual([it["error"] for it in objects(cluster.run("stream", "read", "rejects"))], ["the schema 9 is not in the registry"])
        summed = cluster.run("sql", "--json", "-e", f"{table} {BATCH} SELECT COUNT(impression_id) AS n, SUM(cpc) AS cost FROM impressions")
        self.assertEqual(objects(summed), [{"n": len(events), "cost": sum(it[1] for it in costs)}])
        self.assertEqual(len(objects(cluster.run("stream", "read", "clicks"))), len(events))
        self.assertFalse(any(it["value"] and str(it["value"]).startswith('{"click') for it in objects(cluster.run("stream", "read", "clicks", "--raw", "--json"))))
        page = Api(cluster.address)("GET", "/api/records?stream=clicks&partition=0")
        self.assertIn("click_id", json.loads(page["records"][0]["value"]))
        for n, event in enumerate(events[:6]):
            (shown,) = Api(cluster.address)("GET", f"/api/find?stream=impressions&key=i{n}")["records"]
            self.assertEqual(json.loads(shown["value"])["cpc"], event["cpc"])

    def test_sql_reads_logical_types_and_the_keys_of_deletions(self) -> None:
        cluster = self.start()
        cluster.run("stream", "create", "orders", "--partitions", "1")
        fields = [("id", "long"), ("placed", {"type": "long", "logicalType": "timestamp-micros"}), ("tags", {"type": "array", "items": "string"}),
                  ("total", {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2})]
        schema = json.dumps({"type": "record", "name": "Order", "fields": [{"name": name, "type": kind} for name, kind in fields]})
        write_value, write_key = (AvroSerializer(client(cluster.address), it) for it in [schema, '"long"'])
        order = {"placed": datetime(2027, 1, 2, 3, 4, 5, tzinfo=UTC), "tags": ["a"], "total": Decimal("-12.50")}
        produce(cluster.address, [
            ("orders", write_key(key, SerializationContext("orders", MessageField.KEY)),
             write_value(value and value | {"id": key}, SerializationContext("orders", MessageField.VALUE)), None)
            for key, value in [(123, order), (7, order), (123, None)]
        ])
        table = "CREATE TABLE orders (id BIGINT PRIMARY KEY, placed TIMESTAMP(3), tags STRING, total DECIMAL(9, 2));"
        rows = objects(cluster.run("sql", "--json", "-e", f"{table} {BATCH} SELECT id, HOUR(placed) AS h, tags, total FROM orders"))
        self.assertEqual(rows, [{"id": 7, "h": 3, "tags": '["a"]', "total": -12.5}])
        self.assertTrue(cluster.run("stream", "read", "orders", "-K", "=").endswith("\n123=\n"))
        self.assertEqual([it["offset"] for it in objects(cluster.run("stream", "read", "orders", "--key", "123", "--json"))], [0, 2])
        self.assertEqual([it["offset"] for it in Api(cluster.address)("GET", "/api/find?stream=orders&key=123")["records"]], [0, 2])

    def test_a_lookup_gives_json_whatever_the_format_of_the_result(self) -> None:
        cluster = self.start()
        cluster.run("stream", "create", "impressions", "--partitions", "1")
        write = writer("avro", client(cluster.address), "impressions", IMPRESSION)
        produce(cluster.address, [("impressions", None, write({"impression_id": "i", "advertiser": "acme", "cpc": 7, "ts": 1}), None)])
        for table, form in [("avros", "avro-confluent"), ("protos", "protobuf")]:
            cluster.run("sql", "-e", f"""CREATE TABLE impressions (advertiser STRING, cpc BIGINT);
                CREATE TABLE {table} (advertiser STRING PRIMARY KEY, cost BIGINT) WITH ('format' = '{form}');
                INSERT INTO {table} SELECT advertiser, SUM(cpc) FROM impressions GROUP BY advertiser""")
            cluster.run("stream", "read", table, "--follow", "--limit", "1")
            found = Api(cluster.address)("GET", f"/api/jobs/{table}/state/{table}/acme")
            self.assertEqual(json.loads(found["value"]), {"advertiser": "acme", "cost": 7})

    def test_the_absence_of_the_ids_around_a_schema_does_not_hide_it(self) -> None:
        cluster = self.start()
        cluster.run("stream", "create", "clicks", "--partitions", "1")
        cluster.run("sql", "-e", "CREATE TABLE clicks (click_id STRING); CREATE TABLE ids (id STRING); INSERT INTO ids SELECT * FROM clicks")
        good = writer("protobuf", client(cluster.address), "clicks", CLICK)({"click_id": "c1"})
        known = int.from_bytes(good[1:5], "big")
        garbage = [b"\0" + it.to_bytes(4, "big") + good[5:] for it in range(known - 1500, known + 1501) if it != known]
        produce(cluster.address, [("clicks", "", it, None) for it in [*garbage, good]])
        self.assertEqual(wait_for("the row", lambda: objects(cluster.run("stream", "read", "ids"))), [{"id": "c1"}])
        self.assertEqual(len(cluster.records("ids-rejects")), len(garbage))

    def test_sql_reads_debeziums_avro(self) -> None:
        cluster = self.start()
        cluster.run("stream", "create", "shops", "--partitions", "1")
        row = {"type": "record", "name": "Value", "fields": [{"name": "id", "type": "int"}]}
        fields = [("before", ["null", row]), ("after", ["null", "Value"]), ("source", {"type": "map", "values": "string"}), ("op", "string")]
        write = AvroSerializer(client(cluster.address), json.dumps({"type": "record", "name": "Envelope", "fields": [{"name": name, "type": kind} for name, kind in fields]}))
        events: list[Any] = [(None, {"id": 1}, {}, "c"), (None, {"id": 2}, {}, "c"), ({"id": 1}, None, {}, "d")]
        context = SerializationContext("shops", MessageField.VALUE)
        produce(cluster.address, [("shops", "", write(dict(zip(dict(fields), it, strict=True)), context), None) for it in events])
        query = f"CREATE TABLE shops (id INT PRIMARY KEY) WITH ('format' = 'debezium-avro-confluent'); {BATCH} SELECT * FROM shops"
        self.assertEqual(objects(cluster.run("sql", "--json", "-e", query)), [{"id": 2}])
        self.assertEqual(cluster.attempt("sql", "-e", f"CREATE TABLE shops (id INT); {BATCH} SELECT * FROM shops").stderr.count("debezium-json"), 3)

    def test_the_guide_takes_bare_protobuf_to_a_charge(self) -> None:
        cluster, guide = self.start(), (ROOT / "docs/existing-topics.md").read_text()
        (cluster.folder / "ads.proto").write_text(re.findall(r"```protobuf\n(.*?)```", guide, re.DOTALL)[0])
        (cluster.folder / "tagline").symlink_to(TAGLINE)
        *setup, look = re.findall(r"```sh\n(.*?)```", guide, re.DOTALL)

        def shell(script: str) -> str:
            environment = cluster.environment | {"PATH": f"{cluster.folder}:{os.environ['PATH']}"}
            return subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=cluster.folder, env=environment, stdout=subprocess.PIPE, text=True, timeout=120, check=True).stdout

        shell("".join(setup))
        pool, encoded = descriptor_pool.DescriptorPool(), Api(cluster.address)("GET", "/subjects/ads/versions/1?format=serialized")["schema"]
        pool.AddSerializedFile(timestamp_pb2.DESCRIPTOR.serialized_pb)
        pool.Add(descriptor_pb2.FileDescriptorProto.FromString(base64.b64decode(encoded)))
        view, click = (message_factory.GetMessageClass(pool.FindMessageTypeByName(f"ads.{it}")) for it in ["View", "Click"])
        produce(cluster.address, [
            ("ad-views", "v1", view(id="v1", deal={"buyer": "acme", "price_micros": 250}, shown_at={"seconds": now_ms() // 1000}).SerializeToString(), None),
            ("ad-clicks", "v1", click(id="c1", view_id="v1", time_ms=now_ms()).SerializeToString(), None),
        ])
        shown, charge = objects(shell(look))
        self.assertEqual((shown["deal"], charge["advertiser"], charge["amount"]), ({"buyer": "acme", "price_micros": 250}, "acme", 250))

    def test_a_running_job_takes_a_streams_type_only_at_an_upgrade(self) -> None:
        cluster = self.start()
        cluster.run("sql", "-e", "CREATE TABLE clicks (click_id STRING); CREATE TABLE ids (id STRING); INSERT INTO ids SELECT * FROM clicks")
        # What follows the id and the message's index.
        bare = writer("protobuf", client(cluster.address), "clicks", CLICK)({"click_id": "c1"})[7:]
        self.assertIn("has no message", cluster.attempt("stream", "alter", "clicks", "--protobuf", "ads.Click").stderr)
        self.assertIn("job upgrade ids", cluster.run("stream", "alter", "clicks", "--protobuf", "ads.Event"))
        produce(cluster.address, [("clicks", "", bare, None)])
        wait_for("a reject", lambda: cluster.records("ids-rejects"))
        cluster.run("job", "upgrade", "ids")
        produce(cluster.address, [("clicks", "", bare, None)])
        self.assertEqual(wait_for("a row", lambda: objects(cluster.run("stream", "read", "ids"))), [{"id": "c1"}])

    def test_a_user_needs_a_right_over_the_schemas_subject(self) -> None:
        cluster, password = self.start("--secure"), "a-long-password"
        for name, prefix in [("root", "*"), ("ann", "ads."), ("bob", "ads.clicks")]:
            cluster.run("user", "add", name, "--admin" if name == "root" else "--read", prefix, TAGLINE_NEW_PASSWORD=password)
        api = Api(cluster.address, f"root:{password}", str(cluster.folder / "cluster/tls/ca.pem"))
        wait_for("the users", lambda: api("GET", "/subjects") == [])
        api.register("ads.types", 'syntax = "proto3"; message Click { int32 n = 13; }', schemaType="PROTOBUF")
        cluster.run("stream", "create", "ads.clicks", "--protobuf", "Click", "--subject", "ads.types")
        subprocess.run([TAGLINE, "stream", "write", "ads.clicks"], input="hA\n", text=True, env=cluster.environment, check=True, capture_output=True)
        login = {"TAGLINE_TLS": str(cluster.folder / "cluster/tls"), "TAGLINE_PASSWORD": password}
        self.assertEqual(cluster.run("stream", "read", "ads.clicks", "--user", "ann", **login), '{"n":65}\n')
        self.assertIn("no right", cluster.attempt("stream", "read", "ads.clicks", "--user", "bob", **login).stderr)
        self.assertEqual(cluster.run("stream", "read", "ads.clicks", "--user", "bob", "--raw", **login), "hA\n")


class Following(unittest.TestCase):
    def test_another_registrys_outage_or_refusal_delays_records_and_rejects_none(self) -> None:
        other, cluster, password = Cluster("--secure"), Cluster(), "a-long-password"
        self.addCleanup(other.close)
        self.addCleanup(cluster.close)
        authority = str(other.folder / "cluster/tls/ca.pem")
        other.run("user", "add", "ann", "--admin", "*", TAGLINE_NEW_PASSWORD=password)
        api = Api(other.address, f"ann:{password}", authority)
        wait_for("the user", lambda: api("GET", "/subjects") == [])
        follow = ["settings", "--schema-registry", f"https://ann@{other.address}", "--schema-registry-ca", authority]
        self.assertIn("401", cluster.attempt(*follow, TAGLINE_REGISTRY_PASSWORD="wrong").stderr)
        self.assertNotIn(password, cluster.run(*follow, TAGLINE_REGISTRY_PASSWORD=password))
        self.assertEqual(Api(cluster.address).register("own", '"long"'), [42205])
        cluster.run("stream", "create", "clicks", "--partitions", "1")
        cluster.run("sql", "-e", "CREATE TABLE clicks (id STRING); CREATE TABLE ids (id STRING); INSERT INTO ids SELECT * FROM clicks")

        api.register("a%2Fb.proto", 'syntax = "proto3"; message Place {}', schemaType="PROTOBUF")
        references = [{"name": "a/b.proto", "subject": "a/b.proto", "version": 1}]
        texts = [f'syntax = "proto3"; import "a/b.proto"; message Click {{ string id = 1; Place p{n} = 2; }}' for n in range(3)]
        given = [api("POST", "/subjects/clicks-value/versions", schema=it, schemaType="PROTOBUF", references=references) for it in texts]

        def click(schema: int, name: bytes) -> Any:
            return "clicks", "", b"\0" + schema.to_bytes(4, "big") + b"\0\n\1" + name, None

        def ids() -> str:
            return "".join(it["id"] for it in objects(cluster.run("stream", "read", "ids")))

        by_guid = [("__value_schema_id", b"\1" + uuid.UUID(given[1]["guid"]).bytes + b"\0")]
        produce(cluster.address, [click(given[0]["id"], b"a"), click(9, b"x"), ("clicks", "", b"\n\1b", by_guid)])
        wait_for("two rows", lambda: ids() == "ab")
        other.supervisor.stop()
        produce(cluster.address, [click(given[0]["id"], b"c"), click(given[2]["id"], b"d"), click(given[1]["id"], b"e")])
        logs = cluster.folder / "cluster"
        wait_for("the task to wait", lambda: any("Connection refused" in it.read_text() and "waiting for the schema" in it.read_text() for it in logs.rglob("*.log")))
        wait_for("the row before that", lambda: ids() == "abc")
        other.supervisor.start()
        wait_for("all rows", lambda: ids() == "abcde")
        self.assertEqual([it["error"] for it in objects(cluster.run("stream", "read", "ids-rejects"))], ["the schema 9 is not in the registry"])
        cluster.run("sql", "-e", "CREATE TABLE ids (id STRING); CREATE TABLE copies (id STRING) WITH ('format' = 'avro-confluent'); INSERT INTO copies SELECT * FROM ids")
        self.assertEqual(api("GET", "/subjects/copies-value/versions"), [1])
        wait_for("the copies", lambda: cluster.run("stream", "read", "copies").count('"id"') == 5)
        # The other registry has no higher id, so it may only be behind.
        stray = given[2]["id"] + 1000
        produce(cluster.address, [click(stray, b"y"), click(given[0]["id"], b"f")])
        wait_for("the advice", lambda: f"--give-up-schema {stray}" in cluster.attempt("status").stdout)
        self.assertEqual(ids(), "abcde")
        cluster.run("settings", "--give-up-schema", str(stray))
        wait_for("the row behind it", lambda: ids() == "abcdef")
        self.assertEqual(len(cluster.records("ids-rejects")), 2)
        cluster.run("settings", "--schema-registry", "none")
        wait_for("its own API", lambda: Api(cluster.address)("GET", "/subjects") == [])

    def test_a_registry_is_followed_only_if_the_clusters_ids_keep_their_meaning(self) -> None:
        other, cluster = Cluster(), Cluster()
        self.addCleanup(other.close)
        self.addCleanup(cluster.close)
        theirs, ours = Api(other.address), Api(cluster.address)
        for api in theirs, ours:
            api("PUT", "/mode", mode="IMPORT")

        def add(api: Api, number: int, *fields: str, doc: str = "") -> None:
            schema = {"type": "record", "name": "Bid", "doc": doc, "fields": [{"name": it, "type": "long"} for it in fields]}
            self.assertEqual(api.register(f"s{number}", json.dumps(schema), id=number), number)

        def follow() -> str:
            return str(cluster.attempt("settings", "--schema-registry", f"http://{other.address.split(',')[0]}").stderr)

        for number in range(1, 21):
            add(ours, number, "cpc", "floor")
        for number in range(1, 20):
            add(theirs, number, "cpc", "floor", doc="changes no byte")
        self.assertIn("lacks the cluster's schema 20", follow())
        add(theirs, 21, "floor", "cpc")
        self.assertEqual(follow(), "")
        cluster.run("settings", "--schema-registry", "none")
        wait_for("its own API", lambda: ours("GET", "/mode") == {"mode": "IMPORT"})
        add(ours, 21, "cpc", "floor")
        self.assertIn("the id 21 stands for another schema", follow())

    def test_a_registry_is_followed_only_if_the_last_ones_ids_keep_their_meaning_although_no_reader_has_met_them(self) -> None:
        old, new, cluster = Cluster(), Cluster(), Cluster()
        for it in old, new, cluster:
            self.addCleanup(it.close)

        def add(registry: Cluster, number: int, *fields: str) -> None:
            api = Api(registry.address)
            api("PUT", "/mode?force=true", mode="IMPORT")
            schema = {"type": "record", "name": "Bid", "fields": [{"name": it, "type": "long"} for it in fields]}
            self.assertEqual(api.register(f"s{number:02}", json.dumps(schema), id=number), number)

        def follow(registry: Cluster, *options: str) -> str:
            return str(cluster.attempt("settings", "--schema-registry", f"http://{registry.address.split(',')[0]}", *options).stderr)

        for number in range(1, 12):
            for it in old, new:
                add(it, number, "cpc", f"floor{number}")
        self.assertEqual([follow(new), follow(old)], ["", ""])
        add(old, 12, "cpc", "floor")
        self.assertIn("the followed registry's schema 12", follow(new))
        add(new, 13, "cpc")
        self.assertIn("the followed registry's schema 12", follow(new))
        add(new, 12, "floor", "cpc")
        self.assertIn("the followed registry's schema 12", follow(new))
        self.assertEqual(follow(new, "--skip-registry-check"), "")


class Outage(unittest.TestCase):
    def test_an_outage_of_the_registry_delays_records_and_rejects_none(self) -> None:
        nodes = Processes(2, 1)
        self.addCleanup(nodes.close)
        nodes.boot("w1")
        run = nodes.run
        run("sql", "-e", "CREATE TABLE clicks (click_id STRING); CREATE TABLE ids (id STRING); SET 'partitions' = '1'; INSERT INTO ids SELECT * FROM clicks")
        [control], [data] = (it["replicas"] for it in json.loads(run("status", "--json"))["shards"])
        self.assertNotEqual(control, data)
        known = writer("avro", client(nodes.address(data)), "clicks", CLICK)({"click_id": "known", "impression_id": "", "ts": 0})
        # The data node is down while this one is registered, so only the control shard knows of it.
        wait_for("the node's copy", (nodes.disk(data) / "schemas").exists)
        nodes.stop(data, how=signal.SIGKILL)
        new = writer("avro", client(nodes.address(control)), "clicks", CLICK, ["country"])({"click_id": "new", "impression_id": "", "ts": 0})
        nodes.stop(control, how=signal.SIGKILL)
        nodes.start(data)
        produce(nodes.address(data), [("clicks", "", it, None) for it in [known, new, known]])

        def ids() -> list[str]:
            return [it["id"] for it in objects(run("stream", "read", "ids"))]

        wait_for("the task to wait", lambda: "waiting for the schema registry" in nodes.log("w1") and ids() == ["known"])
        nodes.start(control)
        wait_for("all rows", lambda: ids() == ["known", "new", "known"])
        self.assertEqual(run("stream", "read", "ids-rejects"), "")
