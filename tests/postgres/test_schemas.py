"""Avro and Protobuf fill a table as their JSON would. The records are encoded by hand, so their bytes are in plain sight."""

import json
import random
import time
import urllib.request
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any

from fixture import SinkFixture
from local_cluster import wait_for

LONG_NAME = "a_name_that_postgres_cuts_" + "x" * 50


def varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def avro(*values: int | bytes) -> bytes:
    return b"".join(varint(2 * it) if isinstance(it, int) else varint(2 * len(it)) + it for it in values)


def record(**fields: Any) -> str:
    return json.dumps({"type": "record", "name": "R", "fields": [{"name": name, "type": kind} for name, kind in fields.items()]})


class SchemaTest(SinkFixture):
    def register(self, subject: str, schema: str, kind: str = "AVRO") -> bytes:
        """Gives the frame that names the schema."""
        body = json.dumps({"schema": schema, "schemaType": kind}).encode()
        url = f"http://{self.cluster.address.split(',')[0]}/subjects/{subject}/versions"
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=30) as answer:
            return b"\0" + int(json.load(answer)["id"]).to_bytes(4)

    def test_each_field_is_read_as_its_column_needs(self) -> None:
        self.prepare("typed", f"userid text, at timestamptz, micros bigint, price numeric, token bytea, tags text[], extra jsonb, {LONG_NAME} int, later int DEFAULT 9")
        self.cluster.run(*self.command("--rejects", "typed-rejects"))
        time = {"type": "long", "logicalType": "timestamp-micros"}
        price = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}
        fields = {"userId": "string", "at": time, "micros": time, "price": price, "token": "bytes", "tags": {"type": "array", "items": "string"},
                  "extra": {"type": "map", "values": "long"}, LONG_NAME: "int"}
        frame = self.register("typed-value", record(**fields))
        rest = avro(1_500_001, 1_500_001, b"\x04\xe2", b"\0\xff", 1, b"t", 0, 1, b"k", 3, 0, 7)
        self.send((None, frame + avro(b"a") + rest), (None, frame + avro(b"cut short")), (None, b"\0\0\0\0\x09\x02"))
        self.send((None, avro(b"b") + rest), headers=[("__value_schema_id", frame)])
        row = (datetime(1970, 1, 1, 0, 0, 1, 500_001, UTC), 1_500_001, Decimal("12.50"), b"\0\xff", ["t"], {"k": 3}, 7, 9)
        self.expect([("a", *row), ("b", *row)])
        wait_for("both rejects", lambda: len(self.rejects()) == 2)
        self.assertEqual(sorted("not in the registry" if "registry" in it["error"] else it["error"][:23] for it in self.rejects()),
                         ["not in the registry", "the record is cut short"])

    def test_a_sink_sql_billing_and_a_search_agree_on_generated_rows_and_keys_in_every_format(self) -> None:
        self.prepare("impressions", "impression_id text PRIMARY KEY, advertiser text, cpc bigint")
        self.cluster.run("job", "start", "billing", "--partitions", "1")
        self.addCleanup(self.cluster.run, "job", "stop", "billing")
        self.cluster.run(*self.command("--key", "impression_id"))
        row = record(impression_id="string", advertiser="string", cpc="long", ts="long")
        union = json.dumps([{"type": "record", "name": "First", "fields": []}, json.loads(row)])
        proto = 'syntax = "proto3"; message R { map<string, string> m = 9; message S { string impression_id = 1; string advertiser = 2; int64 cpc = 3; int64 ts = 4; } }'
        plain, branch, message, framed = (self.register(f"row{at}", *it) for at, it in enumerate([(row,), (union,), (proto, "PROTOBUF"), ("{}", "JSON")]))
        text_key, json_key = self.register("impressions-key", '"string"'), self.register("key", '{"type": "string"}', "JSON")
        rng, now = random.Random(1), int(time.time() * 1000)
        rows = sorted((f"i{n:02}", "".join(rng.choices('a "é{}\\', k=rng.randrange(1, 20))), rng.randrange(1, 10**9)) for n in range(60))
        keys, records = {}, []
        for name, advertiser, cpc in rows:
            event, texts = {"impression_id": name, "advertiser": advertiser, "cpc": cpc, "ts": now}, [name.encode(), advertiser.encode()]
            fields = b"".join(bytes([tag, len(it)]) + it for tag, it in zip(b"\x0a\x12", texts, strict=True)) + b"\x18" + varint(cpc) + b"\x20" + varint(now)
            price = {"field": "cpc", "type": "int64"}
            keys[name] = rng.choice([name.encode(), text_key + avro(name.encode()), json_key + json.dumps(name).encode()])
            records.append((keys[name], rng.choice([
                event, framed + json.dumps(event).encode(), {"schema": {"type": "struct", "fields": [price]}, "payload": event},
                plain + avro(*texts, cpc, now), branch + avro(1, *texts, cpc, now), message + b"\4\0\0" + fields,
            ])))
        self.send(*records)
        self.expect(rows)
        for name, _, cpc in rows[:12]:
            self.assertIn(str(cpc), self.cluster.run("stream", "read", "impressions", "--key", json.dumps(name)))
        self.name = "clicks"
        self.send(*((name, {"click_id": name, "impression_id": name, "ts": now}) for name, _, _ in rows))
        wait_for("the charges", lambda: len(self.cluster.records("charges")) == len(rows))
        charges = [json.loads(it["value"]) for it in self.cluster.records("charges")]
        self.assertEqual(sorted((it["impression_id"], it["advertiser"], it["amount"]) for it in charges), rows)

        self.name = "impressions"
        self.send(*((keys[name], None) for name, _, _ in rows[30:]))
        self.expect(rows[:30])
        query = "CREATE TABLE impressions (impression_id STRING PRIMARY KEY, advertiser STRING, cpc BIGINT); SET 'execution.runtime-mode' = 'batch'; SELECT * FROM impressions"
        selected = [json.loads(it) for it in self.cluster.run("sql", "--json", "-e", query).splitlines() if it.startswith("{")]
        self.assertEqual(sorted((it["impression_id"], it["advertiser"], it["cpc"]) for it in selected), rows[:30])

    def test_a_tombstones_key_names_the_row_that_its_value_made(self) -> None:
        for at, (column, kind, is_record) in enumerate([("text", "string", True), ("text", "string", False), ("bytea", "bytes", True), ("bytea", "bytes", False)]):
            self.prepare(f"keyed{at}", f"id {column} PRIMARY KEY, n int")
            self.cluster.run(*self.command("--key", "id"))
            value = self.register(f"keyed{at}-value", record(id=kind, n="int"))
            key = self.register(f"keyed{at}-key", record(id=kind) if is_record else json.dumps(kind))
            self.send(*((key + avro(name), value + avro(name, n) if n else None) for name, n in [(b'"a', 1), (b"b", 2), (b'"a', 0), (b"b", 3)]))
            self.expect([("b" if column == "text" else b"b", 3)])

    def test_the_column_for_the_key_has_its_text_or_its_bytes(self) -> None:
        key = self.register("shown-key", '"string"') + avro(b"k")
        for column, expected in [("text", "k"), ("bytea", key)]:
            self.prepare(f"shown_{column}", f"_key {column} PRIMARY KEY, n int")
            self.cluster.run(*self.command("--key", "_key"))
            self.send((key, {"n": 1}))
            self.expect([(expected, 1)])

    def test_a_running_sink_follows_its_stream_to_bare_protobuf(self) -> None:
        self.prepare("bare", "id text, cpc bigint, kind text")
        self.cluster.run(*self.command())
        self.send((None, {"id": "json", "cpc": 1}))
        self.expect([("json", 1, None)])
        self.register("bare-value", 'syntax = "proto3"; enum Kind { BANNER = 0; VIDEO = 1; } message Click { string id = 1; int64 cpc = 2; Kind kind = 3; }', "PROTOBUF")
        self.cluster.run("stream", "alter", "bare", "--protobuf", "Click")
        self.send((None, b"\x0a\x01p\x18\x01"), (None, b""))
        self.expect([("", 0, "BANNER"), ("json", 1, None), ("p", 0, "VIDEO")])
