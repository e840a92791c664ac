"""Shards that are restored from different moments, and then from one. TAGLINE names the program."""

import json
import re
import shutil
import time

from confluent_kafka import Producer

from .clients import settings
from .cluster import wait_for
from .test_avalanches import Billing, T

NODES = ("node-1", "node-2", "node-3")


class MixedRestore(Billing):
    def bill(self, day, count):
        ids = [f"{day}-{number}" for number in range(count)]
        self.send("impressions", ({"impression_id": id_, "advertiser": f"a{n % 8}", "cpc": 1, "ts": T} for n, id_ in enumerate(ids)))
        self.send("clicks", ({"click_id": id_, "impression_id": id_, "ts": T} for id_ in ids))
        return ids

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

    def test_a_task_whose_input_went_back_stops_and_goes_on_after_a_right_restore(self):
        """Each shard has one replica, so that one folder's age is one shard's. Only the ledger's shard remembers Tuesday."""
        self.start(up=["--replicas", "1"])
        home = json.loads(self.cluster.insist("stream", "describe", "clicks", "--json").stdout)["offsets"][0]["shard"]
        other = next(shard for shard in self.cluster.status()["shards"] if shard["id"] not in (0, home))
        self.cluster.insist("shard", "move", "--job", "billing", "--task", "ledger-0", "--to", other["id"], unless=["already"])
        billed = self.bill("monday", 100)
        self.expect(charges=100)
        self.back_up("monday")
        billed += self.bill("tuesday", 100)
        self.expect(charges=200)
        self.back_up("tuesday")

        self.restore(lambda node: "tuesday" if node == f"node-{other['replicas'][0]}" else "monday")
        said = wait_for("status to say why", lambda: re.search(rf".*ledger-0.*shard {home}.*", self.cluster.command("status").stdout))
        print(said[0], flush=True)
        self.bill("undone", 150)
        time.sleep(3)
        self.assertEqual(self.count("charges"), 200)

        self.restore(lambda _: "tuesday")
        self.producer = Producer(settings(self.cluster.address) | {"enable.idempotence": True})
        billed += self.bill("wednesday", 100)
        rows = self.expect(charges=300)["charges"]
        self.assertEqual(sorted(row["click_id"] for row in rows), sorted(billed))
