"""Other users of the cluster, who meet the same faults. Each knows what it must see, and judges for itself."""

import contextlib
import json
import random
import re
import threading
import time
from collections import Counter

import kafka
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from .bounds import Bounds
from .clients import LOGIN, settings
from .cluster import Hang, wait_for
from .probes import in_background
from .tenants import Tenants

NEIGHBOURS = ("ballast", "group", "ledgers")
WIDTH = 3
BALLAST_BYTES_A_SECOND, BALLAST_KEPT = 3 << 20, 16 << 20
NOISE = random.Random(0).randbytes(4 << 20)


class Neighbours(Tenants):
    def __init__(self, cluster, history, options):
        self.cluster, self.history, self.seed, self.stopping = cluster, history, options.seed, threading.Event()
        self.seen = Counter()
        self.threads = [in_background(history, getattr(self, kind)) for kind in options.beside + ["intruder"] * options.secure]

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join(240)
            if thread.is_alive():
                self._broken("progress", f"{thread.name} hangs")
        if self.threads:
            print("neighbours:", dict(self.seen), flush=True)

    def _broken(self, promise, what):
        self.history.troubles.append((promise, f"{time.strftime('%T')} {what}"))

    def _wander(self, stream):
        """Moves one of its partitions every few seconds, where it may go."""
        chance = random.Random(self.seed)
        while not self.stopping.wait(12):
            shard = chance.choice([shard["id"] for shard in self.cluster.status()["shards"] if shard["id"]])
            with self.cluster.changing:
                moved = self.cluster.command("shard", "move", "--stream", stream, "--partition", chance.randrange(WIDTH), "--to", shard)
            self.seen[f"moves of {stream}"] += moved.returncode == 0

    def ballast(self):
        """Large records with a short life, so that files are rewritten and reused around all that must stay. Record n belongs at offset n."""
        self.cluster.insist("stream", "create", "heavy", "--partitions", WIDTH, unless=["exists"])
        self.cluster.insist("stream", "alter", "heavy", "--partition-bytes", BALLAST_KEPT)
        helpers = [in_background(self.history, work) for work in (self._read_ballast, lambda: self._wander("heavy"))]
        bounds, inferences = Bounds(self.cluster.address, self.history, "heavy", WIDTH, self.seed, 0.1), _Inferences()
        own = {"enable.idempotence": True, "message.max.bytes": 4_000_000, "message.timeout.ms": 0, "debug": "eos", "logger": inferences}
        producer, sent, bare = Producer(settings(self.cluster.address) | own), 0, Counter()
        while not self.stopping.is_set():
            number, partition = divmod(sent, WIDTH)

            def answered(error, message, number=number):
                self.seen["ballast bytes"] += len(message)
                if not error and message.offset() is None:
                    bare[message.partition()] += 1
                elif error or message.offset() != number:
                    self._broken("idempotence", f"record {number} of heavy/{message.partition()} got {error or message.offset()}")

            if len(producer) < 100:
                producer.produce("heavy", value := _ballast(partition, number), partition=partition, on_delivery=answered)
                sent += 1
                time.sleep(len(value) / BALLAST_BYTES_A_SECOND)
            producer.poll(0 if len(producer) < 100 else 0.1)
        if producer.flush(120):
            raise Hang("ballast is unanswered")
        producer.poll(0.1)  # for the last of its log
        self.seen["answers inferred"] = inferences.counts.total()
        if bare != inferences.counts:
            self._broken("idempotence", f"by partition, {dict(bare)} answers had no offset, but {dict(inferences.counts)} were inferred")
        self.seen.update({f"{what} on the wire": count for what, count in bounds.stop().items()})
        for helper in helpers:
            helper.join()

    def _read_ballast(self):
        """Reads a little from the very start of a partition, again and again, so as to race its retention."""
        own = {"group.id": "heavy", "enable.auto.commit": False, "auto.offset.reset": "error", "check.crcs": True, "queued.min.messages": 5}
        consumer, spans, chance = Consumer(settings(self.cluster.address) | own), [(0, 0)] * WIDTH, random.Random(self.seed)

        def span(partition):
            with contextlib.suppress(KafkaException):
                if now := consumer.get_watermark_offsets(TopicPartition("heavy", partition), timeout=2):
                    (first, end), before = now, spans[partition]
                    if first < before[0] or end < before[1]:
                        self._broken("fresh offsets", f"heavy/{partition} spanned {before}, and then {now}")
                    if first > before[0] and sum(len(_ballast(partition, n)) for n in range(first - 1, end)) < BALLAST_KEPT // 2:
                        self._broken("retention", f"heavy/{partition} keeps too little: {now}")
                    spans[partition] = now
                    return now

        def is_trimmed(error):
            place = error.partition()
            return error.error().code() == KafkaError._AUTO_OFFSET_RESET and wait_for("a span", lambda: span(place), 120)[0] > error.offset()

        def take(partition, offset):
            """librdkafka fetches ahead, and an error that it meets there outlives `assign`. Each earlier read may cause one."""
            while (message := consumer.poll(120)) is not None and message.error() and (message.partition(), message.offset()) != (partition, offset):
                self.seen["reads overtaken after they were left"] += 1
                cause = next((it for it in left if it[0] == message.partition() and it[1] <= (message.offset() or 0)), None)
                if cause is None or not is_trimmed(message):
                    self._broken("trimming", f"heavy/{message.partition()} at {message.offset()}, in {spans}, having left {left[-3:]}: {message.error()}")
                del left[: left.index(cause) + 1 if cause else 0]
                left.append((partition, offset))
                consumer.assign([TopicPartition("heavy", partition, offset)])  # the error may have stopped this read as well
            return message

        left = []  # the (partition, first offset) of each earlier read, since the last whose error came late
        while not self.stopping.wait(0.3):
            partition = chance.randrange(WIDTH)
            first, end = wait_for("the span of ballast", lambda: span(partition), 120)
            consumer.assign([TopicPartition("heavy", partition, first)])
            for offset in range(first, min(end, first + chance.choice([3, 10, 100]))):
                if (message := take(partition, offset)) is None:
                    raise Hang(f"heavy/{partition} gives nothing at {offset}")
                if message.error():
                    self.seen["reads overtaken"] += 1
                    if not is_trimmed(message):
                        self._broken("trimming", f"heavy/{partition} at {offset}, in {spans[partition]}: {message.error()}")
                    break
                self.seen["ballast read"] += 1
                if (message.offset(), message.value()) != (offset, _ballast(partition, offset)):
                    self._broken("trimming", f"heavy/{partition} gave {message.value()[:20]} at {message.offset()}, in place of {offset}")
                    break
            left.append((partition, first))
        consumer.close()

    def group(self):
        """Another library's producer, and a group of both libraries whose members come and go. No record may be skipped, nor a saved commit undone."""
        self.cluster.insist("stream", "create", "shared", "--partitions", WIDTH, unless=["exists"])
        saved, covered, sent, done = [0] * WIDTH, [0] * WIDTH, [0] * WIDTH, threading.Event()

        def member(kind):
            chance = random.Random(self.seed)
            while not done.is_set():
                with contextlib.closing(kind(self.cluster.address)) as consumer:
                    floors, leaving = list(saved), time.time() + chance.uniform(3, 15)
                    self.seen["members"] += 1
                    while time.time() < leaving and not done.is_set():
                        for partition, offset, value in (records := consumer.read()):
                            if value != b"%d" % offset or not floors[partition] <= offset <= covered[partition]:
                                self._broken("groups", f"shared/{partition} gave {value} at {offset}: {floors[partition]} was saved, {covered[partition]} read")
                            covered[partition] = max(covered[partition], offset + 1)
                        if (ends := {partition: offset + 1 for partition, offset, _ in records}) and consumer.commit(ends):
                            self.seen["commits"] += 1
                            for partition, end in ends.items():
                                saved[partition] = end

        def answered(number, answer):
            if getattr(answer, "offset", None) != number:
                self._broken("idempotence", f"kafka-python's record {number} got {answer!r}")

        helpers = [in_background(self.history, work) for work in (lambda: member(_Librdkafka), lambda: member(_Python), lambda: self._wander("shared"))]
        producer = _patiently(lambda: kafka.KafkaProducer(**_python_settings(self.cluster.address), compression_type="gzip", delivery_timeout_ms=600_000))
        while not self.stopping.wait(0.02):
            for partition, number in enumerate(sent):
                producer.send("shared", b"%d" % number, partition=partition).add_both(answered, number)
                sent[partition] += 1
        try:
            producer.close(120)
            wait_for("the group to read everything", lambda: covered == sent, 120)
        finally:
            done.set()
        for helper in helpers:
            helper.join()

    def ledgers(self):
        """`job state` must show each account as its charges do, and no older than one that was read. So must it at a marker that `log explain` names."""
        chance, claims = random.Random(self.seed), []

        def accounts(*more):
            answer = self.cluster.command("job", "state", "billing", "--json", *more)
            self.seen["states shown" if answer.returncode == 0 else "states refused"] += 1
            if "panicked" in answer.stderr:
                self._broken("no crashes", answer.stderr)
            return None if answer.returncode else {e["key"]: e["value"] for e in json.loads(answer.stdout)["entries"] if e["store"] == "accounts"}

        def last_charges(rows):
            return {charge["advertiser"]: charge for charge in (json.loads(row.value) for row in rows)}

        while not self.stopping.wait(1):
            partition = chance.randrange(self.history.widths["charges"])
            if not (rows := self.history.live["charges", partition][-100:]):
                continue
            if (now := accounts()) is not None:
                claims += [(name, account["seq"], account["total"]) for name, account in now.items() if account["seq"]]
                for name, charge in last_charges(rows).items():
                    if now.get(name, {"seq": 0})["seq"] < charge["seq"]:
                        self._broken("job state", f"{now.get(name)} after {charge} had been read")
            answer = self.cluster.command("log", "explain", "charges", partition, rows[len(rows) // 2].offset, "--json")
            marker = answer.returncode == 0 and json.loads(answer.stdout)
            if marker and marker["output"][1] <= rows[-1].offset and (then := accounts("--at", marker["position"])) is not None:
                for name, charge in last_charges(row for row in rows if row.offset < marker["output"][1]).items():
                    if (then.get(name, {}).get("seq"), then.get(name, {}).get("total")) != (charge["seq"], charge["total"]):
                        self._broken("job state", f"{then.get(name)} at {marker}, whose last charge is {charge}")
        self.history.accounts += claims

    def intruder(self):
        """A user with the wrong rights, one with the wrong password, and one that was removed. None may ever write `clicks` or read `charges`."""
        self.cluster.add_user("nosy", "--read", "clicks", "--write", "charges")
        self.cluster.add_user("former", "--admin", "*")
        self.cluster.insist("user", "remove", "former", unless=["there is no"])
        time.sleep(2)
        logins = [{"sasl.username": "nosy"}, {"sasl.username": "former"}, {"sasl.password": "a wrong guess"}]
        logins = [settings(self.cluster.address) | login for login in logins]
        producers = [Producer(login | {"message.timeout.ms": 1000}) for login in logins]
        consumers = [Consumer(login | {"group.id": "clicks", "enable.auto.commit": False}) for login in logins]

        def answered(error, _):
            self.seen["intrusions refused"] += bool(error)
            if not error:
                self._broken("rights", "an intruder wrote to clicks")

        while not self.stopping.wait(0.5):
            for producer, consumer in zip(producers, consumers):
                with contextlib.suppress(KafkaException):
                    producer.produce("clicks", b"intruder", partition=0, on_delivery=answered)
                producer.poll(0)
                consumer.assign([TopicPartition("charges", 0, 0)])
                if any(not message.error() for message in consumer.consume(100, 0.2)):
                    self._broken("rights", "an intruder read charges")
        for consumer in consumers:
            consumer.close()


class _Inferences:
    """A log for librdkafka. When a batch's answer is lost and the next one succeeds, it says so, and reports the first with no offset."""

    def __init__(self):
        self.counts = Counter()  # of such records, by partition

    def log(self, _level, form, *parts):
        if found := re.search(r"\[(\d+)\] (\d+) message\(s\) implicitly acked", form % parts):
            self.counts[int(found[1])] += int(found[2])


def _ballast(partition, number):
    size = random.Random(number * WIDTH + partition).choices([1, 3000, 100_000, 900_000, 3_900_000], [20, 20, 20, 4, 1])[0]
    return b"%d %d " % (partition, number) + NOISE[number % 1000 : number % 1000 + size]


def _python_settings(address):
    own = {"bootstrap_servers": address.split(","), "request_timeout_ms": 8000, "reconnect_backoff_max_ms": 500}
    if LOGIN:
        own |= {"security_protocol": "SASL_SSL", "sasl_mechanism": "SCRAM-SHA-256", "ssl_cafile": LOGIN["ssl.ca.location"],
                "sasl_plain_username": LOGIN["sasl.username"], "sasl_plain_password": LOGIN["sasl.password"]}
    return own


def _patiently(make):
    """kafka-python connects as it is made, and gives up if no node answers."""

    def attempt():
        with contextlib.suppress(kafka.errors.KafkaError):
            return make()

    return wait_for("kafka-python to connect", attempt, 120)


class _Librdkafka:
    def __init__(self, address):
        own = {"group.id": "shared", "enable.auto.commit": False, "auto.offset.reset": "earliest", "session.timeout.ms": 6000,
               "heartbeat.interval.ms": 500, "partition.assignment.strategy": "range"}
        self.consumer = Consumer(settings(address) | own)
        self.consumer.subscribe(["shared"])
        self.close = self.consumer.close

    def read(self):
        return [(m.partition(), m.offset(), m.value()) for m in self.consumer.consume(500, 0.2) if not m.error()]

    def commit(self, ends):
        with contextlib.suppress(KafkaException):
            answers = self.consumer.commit(offsets=[TopicPartition("shared", *end) for end in ends.items()], asynchronous=False)
            return not any(answer.error for answer in answers)


class _Python:
    def __init__(self, address):
        own = {"group_id": "shared", "enable_auto_commit": False, "auto_offset_reset": "earliest", "session_timeout_ms": 6000,
               "heartbeat_interval_ms": 500, "max_poll_interval_ms": 6000}
        self.consumer = _patiently(lambda: kafka.KafkaConsumer("shared", **_python_settings(address), **own))

    def close(self):
        with contextlib.suppress(kafka.errors.KafkaConnectionError):
            self.consumer.close()

    def read(self):
        time.sleep(0.1)
        try:
            return [(m.partition, m.offset, m.value) for messages in self.consumer.poll(200).values() for m in messages]
        except kafka.errors.KafkaConnectionError:  # it passes on that a node is down
            return []

    def commit(self, ends):
        with contextlib.suppress(kafka.errors.KafkaError):
            self.consumer.commit({kafka.TopicPartition("shared", p): kafka.OffsetAndMetadata(end, "", -1) for p, end in ends.items()}, timeout_ms=5000)
            return True
