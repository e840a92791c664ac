"""A record is rejected just if it is itself at fault."""

from fixture import SinkFixture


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
        self.expect([(1, 5, ""), (2, 1, "")])
        self.assert_rejected(1, 2)

    def test_a_deferrable_key_is_refused(self) -> None:
        self.prepare("deferred_key", "n int PRIMARY KEY DEFERRABLE")
        self.assert_refused(self.command("--key", "n"), "DEFERRABLE")
