"""Real clients against a secured cluster: TLS, each SASL mechanism, and rights."""

import json
import os
import shutil
import subprocess
import time
import unittest
from pathlib import Path

from harness import JAVA, PATIENCE_S, PYTHON, Child, Tagline, wait_until

PASSWORD = "correct horse"
MECHANISMS = ["SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN"]
CLIENTS = ["kcat", "python", "java"]


def setUpModule():
    global CLUSTER, MEMBER
    CLUSTER = Tagline(os.environ["TAGLINE"], "--workers 2 --secure")
    unittest.addModuleCleanup(CLUSTER.stop)
    CLUSTER.wait_until_ready()
    MEMBER = Path(CLUSTER.home.name, "cluster/tls/localhost")
    tagline("user add ann --read ads. --write ads.")
    tagline("user add exchange --write impressions,clicks")
    tagline("user add finance --read charges")
    tagline("stream create ads.inbox --partitions 3")
    tagline("stream create payroll")
    tagline("stream write payroll secret")


def tagline(line):
    variables = {"TAGLINE_CLUSTER": CLUSTER.addresses[0], "TAGLINE_TLS": MEMBER, "TAGLINE_NEW_PASSWORD": PASSWORD}
    return subprocess.check_output([CLUSTER.executable, *line.split()], env=variables, text=True)


def settings(client, user, password=PASSWORD, mechanism=MECHANISMS[0]):
    """What docs/security.md tells a user of this client to set."""
    both = {"security.protocol": "SASL_SSL", "sasl.mechanism": mechanism}
    if client != "java":
        return both | {"ssl.ca.location": MEMBER / "ca.pem", "sasl.username": user, "sasl.password": password}
    module = "plain.PlainLoginModule" if mechanism == "PLAIN" else "scram.ScramLoginModule"
    return both | {
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": MEMBER / "ca.pem",
        "sasl.jaas.config": f'org.apache.kafka.common.security.{module} required username="{user}" password="{password}";',
    }


def start(client, settings, topic, group=None, address=None):
    """A consumer in a group, or else a producer."""
    address, pairs = address or CLUSTER.addresses[0], [f"{name}={value}" for name, value in settings.items()]
    if client == "kcat":
        options = [word for pair in pairs for word in ("-X", pair)]
        reading = ["-u", "-f", "%p %o %s\n", "-X", "auto.offset.reset=earliest", "-G", group, topic]
        return Child(["kcat", "-b", address, *options, *(reading if group else ["-P", "-K", "|", "-t", topic])])
    program = ["env", "CLIENT_SETTINGS=" + "\n".join(pairs), *{"python": PYTHON, "java": JAVA}[client].program]
    return Child([*program, "consume" if group else "produce", address, topic, group or "default"])


class Secured(unittest.TestCase):
    def tearDown(self):
        Child.kill_all()

    def assert_fails(self, child, reason):
        child.process.stdin.close()
        self.assertNotEqual(child.process.wait(PATIENCE_S), 0)
        child.errors.seek(0)
        self.assertRegex(child.errors.read(), reason)
        self.assertEqual(child.rows, [])

    def assert_refused_by_every_node(self, settings_of, reasons):
        def attempt(client, address):
            hurry = {"max.block.ms" if client == "java" else "message.timeout.ms": 5000}
            return start(client, settings_of(client) | hurry, "ads.inbox", address=address).send(["intruder"])

        for address in CLUSTER.addresses:
            for client, child in [(client, attempt(client, address)) for client in reasons]:
                with self.subTest(client=client, address=address):
                    self.assert_fails(child, reasons[client])
        self.assertEqual(tagline("stream read ads.inbox"), "")

    def test_every_client_writes_and_reads_with_every_mechanism(self):
        values = [f"v{number}" for number in range(2000)]
        for client in CLIENTS:
            consumers = []
            for mechanism in MECHANISMS:
                topic, own = f"ads.{client}-{mechanism}", settings(client, "ann", mechanism=mechanism)
                tagline(f"stream create {topic} --partitions 3")
                start(client, own, topic).send(values).finish()
                consumers.append(start(client, own, topic, group=f"{topic}-readers"))
            for consumer in consumers:
                wait_until(f"{client} has read all", lambda: len(consumer.values()) >= len(values))
                self.assertCountEqual([value for _, _, value in consumer.leave()], values)

    def test_a_wrong_password_is_refused(self):
        reasons = dict.fromkeys(CLIENTS, "the user name or the password is wrong")
        for mechanism in MECHANISMS:
            self.assert_refused_by_every_node(lambda client: settings(client, "ann", "guess", mechanism), reasons)

    def test_plain_text_is_refused(self):
        self.assert_refused_by_every_node(lambda _: {}, dict.fromkeys(CLIENTS, "Disconnected|imed out|TimeoutException"))

    def test_a_certificate_from_another_authority_is_refused_even_with_the_password(self):
        other = Path(tagline(f"certs --dir {CLUSTER.home.name}/other localhost").strip())
        with (other / "both.pem").open("w") as both:
            for name in "member.key", "member.pem":
                shutil.copyfileobj((other / name).open(), both)
        librdkafka = {"ssl.certificate.location": other / "member.pem", "ssl.key.location": other / "member.key"}
        java = {"ssl.keystore.type": "PEM", "ssl.keystore.location": other / "both.pem"}
        self.assert_refused_by_every_node(
            lambda client: settings(client, "ann") | (java if client == "java" else librdkafka),
            dict.fromkeys(CLIENTS, "alert|SSL handshake|Failed to process post-handshake messages"),
        )

    def test_a_missing_right_is_refused(self):
        denied = "(?i)topic.?authorization"
        self.assert_refused_by_every_node(lambda client: settings(client, "finance"), dict.fromkeys(CLIENTS, denied))
        for client in "python", "java":
            self.assert_fails(start(client, settings(client, "ann"), "payroll", group=f"ads.{client}"), denied)
            foreign = start(client, settings(client, "ann"), "ads.inbox", group="payroll-readers")
            self.assert_fails(foreign, "(?i)group.?authorization")

    def test_billing_charges_every_click_once(self):
        tagline("job start billing --partitions 3")
        ts, ids = int(time.time() * 1000), range(3000)

        def send(topic, events):
            lines = [f"{it['impression_id']}|{json.dumps(it)}" for it in events]
            start("kcat", settings("kcat", "exchange"), topic).send(lines).finish()

        send("impressions", [{"impression_id": f"i{n}", "advertiser": f"a{n % 7}", "cpc": n, "ts": ts} for n in ids])
        send("clicks", [{"click_id": f"c{n}", "impression_id": f"i{n}", "ts": ts} for n in [*ids, *ids]])
        consumer = start("java", settings("java", "finance"), "charges", group="charges-invoices")
        wait_until("all are charged", lambda: len(consumer.values()) >= len(ids))
        charges = [json.loads(value) for _, _, value in consumer.leave()]

        self.assertCountEqual([(it["click_id"], it["amount"]) for it in charges], [(f"c{n}", n) for n in ids])
        ledgers = {}
        for charge in charges:
            seq, total = ledgers.get(charge["advertiser"], (0, 0))
            ledgers[charge["advertiser"]] = seq + 1, total + charge["amount"]
            self.assertEqual((charge["seq"], charge["total"]), ledgers[charge["advertiser"]])
