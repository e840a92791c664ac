"""What a sink does with records and options, against a real Postgres."""

import datetime
import json
import os
import random
import re
import subprocess
import time
import urllib.request
from pathlib import Path

from fixture import SinkFixture
from local_cluster import ROOT, TAGLINE, wait_for
from servers import PASSWORD


class GuideFixture(SinkFixture):
    def follow_guides(self, *names: str) -> None:
        """Runs their commands in one shell. Its output must have each of their blocks of text, in which `...` stands for anything on a line."""
        guides = "".join((ROOT / f"docs/{name}.md").read_text() for name in names)
        script = "".join(re.findall(r"```sh\n(.*?)```", guides, re.DOTALL))
        path = f"{Path(TAGLINE).parent}:{self.cluster.environment['PATH']}"
        environment = self.cluster.environment | {"DATABASE_URL": self.postgres.url(), "PATH": path}
        output = subprocess.check_output(["bash", "-euc", script], env=environment, text=True, timeout=90 * len(names))
        for expected in re.findall(r"```text\n(.*?)```", guides, re.DOTALL):
            self.assertRegex(output, r"\s+".join(".*".join(map(re.escape, word.split("..."))) for word in expected.split()))


class MonthTest(GuideFixture):
    """It makes the tables of the other guide, so it has a database of its own."""

    def test_the_guide_to_a_months_close_prints_what_it_says(self) -> None:
        self.follow_guides("charges-into-postgres", "closing-a-month")


