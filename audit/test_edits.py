"""Operators who change different things at the same moment, under load and while nodes fail. TAGLINE names the program."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

from .clients import settings
from .cluster import wait_for
from .faults import Faults
from .history import History
from .probes import in_background
from .test_avalanches import T, Billing

FAULTS = ["kill_controller", "pause_controller", "kill_all", "wipe", "stutter"]
SEED, SECONDS = 1, 45


class Edits(Billing):
    def set_config(self, name, value):
        entry = ConfigEntry(name, str(value), incremental_operation=AlterConfigOpType.SET)
        try:
            for done in self.admin.incremental_alter_configs([ConfigResource("topic", "t", incremental_configs=[entry])]).values():
                done.result()
        except KafkaException:
            return False
        return True

    def shown(self):
        """Each thing that is edited, as a number. None if the cluster will not say."""
        own, stream, job = (json.loads(self.cluster.insist(*line.split()).stdout) for line in ("settings", "stream describe t --json", "job list --json"))
        try:
            (configs,) = (it.result() for it in self.admin.describe_configs([ConfigResource("topic", "t")]).values())
        except KafkaException:
            return None
        params = {name: int(job[0]["params"].get(name, "0ms").removesuffix("ms")) for name in ("lateness", "history")}
        return own | stream["retention"] | params | {"standbys": job[0]["standbys"], "batch": int(configs["max.message.bytes"].value)}

    def test_no_confirmed_change_is_undone_by_another(self):
        """Each thing has one operator. One who got no confirmation may have made the change, then or later."""
        self.start()
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        self.admin, history, clicks = AdminClient(settings(self.cluster.address)), History({}, 0, 0, 0), []

        def says(line):
            return lambda value: self.cluster.command(*line.format(value).split()).returncode == 0

        operators = {
            "default_partitions": says("settings --default-partitions {}"),
            "heal_after_ms": says("settings --heal-after {}ms"),
            "ms": says("stream alter t --retention {}ms"),
            "stream_bytes": says("stream alter t --stream-bytes {}"),
            "partition_bytes": lambda value: self.set_config("retention.bytes", value),
            "batch": lambda value: self.set_config("max.message.bytes", value),
            "lateness": says("job upgrade billing --wait 1m --param lateness={}ms"),
            "history": says("job upgrade billing --wait 1m --param history={}ms"),
            "standbys": says("job start billing --wait 1m --standbys {}"),
        }

        def load():
            while faults.is_alive():
                names = [str(len(clicks) + n) for n in range(200)]
                self.send("impressions", ({"impression_id": name, "advertiser": "a", "cpc": 1, "ts": T} for name in names))
                self.send("clicks", ({"click_id": name, "impression_id": name, "ts": T} for name in names))
                clicks.extend(names)
                time.sleep(0.1)

        faults = in_background(history, lambda: Faults(self.cluster, history, SEED).run(FAULTS, time.time() + SECONDS))
        loader, doubtful, confirmed, turn = in_background(history, load), {name: set() for name in operators}, Counter(), 0
        with ThreadPoolExecutor(len(operators) + 1) as pool:
            while faults.is_alive():
                turn += 1
                values = dict.fromkeys(operators, 100_000 + turn) | {"default_partitions": turn, "standbys": turn % 2}
                bystander = pool.submit(says("job start billing --wait 1m"), None)
                made = {name for name, ok in zip(operators, pool.map(lambda name: operators[name](values[name]), operators)) if ok}
                bystander.result()
                confirmed.update(made)
                for name in operators.keys() - made:
                    doubtful[name].add(values[name])
                wanted = {name: {values[name], *doubtful[name]} for name in made}
                # A node may be behind for a moment. But nobody edits meanwhile, so what was undone stays so.
                wait_for(f"{wanted} to be shown", lambda: (now := self.shown()) and all(now[name] in wanted[name] for name in made))
                time.sleep(1)  # so that the cluster is seen whole between rollouts
        loader.join()
        print(turn, "turns; confirmed:", dict(confirmed))
        self.assertEqual(history.troubles, [])
        self.assertEqual(confirmed.keys(), operators.keys())
        charges = self.expect(charges=len(clicks))["charges"]
        self.assertTrue(sorted(charge["click_id"] for charge in charges) == sorted(clicks), "each click once")

    def test_to_say_how_long_input_is_kept_leaves_its_limits_on_size(self):
        self.start()
        self.cluster.insist("stream", "alter", "clicks", "--partition-bytes", 7000, "--stream-bytes", 9000)
        self.cluster.insist("job", "start", "billing", "--input-retention", "5s")
        wanted = {"ms": 5000, "partition_bytes": 7000, "stream_bytes": 9000}
        wait_for(wanted, lambda: json.loads(self.cluster.insist("stream", "describe", "clicks", "--json").stdout)["retention"] == wanted, 30)
