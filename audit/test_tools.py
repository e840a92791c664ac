"""What an operator's tools say is true, and they do no more than they were asked to. TAGLINE names the program."""

import os
import re
import signal
import ssl
import subprocess
import tempfile
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic

from .batches import HEADER
from .clients import settings
from .cluster import PASSWORD, LocalCluster, wait_for
from .test_avalanches import T, Billing
from .test_commands import PROGRAM
from .wire import Connection


def get(url, context=None):
    """The status and the body."""
    try:
        with urllib.request.urlopen(url, timeout=60, context=context) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read().decode()


class Tools(unittest.TestCase):
    def up(self, *options):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        cluster = LocalCluster(PROGRAM, self.folder / "cluster", ["--shards", "1", "--workers", "0", *options], 1)
        self.addCleanup(cluster.stop, signal.SIGKILL)
        return cluster

    def test_stream_write_keeps_to_a_topics_limit_and_names_the_first_record_that_it_did_not_write(self):
        cluster = self.up()
        admin = AdminClient(settings(cluster.address))
        admin.create_topics([NewTopic("t", 1, config={"max.message.bytes": "1000"})])["t"].result()
        lines = [f"{n:0100}" for n in range(300)]
        self.assertEqual(cluster.command("stream", "write", "t", *lines[:100]).returncode, 0)
        answer = cluster.command("stream", "write", "t", input="\n".join([*lines[100:], "x" * 1000, "after"]))
        self.assertNotEqual(answer.returncode, 0)
        self.assertIn("record 201 ", answer.stderr)
        self.assertEqual(cluster.insist("stream", "read", "t").stdout.splitlines(), lines)
        with Connection("127.0.0.1", cluster.port, 60) as connection:
            offset = 0
            while offset < len(lines):
                first, length, last, *_ = HEADER.unpack_from(connection.fetch("t", 0, offset, 1)[1])
                self.assertLessEqual(12 + length, 1000)
                offset = first + last + 1

    def test_an_append_that_exits_with_0_has_saved_all_its_input_even_if_nobody_reads_its_output(self):
        cluster, lines = self.up(), [f"line-{n}" for n in range(50_000)]
        unread, output = os.pipe()
        os.close(unread)
        line = [PROGRAM, "log", "append", "--tag", "a", "--cluster", cluster.address]
        answer = subprocess.run(line, input="\n".join(lines), text=True, stdout=output, stderr=subprocess.PIPE, timeout=180)
        os.close(output)
        saved = [row.split()[-1] for row in cluster.insist("log", "read", "--tag", "a").stdout.splitlines()]
        self.assertTrue(saved == (lines[: len(saved)] if answer.returncode else lines), f"{len(saved)} saved, and exit {answer.returncode}")
        self.assertEqual(bool(answer.returncode), bool(answer.stderr))

    def test_on_a_secured_cluster_only_an_admin_of_all_may_recover_and_only_health_needs_no_password(self):
        cluster = self.up("--secure")
        tls = cluster.folder / "tls" / "localhost"
        for name, *rights in (["root", "--admin", "*"], ["ann", "--admin", "ads"], ["rob", "--read", "*", "--write", "*"]):
            cluster.add_user(name, *rights, "--tls", tls)
            login = ["--tls", tls, "--user", name]
            password = os.environ | {"TAGLINE_PASSWORD": PASSWORD}
            cluster.insist("status", *login, env=password)
            self.assertEqual(cluster.command("recover", *login, env=password).returncode == 0, name == "root", name)
        trust = ssl.create_default_context(cafile=tls / "ca.pem")
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        for path in ("api/overview", "api/streams", "metrics", "healthz", "readyz"):
            self.assertEqual(get(f"https://{cluster.address}/{path}", trust)[0] == 401, not path.endswith("z"), path)

    def test_certs_never_replaces_the_authoritys_key(self):
        pki, keys = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-"))) / "pki", set()
        for host in ("first", "second", "third"):
            subprocess.run([PROGRAM, "certs", "--dir", pki, host], capture_output=True, timeout=60)
            keys.add((pki / "ca.key").read_bytes())
            if host == "second":
                (pki / "ca.pem").unlink()
        self.assertEqual(len(keys), 1)


class Monitoring(Billing):
    def test_a_node_without_a_majority_is_alive_but_not_ready_and_leads_nothing(self):
        self.start()
        node = f"http://127.0.0.1:{self.cluster.port}"
        wait_for("readiness", lambda: get(f"{node}/readyz")[0] == 200)
        with self.cluster.dead("node-2", "node-3"):
            wait_for("no readiness", lambda: get(f"{node}/readyz")[0] == 503)
            wait_for("health", lambda: get(f"{node}/healthz")[0] == 200)
            gauge = re.compile(r"^tagline_replica_leader\{.*\} (\S+)", re.MULTILINE)
            wait_for("the alert", lambda: list(map(float, gauge.findall(get(f"{node}/metrics")[1]))) == [0, 0, 0])
        wait_for("readiness again", lambda: get(f"{node}/readyz")[0] == 200)

    def test_the_partition_that_holds_time_back_is_named_and_a_stopped_jobs_state_can_be_read(self):
        self.start()
        self.send("impressions", [{"impression_id": "i", "advertiser": "a", "cpc": 7, "ts": T}])
        self.send("clicks", [{"click_id": "c", "impression_id": "i", "ts": T}])
        self.expect(charges=1)
        for stream, partition in (("bids", 0), ("impressions", 0), ("impressions", 1), ("clicks", 0), ("clicks", 1)):
            self.send(stream, [{"heartbeat": True, "ts": T + 1000}], partition)
        wait_for("bids 1 to be named", lambda: re.search(r"held back by .*bids\D*1\b", self.cluster.insist("job", "show", "billing").stdout))
        self.cluster.insist("job", "stop", "billing")
        self.assertIn('"total":7', self.cluster.insist("job", "state", "billing", "--key", "a").stdout)
