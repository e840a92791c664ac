"""What every client must be able to do. See README.md."""

import contextlib
import itertools
import json
import logging
import os
import signal
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic

from harness import CLIENTS, GO, JAVA, PATIENCE_S, PYTHON, PYTHON_AS_ADVISED, Child, Tagline, wait_until

KAFKA = os.environ.get("KAFKA")
PARTITIONS = 6
QUIET = logging.Logger("librdkafka", logging.CRITICAL + 1)
only_on_tagline = unittest.skipIf(KAFKA, "needs a Tagline cluster")


def setUpModule():
    global cluster, bootstrap, admin
    if not KAFKA:
        cluster = Tagline(os.environ["TAGLINE"])
        unittest.addModuleCleanup(cluster.stop)
        cluster.wait_until_ready()
    bootstrap = KAFKA or cluster.addresses[0]
    admin = AdminClient({"bootstrap.servers": bootstrap, "logger": QUIET})


@contextlib.contextmanager
def own_cluster():
    """For a test that restores, after which no topic begins at offset 0."""
    own = Tagline(os.environ["TAGLINE"])
    try:
        own.wait_until_ready()
        its_admin = AdminClient({"bootstrap.servers": own.addresses[0], "logger": QUIET})
        with patch.multiple(__name__, cluster=own, bootstrap=own.addresses[0], admin=its_admin):
            yield
    finally:
        own.stop()


def new_topic(partitions=PARTITIONS, **options):
    name = f"topic-{uuid.uuid4().hex[:8]}"
    admin.create_topics([NewTopic(name, partitions, **options)])[name].result()
    wait_until("the topic is known", lambda: name in admin.list_topics().topics)
    return name


def for_each_client(test):
    with ThreadPoolExecutor(len(CLIENTS)) as pool:
        return list(pool.map(test, CLIENTS))


def read_all(client, topic, count):
    """What a new group of one member reads."""
    consumer = client.consume(bootstrap, topic, f"{topic}-{client.name}-reader")
    wait_until(f"{client.name} has read {count} records", lambda: len(consumer.values()) >= count)
    return consumer.leave()


def by_partition(rows):
    return {partition: [row for row in rows if row[0] == partition] for partition in range(PARTITIONS)}


