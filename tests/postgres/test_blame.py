"""A record is rejected just if it is itself at fault."""

import itertools

from fixture import SinkFixture
from local_cluster import wait_for


class BlameTest(SinkFixture):
    def start(self, *options: str) -> None:
        self.cluster.run(*self.command("--rejects", f"{self.name}-rejects", *options))

    def assert_rejected(self, *offsets: int) -> None:
        self.assertEqual([it["offset"] for it in self.rejects()], list(offsets))

    def test_a_fault_of_the_table_rejects_no_record(self) -> None:
        self.postgres.sql("""CREATE SEQUENCE wide START 3000000000;
            CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (1); RETURN NEW; END'""")
        for name, column, fault, error, cure in [
            ("spent", "serial", "SELECT setval('spent_id_seq', 2147483647)", "maximum value", "ALTER SEQUENCE spent_id_seq RESTART"),
            ("overflowed", "int DEFAULT nextval('wide')", "SELECT", "out of range", "ALTER TABLE overflowed ALTER id TYPE bigint"),
            ("behind", "serial UNIQUE", "INSERT INTO behind SELECT generate_series(1, 9999)", "duplicate key", "DELETE FROM behind"),
            ("audited", "int", "CREATE TRIGGER a BEFORE INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit()", "trail", "CREATE TABLE trail (n int)"),
        ]:
            self.prepare(name, f"id {column}, n int")
            self.postgres.sql(fault)
            self.start()
            self.send((None, {"n": 1}), (None, {"n": "bad"}), (None, {"n": 2}))
            self.await_error(error)
            self.postgres.sql(cure)
            self.expect([(1,), (2,)], f"(SELECT n FROM {name}) t")
            self.assert_rejected(1)

    def test_nor_does_a_missing_partition_or_policy_or_a_constraint_that_no_field_reaches(self) -> None:
        self.postgres.sql("""CREATE TABLE batches (id int PRIMARY KEY); CREATE TABLE copies (id serial UNIQUE, n int, who text NOT NULL);
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO copies (n) VALUES (NEW.n); RETURN NEW; END'""")
        partition, trigger = "CREATE TABLE {0}_rest PARTITION OF {0} DEFAULT", "CREATE TRIGGER k AFTER INSERT ON {0} FOR EACH ROW EXECUTE FUNCTION keep()"
        for name, table, error, cure in [
            ("by_default", ", at date DEFAULT now()) PARTITION BY RANGE (at)", "no partition", partition),
            ("by_field", ") PARTITION BY RANGE (n)", "no partition", partition),
            ("outdated", ", at date DEFAULT now() CONSTRAINT past CHECK (at < '2021-01-01'))", "past", "ALTER TABLE {0} DROP CONSTRAINT past"),
            ("batched", ", batch int DEFAULT 7 REFERENCES batches)", "foreign key", "INSERT INTO batches VALUES (7)"),
            ("unset", ", who text NOT NULL DEFAULT nullif('', ''))", "not-null", "ALTER TABLE {0} ALTER who SET DEFAULT ''"),
            ("copied", f"); {trigger}", "not-null", "ALTER TABLE copies ALTER who SET DEFAULT ''"),
            ("recopied", f"); {trigger}; INSERT INTO copies (id) SELECT generate_series(100, 9999); SELECT setval('copies_id_seq', 100)",
             "duplicate key", "DELETE FROM copies"),
            ("closed", "); ALTER TABLE {0} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "no policy for INSERT", "CREATE POLICY p ON {0} USING (true)"),
        ]:
            with self.subTest(name):
                self.name = name
                self.postgres.sql(f"CREATE TABLE {name} (n int{table.format(name)}")
                self.cluster.run("stream", "create", name)
                self.start()
                self.send((None, {"n": 1}), (None, {"n": "bad"}), (None, {"n": 2}))
                self.await_error(error)
                self.postgres.sql(cure.format(name))
                self.expect([(1,), (2,)], f"(SELECT n FROM {name}) t")
                self.assert_rejected(1)

    def test_nor_does_a_trigger_or_a_rule_that_fails_by_itself(self) -> None:
        self.postgres.sql("CREATE TABLE rates (rate int); CREATE TABLE sums (n int UNIQUE, note varchar(3), kind text CHECK (kind <> 'new')); INSERT INTO sums VALUES (0)")
        faults = [("divided", "PERFORM NEW.n / count(*) FROM rates", "division by zero"), ("strict", "SELECT rate INTO STRICT NEW.n FROM rates", "no rows"),
                  ("long", "INSERT INTO sums (note) VALUES (TG_OP)", "too long"), ("checked", "INSERT INTO sums (kind) VALUES ('new')", "check constraint"),
                  ("doubled", "INSERT INTO sums VALUES (0)", "duplicate key"), ("ruled", "", "check constraint")]
        for (fault, code, error), (when, options) in itertools.product(faults, [("BEFORE", []), ("AFTER", []), ("AFTER", ["--key", "n"])]):
            if not code and (when, options) != ("AFTER", []):
                continue
            name = f"{fault}_{when.lower()}_{len(options)}"
            with self.subTest(name):
                self.prepare(name, "n int PRIMARY KEY CHECK (n > 0), other int")
                self.postgres.sql(f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {code}; RETURN NEW; END $$;
                    CREATE TRIGGER t {when} INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION {name}()""" if code else
                    f"CREATE RULE t AS ON INSERT TO {name} DO ALSO INSERT INTO sums (kind) VALUES ('new')")
                self.start(*options)
                self.send((None, {"n": 1}), (None, {"n": -1}), (None, {"n": 2}))
                self.await_error(error)
                self.postgres.sql(f"DROP {'TRIGGER' if code else 'RULE'} t ON {name}")
                self.expect([(1, None), (2, None)])
                self.assert_rejected(1)

    def test_a_record_with_two_faults_is_rejected_whichever_postgres_meets_first(self) -> None:
        self.prepare("twice", "note varchar(2), n int")
        self.start()
        self.send((None, {"note": "long", "n": "bad"}), (None, {"note": "long"}), (None, {"n": 1}))
        self.expect([(None, 1)])
        self.assert_rejected(0, 1)

    def test_a_server_that_logs_parameters_has_the_same_records_rejected(self) -> None:
        url = self.postgres.url("?options=-c%20log_parameter_max_length_on_error%3D64")
        for name, options in (("logged", []), ("logged_keyed", ["--key", "n"])):
            self.prepare(name, "n int PRIMARY KEY CHECK (n > 0)")
            self.cluster.run(*self.command("--rejects", f"{name}-rejects", *options, url=url))
            self.send(*[(None, {"n": n}) for n in (1, -1, 2)])
            self.expect([(1,), (2,)])
            self.assert_rejected(1)

    def test_a_constraint_that_a_field_reaches_rejects_its_record(self) -> None:
        self.postgres.sql("CREATE TABLE shops (id int PRIMARY KEY); INSERT INTO shops VALUES (1)")
        self.prepare("sales", """n int PRIMARY KEY, shop int DEFAULT 1 REFERENCES shops, code text NOT NULL, at date DEFAULT now(),
                                 twice int GENERATED ALWAYS AS (2 * n) STORED CHECK (twice < 100)""")
        self.postgres.sql("CREATE UNIQUE INDEX ON sales (lower(code)); CREATE TABLE refunds (sale int DEFAULT 1 REFERENCES sales)")
        self.start("--key", "n")
        self.send(("1", {"code": "a"}))
        self.expect([(1,)], "(SELECT n FROM sales) t")
        self.postgres.sql("INSERT INTO refunds DEFAULT VALUES")
        self.send(("2", {"code": "b", "shop": 2}), ("3", {"shop": 1}), ("4", {"code": "A"}), ("50", {"code": "c"}), ("1", None), ("6", {"code": "d"}))
        self.expect([(1,), (6,)], "(SELECT n FROM sales) t")
        self.assert_rejected(1, 2, 3, 4, 5)

    def test_no_policy_swallows_a_tombstone_but_a_trigger_may(self) -> None:
        self.prepare("guarded", "n int PRIMARY KEY, is_gone bool DEFAULT false")
        self.postgres.sql("""ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY s ON guarded FOR SELECT USING (true);
            CREATE POLICY i ON guarded FOR INSERT WITH CHECK (true); CREATE POLICY u ON guarded FOR UPDATE USING (true);
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE guarded SET is_gone = true WHERE n = OLD.n; RETURN NULL; END';
            CREATE TRIGGER mark BEFORE DELETE ON guarded FOR EACH ROW WHEN (OLD.n = 3) EXECUTE FUNCTION mark()""")
        self.start("--key", "n")
        self.send(*[(None, {"n": n}) for n in (1, 2, 3)], *[(str(n), None) for n in (1, 2, 3, 4)])
        self.await_error("no policy for DELETE")
        self.postgres.sql("CREATE POLICY d ON guarded FOR DELETE USING (n <> 2)")
        self.expect([(2, False), (3, True)])
        self.assert_rejected(4)

    def test_a_bad_value_or_a_triggers_refusal_rejects_its_record_whatever_the_code(self) -> None:
        self.postgres.sql("""CREATE EXTENSION hstore; CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN IF NEW.code IS NOT NULL THEN RAISE EXCEPTION 'no' USING ERRCODE = NEW.code; END IF; RETURN NEW; END $$""")
        for name, options in (("coded", []), ("coded_keyed", ["--key", "n"])):
            self.prepare(name, "n int PRIMARY KEY, doc jsonb, labels hstore, other regclass, code text, id serial")
            self.postgres.sql(f"CREATE TRIGGER guard BEFORE INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION guard()")
            self.start(*options)
            bad = ['{"n":2,"doc":' + "[" * 50_000 + "]" * 50_000 + "}", {"n": 2, "labels": "a=>1 #"}, {"n": 2, "other": "nothing"},
                   *({"n": 2, "code": code} for code in ("BL001", "42501", "55000"))]
            self.send(*[(None, value) for value in [{"n": 1}, *bad, {"n": 3}]])
            self.expect([(1,), (3,)], f"(SELECT n FROM {name}) t")
            self.assert_rejected(1, 2, 3, 4, 5, 6)
            self.assertNotIn("#", self.rejects()[1]["error"])

    def test_row_level_security_rejects_only_the_rows_that_it_forbids(self) -> None:
        for name, options in (("policed", []), ("policed_keyed", ["--key", "n"])):
            self.prepare(name, "n int PRIMARY KEY")
            self.postgres.sql(f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY odd ON {name} USING (mod(n, 2) = 1)")
            self.start(*options)
            self.send(*[(None, {"n": n}) for n in (1, 2, 3)])
            self.expect([(1,), (3,)])
            self.assert_rejected(1)

    def test_an_update_may_repeat_an_identity_but_not_change_it(self) -> None:
        for name, more, rest in (("numbered", ", t text", ("b",)), ("only_numbered", "", ())):
            self.prepare(name, "n int PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY" + more)
            self.start("--key", "n")
            self.send(("1", {"id": 7, "t": "a"}), ("1", {"id": 7, "t": "b"}), ("1", {"id": 8, "t": "c"}), ("2", {"id": 9, "t": "b"}))
            self.expect([(1, 7, *rest), (2, 9, *rest)])
            self.assert_rejected(2)

    def test_an_update_is_not_judged_by_defaults_that_it_does_not_use(self) -> None:
        self.prepare("budgets", "n int PRIMARY KEY, spent int, budget int DEFAULT 0, CHECK (spent <= budget)")
        self.start("--key", "n")
        self.send(("1", {"spent": 1, "budget": 5}), ("1", {"spent": 4}), ("1", {"spent": 6}), ("2", {"spent": 1}))
        self.expect([(1, 4, 5)])
        self.assert_rejected(2, 3)

    def test_an_update_does_not_get_round_a_trigger_for_inserts(self) -> None:
        self.prepare("balances", "n int PRIMARY KEY, balance int, note text DEFAULT ''")
        self.postgres.sql("""CREATE TABLE ledger (balance int CHECK (balance < 9)); CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN IF NEW.balance < 0 THEN RAISE check_violation; END IF; INSERT INTO ledger VALUES (NEW.balance); RETURN NEW; END $$;
            CREATE TRIGGER book BEFORE INSERT ON balances FOR EACH ROW EXECUTE FUNCTION book()""")
        self.start("--key", "n")
        self.send(("1", {"balance": 5}), ("1", {"balance": -7}), ("1", {"balance": 9}), ("2", {"balance": 1}))
        self.await_error("ledger")
        self.postgres.sql("""CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN IF NEW.balance < 0 THEN RAISE check_violation; END IF; INSERT INTO ledger VALUES (NEW.balance); RETURN NEW;
            EXCEPTION WHEN check_violation THEN RAISE EXCEPTION '%', SQLERRM; END $$""")
        self.expect([(1, 5, ""), (2, 1, "")])
        self.assert_rejected(1, 2)

    def test_rejects_take_a_stream_from_its_producers_only_if_they_are_told_to(self) -> None:
        self.prepare("shut", "n int")
        self.cluster.run("stream", "create", "shut-rejects")
        self.cluster.run("stream", "write", "shut-rejects", "{}")
        command = self.command("--rejects", "shut-rejects")
        self.assert_refused(command, "--take-over shut-rejects")
        self.cluster.run("stream", "write", "shut-rejects", "{}")
        self.start("--take-over", "shut-rejects")
        self.send((None, {"n": "bad"}), (None, {"n": 1}))
        self.expect([(1,)])
        self.cluster.run("sink", "remove", "shut")
        self.start()
        self.cluster.run("sink", "remove", "shut")
        wait_for("a write", lambda: self.cluster.attempt("stream", "write", "shut-rejects", "{}").returncode == 0)
        self.assert_refused(command, "--take-over shut-rejects")

    def test_a_deferrable_key_is_refused(self) -> None:
        self.prepare("deferred_key", "n int PRIMARY KEY DEFERRABLE")
        self.assert_refused(self.command("--key", "n"), "DEFERRABLE")
