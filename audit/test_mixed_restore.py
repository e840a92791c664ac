"""Shards that are restored from different moments, and then from one. TAGLINE names the program."""

import json
import re
import shutil
import subprocess
import time

from confluent_kafka import Producer

from .clients import settings
from .cluster import wait_for
from .test_avalanches import Billing, T

NODES = ("node-1", "node-2", "node-3")


class MixedRestore(Billing):
    def offer(self, day, count, seconds):
        """Sends so many clicks with their impressions. Returns their ids, or none if not one record was taken in time."""
        producer, ids = Producer(settings(self.cluster.address) | {"enable.idempotence": True}), [f"{day}-{number}" for number in range(count)]
        for n, id_ in enumerate(ids):
            producer.produce("impressions", json.dumps({"impression_id": id_, "advertiser": f"a{n % 8}", "cpc": 1, "ts": T}), partition=0)
            producer.produce("clicks", json.dumps({"click_id": id_, "impression_id": id_, "ts": T}), partition=0)
        unanswered = producer.flush(seconds)
        producer.purge()
        return ids if unanswered < 2 * count else []

    def back_up(self, label):
        with self.cluster.dead(*NODES):
            for node in NODES:
                shutil.copytree(self.cluster.folder / node, self.cluster.folder.with_name(f"{label}-{node}"))
        self.cluster.heal()

    def restore(self, label_of):
        with self.cluster.dead(*NODES):
            for node in NODES:
                shutil.rmtree(self.cluster.folder / node)
                shutil.copytree(self.cluster.folder.with_name(f"{label_of(node)}-{node}"), self.cluster.folder / node)

    def test_a_job_whose_input_went_back_stops_and_goes_on_after_a_right_restore(self):
        """Each shard has one replica, so that one folder's age is one shard's. Only the ledger's shard remembers Tuesday.

        Either the shard that went back stops, or the task that has read it does.
        """
        self.start(up=["--replicas", "1"])
        home = json.loads(self.cluster.insist("stream", "describe", "clicks", "--json").stdout)["offsets"][0]["shard"]
        other = next(shard for shard in self.cluster.status()["shards"] if shard["id"] not in (0, home))
        self.cluster.insist("shard", "move", "--job", "billing", "--task", "ledger-0", "--to", other["id"], unless=["already"])
        billed = self.offer("monday", 100, 120)
        self.expect(charges=100)
        self.back_up("monday")
        billed += self.offer("tuesday", 100, 120)
        self.expect(charges=200)
        self.back_up("tuesday")

        mixed = {node: "tuesday" if node == f"node-{other['replicas'][0]}" else "monday" for node in NODES}
        copies = [self.cluster.folder.with_name(f"{label}-{node}") for node, label in mixed.items()]
        line = [self.cluster.program, "restore", "--from", *copies, "--dir", self.cluster.folder.with_name("mixed")]
        self.assertRegex(subprocess.run(line, capture_output=True, text=True).stderr, "Stop every node before copying any")

        self.restore(mixed.get)
        reason = rf".*(task ledger-0 .* shard {home} has lost records|shard {home} has stopped: it lacks records).*"
        print(said := wait_for("status to say why", lambda: re.search(reason, self.cluster.command("status").stdout))[0], flush=True)
        if "ledger-0" in said:
            self.offer("undone", 150, 120)
            time.sleep(3)
            self.assertEqual(self.count("charges"), 200)
        else:
            self.assertEqual(self.offer("undone", 150, 10), [])

        self.restore(lambda _: "tuesday")
        billed += self.offer("wednesday", 100, 120)
        rows = self.expect(charges=300)["charges"]
        self.assertEqual(sorted(row["click_id"] for row in rows), sorted(billed))
