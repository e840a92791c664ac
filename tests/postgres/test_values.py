"""A value means the same in its column as in its record, and a key the same in a tombstone as in a row."""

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