class SinkTest(GuideFixture):
    def test_the_guide_prints_what_it_says_and_its_table_takes_any_charge(self) -> None:
        self.follow_guides("charges-into-postgres")
        for table in ("charges", "unbilled", "outcomes"):
            plan = str(self.postgres.sql(f"EXPLAIN SELECT * FROM {table} WHERE click_id = 'c1'"))
            self.assertTrue("click_id_idx" in plan and "Seq Scan" not in plan, plan)

        self.name = "invoices"
        ids = ["a\0", r"a\u0000", "a", r"\x61", r"\xZZ", '"\t\n', "é\U0001f600", "".join(map(chr, random.Random(1).choices(range(32), k=500))),
               "a␀0", "a␀", "\0" * 500]
        for is_escaped in (False, True):
            events = [{"click_id": it, "impression_id": f"{it}{is_escaped}", "advertiser": it, "cpc": 10**9, "ts": int(time.time() * 1000)} for it in ids]
            for stream in ("impressions", "clicks"):
                self.cluster.run("stream", "write", stream, *(json.dumps(it, ensure_ascii=is_escaped) for it in events))
        self.expect([(2, len(ids) + 1)], "(SELECT n, count(*) FROM (SELECT count(*) n FROM charges GROUP BY advertiser) t GROUP BY 1) t")
        stored = self.postgres.sql("SELECT advertiser, click_id FROM charges WHERE advertiser <> 'acme'")
        unescaped = [tuple(re.sub("␀(.)", lambda found: found[1].replace("0", "\0"), it) for it in row) for row in stored]
        self.assertCountEqual(unescaped, [(it, it) for it in ids] * 2)

    def test_fields_go_to_columns_of_any_type(self) -> None:
        self.prepare("kinds", "id serial, t text, n numeric, ok boolean, at timestamptz, doc jsonb, tags text[], d int DEFAULT 5, "
                              "twice int GENERATED ALWAYS AS (d * 2) STORED, _key bytea")
        text = 'a\tb\n\\.\n\\N "é" \U0001f600'
        self.send(("k", {"t": text, "n": 2**70, "ok": True, "at": 1500, "doc": {"a": [text]}, "tags": [text, None, "NULL"], "d": 1, "other": 1}),
                  (None, {"t": "", "at": "1970-01-01T01:00:01.5+01"}), (None, {"d": None}))
        self.cluster.run(*self.command())
        at = datetime.datetime.fromtimestamp(1.5, datetime.UTC)
        self.expect([(1, text, 2**70, True, at, {"a": [text]}, [text, None, "NULL"], 1, 2, b"k"),
                     (2, "", None, None, at, None, None, 5, 10, None), (3, *[None] * 9)])

    def test_names_are_only_names(self) -> None:
        self.prepare("names", "n int")
        table, column = '"Odd.schema"."it\'s ""a""; table --"', '"a"") $1; --"'
        self.postgres.sql(f'CREATE SCHEMA "Odd.schema"; CREATE TABLE {table} ({column} text PRIMARY KEY, "select" int)')
        self.send(("x", {'a") $1; --': "x", "select": 1}))
        self.cluster.run(*self.command(table='Odd.schema.it\'s "a"; table --'))
        self.expect([("x", 1)], table)
        self.cluster.run("sink", "remove", "names")
        self.cluster.run(*self.command("--key", 'a") $1; --', table='Odd.schema.it\'s "a"; table --'))
        self.send(("x", None), ("y", {"select": 2}))
        self.expect([("y", 2)], table)

    def test_upserts_and_tombstones_take_effect_in_order(self) -> None:
        self.prepare("latest", "id int PRIMARY KEY, n int", "--partitions", "3")
        self.cluster.run(*self.command("--key", "id", "--tasks", "2"))
        changes = [(n * n % 101, None if n % 3 == 0 else n) for n in range(5_000)]
        self.send(*[(str(key), n and {"n": n}) for key, n in changes])
        self.expect(sorted((key, n) for key, n in dict(changes).items() if n))

    def test_a_compacted_stream_gives_its_survivors_and_then_every_record(self) -> None:
        self.prepare("prices", "id int PRIMARY KEY, n int", "--cleanup", "compact")
        latest: dict[int, int | None] = {}
        # The second sink goes on in the middle of the survivors.
        for keys in (range(10), range(5, 15)):
            for n in (1, 2, 3, 4):
                changes = {key: None if n == 4 and key == keys[3] else n + keys[0] for key in keys}
                self.send(*[(str(key), n and {"n": n, "padding": os.urandom(4_000).hex()}) for key, n in changes.items()])
                latest |= changes
            wait_for("compaction", lambda: len(self.cluster.records("prices")) < 40)
            self.cluster.run(*self.command("--key", "id"))
            self.send((str(keys[0]), {"n": 99}))
            latest[keys[0]] = 99
            self.expect(sorted((key, n) for key, n in latest.items() if n))
            self.cluster.run("sink", "remove", "prices")

    def test_a_record_that_does_not_fit_stops_it_until_the_table_is_altered(self) -> None:
        self.prepare("narrow", "n smallint")
        self.cluster.run(*self.command())
        self.send(*[(None, {"n": n}) for n in (1, 2, 70_000, 3)])
        error = wait_for("the error", lambda: self.show()["tasks"][0]["error"])
        self.assertRegex(error, "offset 2 of partition 0 does not fit: .*out of range.*, in column n")
        self.expect([(1,), (2,)])
        wait_for("its lag", lambda: (self.show()["state"], self.show()["lag"]) == ("failed", 2))
        self.postgres.sql("ALTER TABLE narrow ALTER n TYPE int")
        self.expect([(1,), (2,), (3,), (70_000,)])
        wait_for("its recovery", lambda: (self.show()["state"], self.show()["lag"]) == ("running", 0))
        self.postgres.sql("TRUNCATE narrow; ALTER TABLE narrow ADD added int")
        self.send((None, {"n": 4, "added": 5}))
        self.expect([(4, 5)])

    def test_records_that_do_not_fit_go_to_a_stream_if_asked(self) -> None:
        for name, options in (("appended", []), ("upserted", ["--key", "n"])):
            self.prepare(name, "n int PRIMARY KEY CHECK (n < 9), t varchar(2) UNIQUE DEFERRABLE INITIALLY DEFERRED")
            self.cluster.run(*self.command("--rejects", f"{name}-rejects", *options))
            values = [{"n": 1, "t": "a"}, "not json", {"n": "x"}, {"n": 2}, {"n": 9}, {"n": 3, "t": "long"}, {"n": 4, "t": "a"},
                      {"n": 5, "t": "\0"}, None, {"m": 6}, {"n": 7}]
            self.send(*[(None, value) for value in values])
            self.expect([(1, "a"), (2, None), (7, None)])
            rejects = [json.loads(record["value"]) for record in self.cluster.records(f"{name}-rejects")]
            self.assertEqual([reject["offset"] for reject in rejects], [1, 2, 4, 5, 6, 7, 8, 9])
            self.assertEqual(rejects[0]["value"], "not json")

    def test_a_reason_quotes_no_value_since_any_user_may_see_a_status(self) -> None:
        for name, options in (("discreet", []), ("discreet_keyed", ["--key", "n"])):
            self.prepare(name, "n smallint PRIMARY KEY, words tsvector")
            self.cluster.run(*self.command("--rejects", f"{name}-rejects", *options))
            values = [{"n": 'card: "4111"'}, {"n": 4111_1111}, '"4111"', {"n": 2, "words": "'4111"}, {"n": 1}]
            self.send(*[(None, value) for value in values])
            self.expect([(1, None)])
            reasons = [json.loads(record["value"])["error"] for record in self.cluster.records(f"{name}-rejects")]
            self.assertEqual(["4111" in reason for reason in reasons], [False] * 4, reasons)

    def test_a_new_sink_goes_on_where_the_table_stopped(self) -> None:
        self.prepare("again", "n int", "--partitions", "2")
        self.send(*[(str(n), {"n": n}) for n in range(10)])
        self.cluster.run(*self.command())
        self.expect([(n,) for n in range(10)])
        self.cluster.run("sink", "remove", "again")
        self.send(("10", {"n": 10}))
        self.cluster.run(*self.command("--tasks", "2"))
        self.expect([(n,) for n in range(11)])
        self.postgres.sql("DROP TABLE again; CREATE TABLE again (n int)")
        self.send(("11", {"n": 11}))
        advice = wait_for("the error", lambda: re.search("DELETE FROM .*?;", self.cluster.run("sink", "show", "again")))
        self.postgres.sql(advice[0])
        self.expect([(n,) for n in range(12)])

    def test_records_are_held_for_a_stopped_sink_and_missed_ones_are_named(self) -> None:
        self.prepare("brief", "n int", "--retention", "1s")
        self.cluster.run(*self.command("--rewind", "0s"))
        self.cluster.run("job", "stop", "brief")
        self.send((None, {"n": 1}))
        # By the time that a later record has expired elsewhere, the first would have too.
        self.cluster.run("stream", "create", "unread", "--retention", "1s")
        self.cluster.run("stream", "write", "unread", "record")
        wait_for("expiry", lambda: self.is_empty("unread"))
        self.cluster.run(*self.command("--rewind", "0s"))
        self.expect([(1,)])
        self.cluster.run("sink", "remove", "brief")
        own = "SELECT 1 FROM pg_stat_activity, tagline_sink_progress WHERE target = 'brief'::regclass AND application_name = 'tagline sink ' || fence"
        wait_for("its connection to end", lambda: not self.postgres.sql(own))
        self.send((None, {"n": 2}), (None, {"n": 3}))
        wait_for("expiry", lambda: self.is_empty("brief"))
        self.cluster.run(*self.command())
        advice = wait_for("the error", lambda: re.search("table lacks .* offsets 1 to 2 .*(UPDATE .*;)", self.cluster.run("sink", "show", "brief")))
        self.postgres.sql(advice[1])
        self.send((None, {"n": 4}))
        self.expect([(1,), (4,)])

    def test_it_follows_a_partition_to_another_shard_and_leaves_a_drained_worker(self) -> None:
        self.prepare("moved", "n int")
        self.cluster.run(*self.command("--rejects", "moved-rejects"))
        self.send((None, {"n": 1}), (None, "bad"))
        self.expect([(1,)])
        task = self.show()["tasks"][0]
        self.cluster.run("shard", "move", "--job", "moved", "--task", "copy-0", "--to", str(3 - task["shard"]))
        self.addCleanup(self.cluster.run, "drain", str(task["worker"]), "--undo")
        self.cluster.run("drain", str(task["worker"]))
        self.send((None, {"n": 2}), (None, "bad"))
        self.expect([(1,), (2,)])
        self.assertEqual(len(self.cluster.records("moved-rejects")), 2)

    def test_a_sink_that_cannot_work_is_not_created(self) -> None:
        self.prepare("refused", "n int")
        self.postgres.sql("CREATE UNLOGGED TABLE fleeting (n int)")
        self.assert_refused(self.command(table="missing"), 'there is no table "missing"')
        self.assert_refused(self.command(table="fleeting"), "not a logged table")
        self.assert_refused(self.command("--key", "m"), 'no column "m"')
        self.assert_refused(self.command("--key", "n"), "no unique")
        self.assert_refused(self.command("--tasks", "2"), "takes 1 to 1 tasks")
        self.assert_refused(self.command(url=self.postgres.url(password=PASSWORD + "x")), "password authentication failed")
        self.assert_refused(self.command(url=self.postgres.url(password="a@" + PASSWORD)), "percent-encoded")

    def test_a_sink_that_is_not_created_leaves_its_stream_of_rejects_as_it_was(self) -> None:
        def can_be_filled(stream: str) -> bool:
            tables = f"CREATE TABLE undone (n INT); CREATE TABLE {stream} (n INT)"
            done = self.cluster.attempt("sql", "-e", f"{tables}; INSERT INTO {stream} SELECT n FROM undone")
            if done.returncode == 0:
                self.cluster.run("job", "remove", stream)
            return done.returncode == 0

        self.prepare("undone", "n int")
        self.cluster.run("stream", "create", "unused")
        self.assertTrue(can_be_filled("used"))
        for stream in ("unmade", "unused", "used"):
            self.assert_refused(self.command("--rejects", stream, table="missing"), "not created")
        self.assertNotIn("unmade", self.cluster.run("stream", "list"))
        self.assertEqual([can_be_filled("unused"), can_be_filled("used")], [True, False])

    def test_tls_checks_what_sslmode_says(self) -> None:
        self.prepare("secured", "n int")
        ours, other = (f"&sslrootcert={self.postgres.folder}/{name}.pem" for name in ("ca", "other-ca"))
        self.assert_refused(self.command(url=self.postgres.url("?sslmode=disable")), "no encryption")
        self.assert_refused(self.command(url=self.postgres.url("?sslmode=verify-full")), "certificate")
        self.assert_refused(self.command(url=self.postgres.url("?sslmode=verify-ca" + other)), "UnknownIssuer")
        self.assert_refused(self.command(url=self.postgres.url("?sslmode=verify-full" + ours, "127.0.0.1")), "not valid for name")
        itself = f"&sslrootcert={self.postgres.folder}/data/server.crt"
        for n, (mode, host) in enumerate([("verify-full" + ours, "localhost"), ("verify-ca" + ours, "127.0.0.1"), ("verify-full" + itself, "localhost")]):
            self.send((None, {"n": n}))
            self.cluster.run(*self.command(url=self.postgres.url(f"?sslmode={mode}", host)))
            self.expect([(0,), (1,), (2,)][: n + 1])
            self.cluster.run("sink", "remove", "secured")

    def test_a_file_of_certificates_may_have_byte_order_marks(self) -> None:
        self.prepare("marked", "n int")
        path = self.postgres.folder / "marked.pem"
        path.write_bytes(b"".join(b"\xef\xbb\xbf" + path.with_stem(name).read_bytes().replace(b"\n", b"\r\n") for name in ("other-ca", "ca")))
        self.cluster.run(*self.command(url=self.postgres.url(f"?sslmode=verify-full&sslrootcert={path}")))
        self.send((None, {"n": 1}))
        self.expect([(1,)])

    def test_the_password_can_be_changed_and_is_shown_nowhere(self) -> None:
        self.prepare("quiet", "n int")
        self.cluster.run(*self.command())
        self.cluster.attempt(*self.command(url=self.postgres.url(password=PASSWORD + "x")))
        wait_for("the error", lambda: "password authentication failed" in str(self.show()))
        commands = [["status"], ["sink", "list"], ["sink", "show", "quiet"], ["job", "list"], ["job", "show", "quiet"]]
        shown = [self.cluster.run(*command, *form) for command in commands for form in ([], ["--json"])]
        shown += [urllib.request.urlopen(f"http://{self.cluster.address}/{page}").read().decode() for page in ("api/overview", "metrics")]
        logs = "".join(log.read_text() for log in self.cluster.folder.glob("**/*.log"))
        self.assertIn("password authentication failed", logs)
        self.assertNotIn(PASSWORD, "".join(shown) + logs)
        self.cluster.attempt(*self.command(url=self.postgres.url().replace(":" + PASSWORD, "")), PGPASSWORD=PASSWORD)
        self.send((None, {"n": 1}))
        self.expect([(1,)])
