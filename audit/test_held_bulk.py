"""Producers of bids that now and then send a click too, while commits are so slow that bids are held back. TAGLINE names the program."""

import base64
import contextlib
import json
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer

from .ailments import SYNCS
from .clients import settings
from .faults import Faults
from .history import History
from .test_avalanches import Billing, T

PRODUCERS, ROUNDS, BIDS_A_ROUND = 8, 4, 300


class HeldBulk(Billing):
    def flood(self, number):
        """Each round has a new connection, which sends only bids at first. Half of the producers have no sequence numbers to keep their order by."""
        chance, answers = random.Random(number), []
        own = {"enable.idempotence": number % 2 == 0, "acks": "all", "linger.ms": 0, "batch.num.messages": 4}
        for round_ in range(ROUNDS):
            producer, turn = Producer(settings(self.cluster.address) | own), chance.randrange(BIDS_A_ROUND)
            for count in range(BIDS_A_ROUND):
                bid = {"bid_id": f"{number}", "n": round_ * BIDS_A_ROUND + count, "advertiser": "a", "price": 1, "ts": T}
                bid["x"] = base64.b64encode(chance.randbytes(chance.choice([10, 3000, 12_000]))).decode()
                producer.produce("bids", json.dumps(bid), partition=0, on_delivery=lambda error, _: answers.append(error))
                if count == turn and number >= 2:
                    for partition in range(2):
                        producer.produce("clicks", json.dumps({"heartbeat": True, "ts": T}), partition=partition)
                time.sleep(0.002)
            self.assertEqual(producer.flush(120), 0)
        self.assertEqual(set(answers), {None})

    def test_a_producer_that_passes_held_bids_never_passes_its_own(self):
        self.start()
        faults = Faults(self.cluster, History({}, 0, 0, 0), 1)
        with ThreadPoolExecutor(PRODUCERS) as pool, contextlib.ExitStack() as slowed:
            floods = [pool.submit(self.flood, number) for number in range(PRODUCERS)]
            time.sleep(0.5)
            for node in faults.nodes:
                slowed.enter_context(faults._tampering(node, SYNCS, "delay_enter=60ms"))
            time.sleep(8)
        for flood in floods:
            flood.result()
        self.assertGreater(self.cluster.faults_landed, 0)
        stored = defaultdict(list)
        for bid in self.read(bids=self.count("bids"))["bids"]:
            stored[bid["bid_id"]].append(bid["n"])
        for number in range(PRODUCERS):
            self.assertTrue(stored[f"{number}"] == list(range(ROUNDS * BIDS_A_ROUND)), f"the bids of producer {number}, once and in order")