class Trickle(threading.Thread):
    """Feeds a producer numbered values, about `per_second` of them, until it is finished."""

    def __init__(self, producer, name, per_second):
        super().__init__(name=name, daemon=True)
        self.producer, self.per_second, self.sent, self.done = producer, per_second, [], threading.Event()
        self.start()

    def run(self):
        while not self.done.wait(0.02):
            values = [f"{self.name}-{len(self.sent) + step:08}" for step in range(self.per_second // 50)]
            self.producer.send(values)
            self.sent += values

    def finish(self):
        self.done.set()
        self.join()
        return self.producer.finish()


class Clients(unittest.TestCase):
    def tearDown(self):
        Child.kill_all()

    def assert_dense(self, rows):
        for rows in by_partition(rows).values():
            self.assertEqual([offset for _, offset, _ in rows], list(range(len(rows))))

    def assert_refused(self, code, attempt):
        with self.assertRaises(KafkaException) as caught:
            attempt()
        self.assertEqual(caught.exception.args[0].code(), code)

    def test_each_client_reads_what_all_wrote_with_every_codec(self):
        topic, sent, acknowledged = new_topic(), [], []

        def write(client):
            for codec in ["default", "none", "gzip", "snappy", "lz4", "zstd"]:
                values = [f"{client.name}-{codec}-{number:0200}" for number in range(2000)]
                acknowledged.extend(client.produce(bootstrap, topic, codec).send(values).finish())
                sent.extend(values)

        for_each_client(write)
        for rows in for_each_client(lambda client: read_all(client, topic, len(sent))):
            self.assert_dense(rows)
            self.assertTrue(sorted(value for _, _, value in rows) == sorted(sent))
            self.assertTrue(set(acknowledged) <= set(rows))

    def test_each_client_shares_a_group_through_rebalances_and_resumes_from_its_commits(self):
        def share(client):
            topic = new_topic()
            group = f"{topic}-group"
            trickle = Trickle(GO.produce(bootstrap, topic), "value", 500)

            def lately(member):
                return {partition for partition, _, _ in member.rows[-150:]}

            first = client.consume(bootstrap, topic, group)
            wait_until(f"{client.name} reads alone", lambda: first.values() and len(lately(first)) == PARTITIONS)
            second = client.consume(bootstrap, topic, group)
            wait_until(
                f"two of {client.name} have half of the partitions each",
                lambda: second.values() and len(lately(first)) == 3 == len(lately(second) - lately(first)),
            )
            # kcat commits, but does not print, a record that reaches it while it is leaving.
            if client.name != "kcat":
                first.leave()
            trickle.finish()
            wait_until("nothing is missed", lambda: {*first.values(), *second.values()} == set(trickle.sent))
            if client.name == "kcat":
                first.leave()
            trickle = Trickle(GO.produce(bootstrap, topic), "later", 500)
            wait_until(f"the second {client.name} has them all", lambda: len(lately(second)) == PARTITIONS)
            trickle.finish()
            wait_until("nothing more is missed", lambda: set(trickle.sent) <= set(second.values()))
            second.leave()

            news = [f"news-{number}" for number in range(100)]
            GO.produce(bootstrap, topic).send(news).finish()
            third = client.consume(bootstrap, topic, group)
            wait_until(f"a third {client.name} reads the news", lambda: set(news) <= set(third.values()))
            self.assertEqual(sorted(value for _, _, value in third.leave()), sorted(news), client.name)

        for_each_client(share)

    @only_on_tagline
    def test_idempotent_producers_lose_and_repeat_nothing_while_leaders_are_killed_and_paused(self):
        def strike(_, wait_for_progress):
            for shard, fault in zip([1, 2, 3, 1, 0, 3], itertools.cycle(["kill", "pause"])):
                wait_for_progress()
                leader = cluster.settled_leader(shard)
                os.kill(leader, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
                time.sleep(3)
                if fault == "pause":
                    os.kill(leader, signal.SIGCONT)

        self.assert_nothing_is_lost_or_repeated(strike)

    @only_on_tagline
    def test_nor_while_shards_are_added_and_partitions_are_moved_onto_them(self):
        def grow(topic, wait_for_progress):
            for _ in range(2):
                wait_for_progress()
                shard = json.loads(cluster.run("shard add --json"))[-1]["id"]
                for partition in range(PARTITIONS):
                    cluster.run(f"shard move --stream {topic} --partition {partition} --to {shard}")

        self.assert_nothing_is_lost_or_repeated(grow)

    @only_on_tagline
    @own_cluster()
    def test_clients_follow_leaders_whose_terms_went_back_with_a_restore(self):
        # kcat knows no epochs, and exits when all nodes are down.
        clients, written, read = [PYTHON, JAVA, GO], new_topic(), new_topic()
        # After an outage, clients start again from this address. Node 2 is up at the end.
        address = cluster.addresses[1]
        producers = {client.name: client.produce(address, written) for client in clients}
        consumers = [client.consume(address, read, f"{read}-{client.name}") for client in [*clients, PYTHON_AS_ADVISED]]

        def write(name):
            reader = GO.consume(address, written, f"{written}-{name}")
            for client, producer in producers.items():
                values = {f"{client}-{name}-{number}" for number in range(100)}
                producer.send(values)
                wait_until(f"{client} has written {name}", lambda: values <= set(reader.values()))
            reader.leave()

        def pass_on(name):
            values = {f"{name}-{number}" for number in range(100)}
            PYTHON.produce(address, read).send(values).finish()
            for consumer in consumers:
                consumer.wait_for(name, values.issubset)

        write("first")
        pass_on("first")
        restore = cluster.back_up()
        for node in [1, 2, 3] * 2:
            with cluster.without(node):
                time.sleep(0.5)
        cluster.run("wait")
        write("lost")
        restore()
        # Each client knows node 1 as a leader, in a later term than that of its successor.
        with cluster.without(1):
            write("restored")
            pass_on("restored")
        cluster.settled_leader(0)

    @only_on_tagline
    @own_cluster()
    def test_consumers_that_sleep_through_a_restore_skip_nothing(self):
        topic = new_topic()
        consumers = [client.consume(bootstrap, topic, f"{topic}-{client.name}") for client in [PYTHON, PYTHON_AS_ADVISED, JAVA, GO]]

        def write(name, count):
            values = {f"{name}-{number}" for number in range(count)}
            PYTHON.produce(bootstrap, topic).send(values).finish()
            return values

        def wait_for(values):
            for consumer in consumers:
                consumer.wait_for(min(values), values.issubset)

        wait_for(write("kept", 100))
        restore = cluster.back_up()
        wait_for(write("undone", 100))
        for consumer in consumers:
            consumer.process.send_signal(signal.SIGSTOP)
        restore()
        # Every partition gets more records than the restore undid.
        values = write("restored", 1000)
        for consumer in consumers:
            consumer.process.send_signal(signal.SIGCONT)
        wait_for(values)

    def assert_nothing_is_lost_or_repeated(self, disturb):
        """Every client produces idempotently, and consumes in a group, while `disturb` runs."""
        topic = new_topic()
        producers = [client.produce(bootstrap, topic, idempotent=True) for client in CLIENTS]
        trickles = [Trickle(it, client.name, 500) for it, client in zip(producers, CLIENTS)]
        consumers = [client.consume(bootstrap, topic, f"{topic}-{client.name}") for client in [*CLIENTS, PYTHON_AS_ADVISED]]

        def wait_for_progress():
            marks = [wait_until("values are sent", lambda: trickle.sent[-1:])[0] for trickle in trickles]
            for consumer in consumers:
                consumer.wait_for(marks, set(marks).issubset)

        disturb(topic, wait_for_progress)
        wait_for_progress()

        acknowledged = [trickle.finish() for trickle in trickles]
        sent = sorted(value for trickle in trickles for value in trickle.sent)
        log = read_all(PYTHON, topic, len(sent))
        self.assert_dense(log)
        self.assertTrue(sorted(value for _, _, value in log) == sent, "each value is stored exactly once")
        for client, trickle, rows in zip(CLIENTS, trickles, acknowledged):
            own = [row for row in log if row[2].startswith(client.name)]
            if client.reports_acknowledgements:
                self.assertEqual(set(rows) ^ set(own), set(), f"{client.name} was told the right offsets")
            for in_partition in by_partition(own).values():
                values = [value for _, _, value in in_partition]
                self.assertTrue(values == sorted(values), f"{client.name}'s values are in order")
        for consumer in consumers:
            if consumer.wait_for("everything", lambda values: len(values) == len(sent)):
                self.assertTrue(set(consumer.leave()) == set(log), f"{consumer.command} read the same log")
            else:
                self.assertTrue(set(consumer.rows) <= set(log), f"{consumer.command} read a part of the same log")

    @only_on_tagline
    def test_a_client_that_only_asks_for_offsets_gets_over_what_it_was_told_during_an_outage(self):
        topic, other = new_topic(3), new_topic(3)
        early, late = (Consumer({"bootstrap.servers": cluster.addresses[2], "group.id": topic, "logger": QUIET}) for _ in "ab")

        def has_offsets(client):
            with contextlib.suppress(KafkaException):
                return all(client.get_watermark_offsets(TopicPartition(topic, it), 5) == (0, 0) for it in range(3))

        def leaders():
            return {it.leader for it in admin.list_topics(topic).topics[topic].partitions.values()}

        # After `list_topics`, a client would keep that topic fresh by itself.
        def ask(client, about):
            with contextlib.suppress(KafkaException):
                client.get_watermark_offsets(TopicPartition(about, 0), 1)

        # One knows the leaders, and then hears of the nodes while one of those is away.
        wait_until("node 1 leads a partition", lambda: 1 in leaders() and has_offsets(early))
        with cluster.without(1):
            for _ in range(6):
                time.sleep(0.5)
                with contextlib.suppress(KafkaException):
                    early.list_topics(other, 1)
        wait_until("the first client gets offsets", lambda: has_offsets(early))

        # The other first asks about the topic when it has no leaders.
        time.sleep(2)
        ask(late, other)
        with cluster.without(1, 2):
            ask(late, topic)
        wait_until("the second client gets offsets", lambda: has_offsets(late))
        cluster.settled_leader(0)

    def test_a_topic_can_limit_its_batches(self):
        topic, outcomes = new_topic(1, config={"max.message.bytes": "1000"}), []
        producer = Producer({"bootstrap.servers": bootstrap, "logger": QUIET})
        for size in [500, 2000]:
            producer.produce(topic, b"x" * size, on_delivery=lambda error, _: outcomes.append(error and error.code()))
            producer.flush(PATIENCE_S)
        self.assertEqual(outcomes, [None, KafkaError.MSG_SIZE_TOO_LARGE])

    def test_keys_headers_timestamps_and_nulls_come_back_and_are_found_by_time(self):
        topic, start = new_topic(1), int(time.time() * 1000)
        records = [
            (b"key", b"value", [("trace", b"7"), ("empty", None), ("trace", b"8")], start),
            (None, b"", None, start + 20),
            (b"gone", None, None, start + 10),
        ]
        for acks in [1, -1, 0]:
            producer = Producer({"bootstrap.servers": bootstrap, "acks": acks})
            for key, value, headers, timestamp in records:
                producer.produce(topic, key=key, value=value, headers=headers, timestamp=timestamp)
            self.assertEqual(producer.flush(PATIENCE_S), 0)
        consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic})
        consumer.assign([TopicPartition(topic, 0, 0)])
        read = [(it.key(), it.value(), it.headers(), it.timestamp()[1]) for it in consumer.consume(9, PATIENCE_S)]
        self.assertEqual(read, records * 3)
        self.assertEqual(consumer.get_watermark_offsets(TopicPartition(topic, 0)), (0, 9))
        found = [consumer.offsets_for_times([TopicPartition(topic, 0, start + after)])[0] for after in [0, 5, 21]]
        self.assertEqual([it.offset for it in found], [0, 1, -1])
        consumer.close()

    def test_topics_are_created_changed_and_deleted(self):
        topic = new_topic(2, config={"retention.ms": "60000", "min.insync.replicas": "2"})
        self.assert_refused(KafkaError.TOPIC_ALREADY_EXISTS, admin.create_topics([NewTopic(topic, 1)])[topic].result)
        self.assert_refused(KafkaError.TOPIC_EXCEPTION, admin.create_topics([NewTopic("a b", 1)])["a b"].result)
        admin.create_partitions([NewPartitions(topic, 5)])[topic].result()
        wait_until("it has grown", lambda: len(admin.list_topics(topic).topics[topic].partitions) == 5)

        change = ConfigEntry("retention.bytes", "4096", incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", topic, incremental_configs=[change])
        admin.incremental_alter_configs([resource])[resource].result()

        def retention():
            configs = admin.describe_configs([resource])[resource].result()
            return [configs[name].value for name in ["retention.ms", "retention.bytes"]]

        wait_until("both limits show", lambda: retention() == ["60000", "4096"])
        admin.delete_topics([topic])[topic].result()
        wait_until("it is gone", lambda: topic not in admin.list_topics().topics)

    def test_the_java_admin_client_sees_topics_groups_and_lag(self):
        topic = new_topic()
        GO.produce(bootstrap, topic).send(range(100)).finish()
        read_all(GO, topic, 100)
        self.assertEqual(
            JAVA.run("inspect", bootstrap, topic, f"{topic}-go-reader"),
            "brokers=3 topic_listed=true partitions=6 policy=delete group_listed=true state=Empty committed=100 end=100",
        )
