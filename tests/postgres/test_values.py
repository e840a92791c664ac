"""A value means the same in its column as in its record, and a key the same in a tombstone as in a row."""

import json

from fixture import SinkFixture
from local_cluster import wait_for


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
        for key, field in (('"abc"', "abc"), *((it, it) for it in ("plain", r"\x0102", r"\x01 03", r"\x", r"a\b", r"c\\d", r"e\001"))):
            self.send((key, {"id": field}), (key, None))
        self.send((None, {"id": "end"}))
        self.expect([(b"end",)])

    def test_keys_of_bytes_that_differ_by_a_backslash_name_different_rows(self) -> None:
        self.prepare("paths", "id bytea PRIMARY KEY, n int")
        self.cluster.run(*self.command("--key", "id"))
        self.send((r"a\b", {"n": 1}), (r"a\\b", {"n": 2}), (r"a\\b", None), ("end", {"n": 3}))
        self.expect([(rb"a\b", 1), (b"end", 3)])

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

    def test_a_time_without_an_offset_is_in_utc_whatever_the_sessions_zone(self) -> None:
        self.prepare("zoned", "at timestamptz PRIMARY KEY, zone text DEFAULT current_setting('TimeZone')")
        self.cluster.run(*self.command("--key", "at", url=self.postgres.url("?options=-c%20TimeZone%3DAsia/Tokyo")))
        times = ["1970-01-01", "1970-01-01 00:00:01.000", "1970-01-01T00:01", "19700101T000200", "1970-01-01 00:00-01", "1970-01-01 02:00"]
        self.send(*[(None, {"at": at}) for at in times], (times[-1], None))
        self.expect([(seconds, "Asia/Tokyo") for seconds in (0, 1, 60, 120, 3600)], "(SELECT extract(epoch FROM at), zone FROM zoned) t")

    def test_an_offset_after_gmt_lies_to_the_east_and_is_refused_in_a_key(self) -> None:
        self.prepare("eastward", "id timestamp PRIMARY KEY, at timestamptz, hour time, raw bytea")
        self.cluster.run(*self.command("--key", "id", "--rejects", "eastward-rejects"))
        times = ["1970-01-01 09:00:00 GMT+08:00", "1970-01-01 02:00:00 GMT+0100", "1970-01-01T03:00:00+02:00", "1970-01-01 00:00:00 Etc/GMT+1"]
        self.send((None, {"id": times[0]}), *((None, {"id": n, "at": at, "hour": at, "raw": r"\xyz"}) for n, at in enumerate(times)))
        self.expect([(3600, "01:00:00", rb"\xyz")] * len(times), "(SELECT extract(epoch FROM at), hour::text, raw FROM eastward) t")
        self.assertEqual([it["offset"] for it in self.rejects()], [0])

    def test_an_offset_after_gmt_lies_to_the_east_in_a_time_with_an_offset_and_in_a_range(self) -> None:
        self.postgres.sql("CREATE TYPE hours AS RANGE (subtype = timetz)")
        self.prepare("spans", "hour timetz, span tstzrange, spans tstzmultirange, shift hours, note text")
        self.cluster.run(*self.command())
        span = '["1970-01-01 09:00 GMT+08:00","1970-01-01 03:00 UTC+0100")'
        self.send((None, {"hour": "09:00 GMT+08:00", "span": span, "spans": f"{{{span}}}", "shift": '["09:00 GMT+8",)', "note": "GMT+8"}))
        columns = "hour::text, extract(epoch FROM lower(span)) a, extract(epoch FROM upper(spans)) b, lower(shift)::text, note"
        self.expect([("09:00:00+08", 3600, 7200, "09:00:00+08", "GMT+8")], f"(SELECT {columns} FROM spans) t")

    def test_a_type_without_a_zone_gets_a_time_in_utc_however_its_offset_is_written(self) -> None:
        self.prepare("zoneless", "at timestamp PRIMARY KEY, day date, hour time, ats timestamp[], zone text DEFAULT current_setting('TimeZone')")
        self.cluster.run(*self.command("--key", "at", "--rejects", "zoneless-rejects", url=self.postgres.url("?options=-c%20TimeZone%3DAsia/Tokyo")))
        times = ["2027-01-05 04:30:00", "2027-01-05T04:30:00Z", "2027-01-04T23:30:00-05:00", "2027-01-04 23:30 America/New_York",
                 "Mon, 04 Jan 2027 23:30:00 -0500", "Jan 5 2027 04:30"]
        for count, at in enumerate(times, 1):
            self.send(("2027-01-05T13:30:00+09:00", None), (None, {"at": "soon"}), (None, {"at": at, "day": at, "hour": "23:30-05", "ats": [at] * count}))
            self.expect([("2027-01-05 04:30:00", "2027-01-05", "04:30:00", count, True, "Asia/Tokyo")],
                        "(SELECT at::text, day::text, hour::text, cardinality(ats), at = ALL(ats), zone FROM zoneless) t")
        self.assertEqual(len(self.rejects()), len(times))

    def test_an_array_of_times_is_in_utc_and_keeps_its_shape(self) -> None:
        self.prepare("rota", "n int, hours time[]")
        self.cluster.run(*self.command("--rejects", "rota-rejects", url=self.postgres.url("?options=-c%20TimeZone%3DAsia/Tokyo")))
        hours = [[["23:30-05", None], ["24:00", "1:02:03.5+01:30"]], "[10:11]={08:00Z,4:00pm EST}", [], [None], ["08:00"], ["%s"], ["00:00Z"]]
        self.send(*[(None, {"n": n, "hours": it}) for n, it in enumerate(hours)])
        self.expect([(0, "{{04:30:00,NULL},{24:00:00,23:32:03.5}}"), (1, "[10:11]={08:00:00,21:00:00}"), (2, "{}"), (3, "{NULL}"), (4, "{08:00:00}"), (6, "{00:00:00}")],
                    "(SELECT n, hours::text FROM rota) t")

    def test_a_record_is_read_as_jobs_read_it_and_a_long_name_as_postgres_reads_it(self) -> None:
        name = "стоимость_клика_с_учётом_комиссии_агентства"
        self.prepare("prices", f"{name} bigint PRIMARY KEY")
        self.cluster.run(*self.command("--key", name))
        self.send(*[(None, f'{prefix}{{"{name}":{number}}}') for prefix, number in (("\0\0\0\0\7", "1"), ("\ufeff", "2"), ("", "3.0"), ("", "4E0"))],
                  (f'\0\0\0\0\7{{"{name}":2.0}}', None))
        self.expect([(1,), (3,), (4,)])

    def test_no_text_is_cut_in_silence_but_for_spaces_which_a_tombstone_loses_too(self) -> None:
        self.prepare("clipped", 'id varchar(2) PRIMARY KEY, label name, flag "char"')
        self.cluster.run(*self.command("--key", "id", "--rejects", "clipped-rejects"))
        self.send(("a   ", {"flag": "y"}), ("a   ", None), ("b", {"label": "x" * 64}), ("c", {"flag": "yes"}), ("de", {"flag": "y"}), ("def ", None))
        self.send(("z", {"flag": "n"}))
        self.expect([("de", None, "y"), ("z", None, "n")])
        self.assertEqual([it["offset"] for it in self.rejects()], [2, 3])

    def test_an_appended_row_does_not_get_round_the_tables_rules(self) -> None:
        self.prepare("ruled", "n int")
        self.postgres.sql("CREATE TABLE negatives (n int); CREATE RULE aside AS ON INSERT TO ruled WHERE NEW.n < 0 DO INSTEAD INSERT INTO negatives VALUES (NEW.n)")
        self.cluster.run(*self.command())
        self.send((None, {"n": -1}), (None, {"n": 1}))
        self.expect([(1,)])
        self.expect([(-1,)], "negatives")

    def test_a_time_may_be_any_whole_number_and_a_name_of_any_case(self) -> None:
        self.prepare("spelled", '"été" timestamptz, _timestamp timestamptz')
        self.cluster.run(*self.command())
        self.send(*[(None, f'{{"ÉTÉ":{ms},"_timestamp":0.5}}') for ms in ("-1000", "2000.0", "1.7E12")])
        self.expect([(-1,), (2,), (1_700_000_000,)], '(SELECT extract(epoch FROM "été") FROM spelled) t')

    def test_text_with_a_zero_byte_fits_once_its_column_is_of_bytes(self) -> None:
        self.prepare("zeroed", "id text")
        self.cluster.run(*self.command())
        self.send((None, {"id": "a\0"}), (None, {"id": r"b\c"}), (None, {"id": r"c\001"}))
        self.await_error("bytea")
        self.postgres.sql("ALTER TABLE zeroed ALTER id TYPE bytea USING convert_to(id, 'UTF8')")
        self.expect([(b"a\0",), (rb"b\c",), (b"c\1",)])

    def test_connects_values_are_read_by_their_schema_here_and_in_sql(self) -> None:
        def wrapped(**payload: object) -> str:
            return json.dumps({"schema": {"type": "struct", "fields": fields}, "payload": payload})

        day, time = ({"type": "int32", "name": f"org.apache.kafka.connect.data.{name}"} for name in ("Date", "Time"))
        cents = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}
        fields = [cents | {"field": "amount"}, {"type": "bytes", "field": "token"}, time | {"field": "opens"}, day | {"field": "days"},
                  {"type": "array", "items": day, "field": "due"}]
        self.prepare("items", "amount numeric PRIMARY KEY, token bytea, opens time, days int, due date[]")
        self.cluster.run(*self.command("--key", "amount"))
        self.send((None, wrapped(amount="BOI=")), (json.dumps({"schema": cents, "payload": "BOI="}), None),
                  (None, wrapped(amount="1234", token="AQID", opens=120_000, days=20822, due=[20822])))
        self.expect([(r'(-26588.24,"\\x010203",00:02:00,20822,{2027-01-04})',)], "(SELECT items::text FROM items) t")
        query = "SET 'execution.runtime-mode' = 'batch'; CREATE TABLE items (amount DECIMAL(12, 2) PRIMARY KEY); SELECT amount FROM items"
        self.assertEqual(json.loads(self.cluster.run("sql", "--json", "-e", query)), {"amount": -26588.24})

    def test_known_issue_text_with_a_zero_byte_stops_a_sink_whose_column_is_text(self) -> None:
        self.prepare("zero_in_text", "id text")
        self.cluster.run(*self.command())
        self.send((None, {"id": "a\0b"}))
        wait_for("a row or its refusal", lambda: self.postgres.sql("TABLE zero_in_text") or "U+0000" in str(self.show()), 30)
        with self.assertRaisesRegex(AssertionError, "only a bytea or json column can hold"):
            self.assertEqual(len(self.postgres.sql("TABLE zero_in_text")), 1, self.await_error("U+0000"))

    def test_an_error_takes_no_part_of_a_value_for_a_columns_name(self) -> None:
        self.prepare("misquoted", "note jsonb")
        self.cluster.run(*self.command())
        self.send((None, {"note": "line 3, column 7 of ann@example.com\0"}))
        self.assertNotIn("ann@", self.await_error("does not fit"))
