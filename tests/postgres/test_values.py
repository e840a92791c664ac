"""A value means the same in its column as in its record, and a key the same in a tombstone as in a row."""

import json

from fixture import SinkFixture


class ValueTest(SinkFixture):
    def test_a_tombstones_key_is_rounded_as_its_rows_was(self) -> None:
        self.postgres.sql("CREATE DOMAIN cents AS numeric(10, 2); CREATE DOMAIN price AS cents")
        for at, (kind, key) in enumerate([("timestamptz(0)", "1600"), ("numeric(10, 2)", "0.30000004"), ("price", "0.30000004")]):
            self.prepare(f"rounded{at}", f"id {kind} PRIMARY KEY, note text")
            self.cluster.run(*self.command("--key", "id"))
            self.send((key, {"note": "deleted"}), (key, None), ("5000", {"note": "end"}))
            self.expect([("end",)], f"(SELECT note FROM {self.name}) t")

    def test_a_type_is_known_through_all_its_domains(self) -> None:
        self.postgres.sql("CREATE DOMAIN doc AS jsonb; CREATE DOMAIN report AS doc; CREATE DOMAIN instant AS timestamp")
        self.prepare("domains", "r report, times instant[]")
        self.cluster.run(*self.command())
        self.send((None, {"r": "123", "times": [1000]}))
        self.expect([("123", "1970-01-01 00:00:01")], "(SELECT r, times[1]::text FROM domains) t")

    def test_a_tombstone_names_bytes_as_its_rows_field_did(self) -> None:
        self.prepare("tokens", "id bytea PRIMARY KEY")
        self.cluster.run(*self.command("--key", "id"))
        for key, field in (('"abc"', "abc"), ("plain", "plain"), (r"\x0102", r"\x0102")):
            self.send((key, {"id": field}), (key, None))
        self.send((None, {"id": "end"}))
        self.expect([(b"end",)])

    def test_a_key_from_sql_is_not_taken_for_json(self) -> None:
        self.name = "rare"
        self.cluster.run("sql", "-e", """SET 'partitions' = '1'; CREATE TABLE searches (phrase STRING); CREATE TABLE rare (phrase STRING PRIMARY KEY);
                                         INSERT INTO rare SELECT phrase FROM searches GROUP BY phrase HAVING COUNT(*) = 1""")
        self.postgres.sql('CREATE TABLE rare (phrase text COLLATE "C" PRIMARY KEY)')
        self.cluster.run("sink", "create", "rare-copy", *self.command("--key", "phrase")[3:])
        phrases = ['"x"', "x", '{"phrase":"x"}', "{}"]
        for sent, left in ((phrases, phrases), ([it for it in phrases if it != "x"], ["x"])):
            self.cluster.run("stream", "write", "searches", *(json.dumps({"phrase": it}) for it in sent))
            self.expect([(it,) for it in left])
