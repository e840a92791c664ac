"""A record that does not fit its table reaches no user who may not read its stream."""

import base64
import http.client
import json
import ssl
import unittest

from local_cluster import Cluster, wait_for
from servers import PASSWORD, Postgres

MARKER, LOGIN = "4111-1111", "correct horse"
TABLES = """CREATE FUNCTION quote() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'no %', NEW.card; END $$;
            CREATE TABLE stops (card text); CREATE TRIGGER t BEFORE INSERT ON stops FOR EACH ROW EXECUTE FUNCTION quote();
            CREATE TABLE skips (card text); CREATE TRIGGER t BEFORE INSERT ON skips FOR EACH ROW EXECUTE FUNCTION quote()"""
COMMANDS = ["status", "sink list", "job list", "stream read refused", "stream describe refused", "log explain refused 0 0",
            *(f"{verb} {sink}" for verb in ("sink show", "job show", "job state") for sink in ("stops", "skips"))]
PATHS = ["/healthz", "/readyz", "/metrics", "/api/overview", "/api/groups", "/api/streams", "/api/jobs/skips/state/any/key",
         *(f"/api/{page}?stream=refused&partition=0&offset=0" for page in ("records", "explain"))]


def all_shown_to(cluster: Cluster, user: str) -> dict[str, str]:
    shown = {}
    for line in [*COMMANDS, *(f"{it} --json" for it in COMMANDS), "wait --timeout 1s"]:
        done = cluster.attempt(*line.split(), TAGLINE_USER=user, TAGLINE_PASSWORD=LOGIN)
        shown[line] = done.stdout + done.stderr
    context = ssl.create_default_context(cafile=f"{cluster.environment['TAGLINE_TLS']}/ca.pem")
    web = http.client.HTTPSConnection(cluster.address, context=context, timeout=60)
    for path in PATHS:
        web.request("GET", path, headers={"Authorization": "Basic " + base64.b64encode(f"{user}:{LOGIN}".encode()).decode()})
        shown[path] = web.getresponse().read().decode()
    return shown


class PrivacyTest(unittest.TestCase):
    def test_a_user_without_rights_finds_neither_a_refused_record_nor_the_password(self) -> None:
        postgres = Postgres()
        self.addCleanup(postgres.close)
        cluster = Cluster("--secure", "--workers", "1", "--worker-threads", "1")
        self.addCleanup(cluster.close)
        postgres.sql(TABLES)
        cluster.run("stream", "create", "cards")
        for user, *rights in (["nobody"], ["auditor", "--read", "*"]):
            cluster.run("user", "add", user, *rights, TAGLINE_NEW_PASSWORD=LOGIN)
        for sink, *options in (["stops"], ["skips", "--rejects", "refused"]):
            cluster.run("sink", "create", sink, "--stream", "cards", "--postgres", postgres.url(), "--table", sink, *options)
        cluster.run("stream", "write", "cards", json.dumps({"card": MARKER}))

        def places(user: str) -> set[str]:
            return {place for place, text in all_shown_to(cluster, user).items() if MARKER in text or PASSWORD in text}

        wait_for("the reports", lambda: places("auditor") >= {"sink show stops", "stream read refused", "/api/overview"})
        self.assertEqual(places("nobody"), set())
