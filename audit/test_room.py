"""Full disks, however they came to be so, must be curable by the commands that `status` names. TAGLINE names the program."""

import contextlib
import json
import random
import shutil
import signal
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from .clients import settings
from .cluster import wait_for
from .test_avalanches import Billing, T, wide

QUOTA = ["--disk-quota", "256MiB"]


class Room(Billing):
    def is_full(self):
        return any(node["disk_full"] for node in self.cluster.status()["nodes"])

    def fill(self, *streams):
        """Writes to these by turns, so that their records lie mingled."""
        for stream in streams:
            self.cluster.insist("stream", "create", stream, "--partitions", 2, unless=["exists"])
        producer, chance = Producer(settings(self.cluster.address) | {"message.timeout.ms": 3000}), random.Random(1)
        while not self.is_full():
            for _ in range(100 // len(streams)):
                for stream in streams:
                    producer.produce(stream, chance.randbytes(50_000), partition=chance.randrange(2))
            producer.flush()

    def assert_recovers(self):
        wait_for("room", lambda: not self.is_full(), 120)
        self.send("budgets", [{"advertiser": "a", "budget": 0, "ts": 0}])
        wait_for("a cutoff", lambda: self.count("cutoffs"))

    def test_deleting_one_of_many_mingled_streams_makes_room(self):
        self.start(up=QUOTA)
        self.fill(*"abcd")
        self.cluster.insist("stream", "delete", "a")
        self.assert_recovers()

    def test_an_empty_disk_can_be_filled_from_full_ones_and_their_partitions_moved(self):
        self.start(up=QUOTA)
        self.fill("a")
        count = self.count("a")
        for node in ("node-1", "node-2", "node-3"):
            with self.cluster.dead(node):
                shutil.rmtree(self.cluster.folder / node)
            self.cluster.heal()
        self.cluster.insist("shard", "add")
        self.cluster.insist("shard", "move", "--stream", "a", "--partition", 0, "--to", 3)
        self.assertEqual(self.count("a"), count)
        self.cluster.insist("stream", "alter", "a", "--retention", "1s")
        self.assert_recovers()

    def test_a_group_that_commits_on_full_disks_does_not_use_up_the_rest(self):
        self.start(up=QUOTA)
        self.cluster.insist("stream", "create", "wide", "--partitions", 200)
        self.fill("a")
        with contextlib.closing(Consumer(settings(self.cluster.address) | {"group.id": "wordy"})) as consumer:
            until = time.time() + 20
            while time.time() < until:
                with contextlib.suppress(KafkaException):
                    consumer.commit(offsets=[TopicPartition("wide", p, 1, "x" * 4000) for p in range(200)], asynchronous=False)
        self.cluster.insist("stream", "delete", "a")
        self.assert_recovers()

    def test_a_job_whose_own_output_fills_the_disks_goes_on_once_that_is_let_go(self):
        self.start("--input-retention", "1s", up=QUOTA)
        self.cluster.insist("job", "stop", "billing")
        count = 4_000_000
        self.send("clicks", [None] * count)
        self.cluster.insist("job", "start", "billing")
        wait_for("a full disk", self.is_full)
        time.sleep(10)
        print(self.count("rejects"), "rejects filled it", end=" ", flush=True)
        self.cluster.stop(signal.SIGKILL)
        self.cluster.start()
        self.cluster.insist("stream", "alter", "rejects", "--retention", "1s")
        wait_for("every reject", lambda: self.count("rejects") >= count, 300)
        self.send("budgets", [{"advertiser": "a", "budget": 0, "ts": 0}])
        wait_for("a cutoff", lambda: self.count("cutoffs"))
        self.assertEqual(self.count("rejects"), count)

    def test_a_disk_full_of_unread_input_leaves_the_job_room_to_read_it(self):
        self.start("--input-retention", "1s", up=QUOTA)
        self.cluster.insist("job", "stop", "billing")
        chance, sent = random.Random(1), 0
        while not self.is_full():
            for sent in range(sent + 1, sent + 50_001):
                event = {"impression_id": chance.randbytes(32).hex(), "advertiser": "a", "cpc": 1, "ts": T + sent, "x": chance.randbytes(150).hex()}
                self.producer.produce("impressions", json.dumps(event), partition=sent % 2)
            self.producer.flush(2)
        self.cluster.signal(["node-1", "node-2", "node-3"], signal.SIGKILL)
        self.cluster.insist("job", "start", "billing")
        self.assertEqual(self.producer.flush(180), 0)
        self.advance(T + sent + 65_000)
        self.assertEqual(sum(row["impressions"] for row in self.expect(spend=sent // 60_000 + 1)["spend"]), sent)

    def test_disks_that_a_job_has_filled_to_the_brim_have_room_to_rewrite_what_is_kept(self):
        self.start("--input-retention", "1s", up=QUOTA)
        self.cluster.insist("job", "stop", "billing")
        count = 1_300_000
        for first in range(0, count, 10_000):
            self.send("clicks", [None] * 8000)
            self.send("impressions", ({"impression_id": wide(n), "advertiser": wide(n), "cpc": 1, "ts": T} for n in range(first, first + 10_000)))
        self.cluster.insist("job", "start", "billing")
        wait_for("a full disk", self.is_full)
        time.sleep(10)
        self.assertTrue(self.cluster.status()["jobs"][0]["lag"], "the job has run out of room")
        self.cluster.signal(["node-1", "node-2", "node-3", "worker-1"], signal.SIGKILL)
        for words in (["job", "stop", "billing"], ["job", "remove", "billing"], ["stream", "delete", "impressions"]):
            self.cluster.insist(*words, unless=["there is no"])
        rejects = self.count("rejects")
        wait_for("room", lambda: not self.is_full(), 120)
        self.assertEqual(len(self.read(rejects=rejects)["rejects"]), rejects)
