"""The billing job as a stranger meets it: topics made and consumers started first, in shapes that nobody planned for."""

import itertools
import json
import logging
import os
import subprocess
import time
import unittest
from collections import defaultdict

from confluent_kafka import Consumer, KafkaError, Producer
from confluent_kafka.admin import AdminClient, NewTopic

from harness import PATIENCE_S, Tagline, wait_until

EVENTS = ["bids", "impressions", "clicks"]
OUTPUTS = ["charges", "cutoffs", "spend", "unbilled", "rejects"]
QUIET = logging.Logger("librdkafka", logging.CRITICAL + 1)
COUNT = 300


@unittest.skipIf(os.environ.get("KAFKA"), "needs a Tagline cluster")
class Billing(unittest.TestCase):
    def check(self, topics, options, producing):
        cluster = Tagline(os.environ["TAGLINE"], "--workers 2")
        self.addCleanup(cluster.stop)
        cluster.wait_until_ready()
        settings = {"bootstrap.servers": cluster.addresses[0], "logger": QUIET}
        admin = AdminClient(settings)
        for name, partitions in topics.items():
            admin.create_topics([NewTopic(name, partitions)])[name].result()

        consumer, rows = Consumer(settings | {"group.id": "first", "auto.offset.reset": "earliest"}), defaultdict(list)
        self.addCleanup(consumer.close)
        consumer.subscribe(OUTPUTS)

        def read():
            for message in consumer.consume(1000, 0.05):
                if not message.error():
                    rows[message.topic()].append(json.loads(message.value()))
            return {topic: len(rows[topic]) for topic in OUTPUTS}

        wait_until("the consumer has what there is", lambda: read() and (consumer.assignment() or not topics))
        time.sleep(0.5)
        subprocess.run([cluster.executable, *f"job start billing {options} --cluster {cluster.addresses[0]}".split()], check=True)

        producer = Producer(settings | {"enable.idempotence": True} | producing)
        wait_until("the inputs are known", lambda: {*EVENTS, "budgets"} <= set(producer.list_topics().topics))

        def send(topic, key, partition=-1, **fields):
            producer.produce(topic, json.dumps(fields), key, partition)

        for n in range(COUNT):
            advertiser = f"广告 \"{n % 30}\""
            send("bids", None, bid_id="b", advertiser=advertiser, price=1, ts=n)
            send("impressions", f"i{n}", impression_id=f"i{n}", advertiser=advertiser, cpc=10, ts=n)
            send("budgets", f"x{n}", advertiser=f"x{n}", budget=0, ts=n)
            for click in ["first", "again"]:
                send("clicks", f"i{n}", click_id=click, impression_id=f"i{n}", ts=n)
            send("clicks", f"i{n}", click_id="bad")
        producer.flush(PATIENCE_S)
        for topic in EVENTS:
            for partition in producer.list_topics(topic).topics[topic].partitions:
                send(topic, None, partition, heartbeat=True, ts=100_000)
        self.assertEqual(producer.flush(PATIENCE_S), 0)

        due = {topic: 30 if topic == "spend" else COUNT for topic in OUTPUTS}
        wait_until("every row has come", lambda: read() == due)
        self.assertEqual(sorted((it["seq"], it["total"]) for it in rows["charges"]), sorted([(n, 10 * n) for n in range(1, 11)] * 30))
        self.assertEqual({(it["bids"], it["impressions"], it["clicks"], it["spend"]) for it in rows["spend"]}, {(10, 10, 10, 100)})

    def test_a_consumer_may_subscribe_before_there_are_any_topics(self):
        self.check({}, "--partitions 1 --tasks 40", {"compression.type": "lz4", "linger.ms": 200})

    def test_outputs_with_fewer_partitions_than_asked_for_grow_under_their_consumer(self):
        self.check(dict.fromkeys(OUTPUTS, 1), "--partitions 7", {"partitioner": "murmur2", "compression.type": "zstd"})

    def test_inputs_may_be_wider_or_narrower_than_outputs(self):
        topics = dict.fromkeys(OUTPUTS, 2) | {"bids": 1, "clicks": 7, "budgets": 11}
        self.check(topics, "--tasks 7", {"partitioner": "consistent", "compression.type": "gzip", "batch.num.messages": 1})

    def test_one_task_takes_over_outputs_that_were_spread_over_every_shard(self):
        topics = dict.fromkeys(OUTPUTS, 6) | {"impressions": 5}
        self.check(topics, "--tasks 1", {"partitioner": "fnv1a", "compression.type": "snappy"})

    def test_a_producer_and_a_group_carry_on_while_their_topics_grow_and_move(self):
        cluster = Tagline(os.environ["TAGLINE"], "--workers 2")
        self.addCleanup(cluster.stop)
        cluster.wait_until_ready()
        settings = {"bootstrap.servers": cluster.addresses[0], "logger": QUIET}
        admin = AdminClient(settings)
        for name in OUTPUTS:
            admin.create_topics([NewTopic(name, 1)])[name].result()
        producer, numbers = Producer(settings | {"enable.idempotence": True}), itertools.count()
        acknowledged, failures, seen = [], set(), []

        def note(error, message):
            if error:
                failures.add(error.code())
            else:
                acknowledged.append((message.topic(), message.offset(), message.value()))

        def write():
            for topic in OUTPUTS:
                producer.produce(topic, str(next(numbers)), partition=0, on_delivery=note)
            producer.poll(0.001)

        def read_and_commit():
            consumer = Consumer(settings | {"group.id": "first", "auto.offset.reset": "earliest"})
            consumer.subscribe(OUTPUTS)

            def read():
                seen.extend((it.topic(), it.offset(), it.value()) for it in consumer.consume(10_000, 0.05) if not it.error())
                return len(seen) >= len(acknowledged)

            wait_until("the group has read what was acknowledged", read)
            consumer.close()

        write()
        self.assertEqual(producer.flush(PATIENCE_S), 0)
        read_and_commit()
        consents = [f"--take-over={name}" for name in OUTPUTS]
        start = subprocess.Popen([cluster.executable, *f"job start billing --partitions 6 --cluster {cluster.addresses[0]}".split(), *consents])
        while start.poll() is None:
            write()
        self.assertEqual((start.returncode, producer.flush(PATIENCE_S)), (0, 0))
        read_and_commit()
        self.assertEqual(sorted(seen), sorted(acknowledged))
        self.assertLessEqual(failures, {KafkaError.TOPIC_EXCEPTION})
