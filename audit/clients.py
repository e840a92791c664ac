"""Real librdkafka clients, which write down all that they send and get."""

import contextlib
import json
import logging
import threading
import time
import zlib

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from .history import Row, Send

QUIET = logging.getLogger("librdkafka")
QUIET.addHandler(logging.NullHandler())
PRODUCERS = [
    {"compression.type": "lz4", "linger.ms": 1, "partitioner": "murmur2"},
    {"compression.type": "zstd", "linger.ms": 20, "partitioner": "consistent"},
    {"compression.type": "gzip", "linger.ms": 5, "partitioner": "fnv1a"},
    {"compression.type": "snappy", "linger.ms": 0, "request.timeout.ms": 1000, "socket.timeout.ms": 1500},
    {"compression.type": "none", "linger.ms": 2, "message.timeout.ms": 2500},  # gives up, which leaves unknowns
]
LOGIN = {}  # on a secured cluster, the settings by which every client logs in
FETCHING = {}  # further settings for the consumers that fetch records during faults


def settings(address):
    return {"bootstrap.servers": address, "logger": QUIET, "reconnect.backoff.max.ms": 500} | LOGIN


class Writers:
    """Idempotent producers of every compression and partitioner. An advertiser's budgets all take the same one, and events any.

    A `crowd` of further producers all wait for as long as it takes.
    With `bids_apart`, half of all producers send only bids, which lets a node hold those back.
    """

    def __init__(self, address, history, crowd=0, bids_apart=False):
        self.history, self.bids_apart = history, bids_apart
        kinds = PRODUCERS + [PRODUCERS[n % 4] | {"linger.ms": n % 3} for n in range(crowd)]
        common = settings(address) | {"enable.idempotence": True, "acks": "all", "queue.buffering.max.messages": 0}
        watch = {"statistics.interval.ms": 2000, "stats_cb": self._watch_epoch}
        self.producers = [Producer(common | own | ({} if "message.timeout.ms" in own else watch)) for own in kinds]
        self.broken, self.renumbered = set(), set()

    def _watch_epoch(self, statistics):
        """A new epoch makes records fail only now and then, so a producer that is driven to one is a finding by itself."""
        statistics = json.loads(statistics)
        if statistics["eos"]["producer_epoch"] > 0 and statistics["name"] not in self.renumbered:
            self.renumbered.add(statistics["name"])
            self.history.troubles.append(("idempotence", f"{statistics['name']} was driven to a new epoch"))

    def send(self, stream, partition, key, value):
        which = zlib.crc32(b"producer" + (key if stream in ("budgets", "adjustments") else value or b"")) % len(self.producers) if key or partition is None else 0
        if self.bids_apart:
            which = (which - which % 2 + (stream == "bids")) % (len(self.producers) // 2 * 2)
        if which in self.broken:
            return
        send = Send(which, stream, partition, key, value, time.time())

        def answered(error, message):
            send.answered, send.partition = time.time(), message.partition()
            if error is None:
                send.outcome, send.offset = "ok", self.history.dense((stream, send.partition), message.offset())
            else:
                unsure = error.code() < 0 or error.code() == KafkaError.REQUEST_TIMED_OUT
                send.outcome, send.error = "unknown" if unsure else "failed", error.name()

        headers = [("send", b"%d" % len(self.history.sends))]
        try:
            self.producers[which].produce(stream, value, key, -1 if partition is None else partition, answered, headers=headers)
            self.history.sends.append(send)
        except (KafkaException, SystemError) as error:
            self._broke(which, error)

    def poll(self):
        """Takes in answers. Returns how many records still wait for one."""
        for which, producer in enumerate(self.producers):
            try:
                producer.poll(0)
            except (KafkaException, SystemError) as error:
                self._broke(which, error)
        return sum(len(p) for which, p in enumerate(self.producers) if which not in self.broken)

    def _broke(self, which, error):
        if which not in self.broken:
            self.broken.add(which)
            self.history.troubles.append(("producers survive", f"producer {which}: {error} {error.__cause__}"))

    def flush(self, seconds):
        deadline = time.time() + seconds
        while self.poll() and time.time() < deadline:
            time.sleep(0.02)
        if waiting := self.poll():
            self.history.troubles.append(("progress", f"{waiting} records are unanswered after {seconds} s without faults"))


class Reader(threading.Thread):
    """A read_committed consumer of whole streams, from offset 0."""

    OFFSET_RESET = "error"

    def __init__(self, address, history, streams, rows):
        super().__init__(daemon=True)
        self.history, self.streams, self.rows = history, streams, rows
        self.places, self.stopping = [], False
        own = {"group.id": "audit", "enable.auto.commit": False, "isolation.level": "read_committed", "check.crcs": True,
               "auto.offset.reset": self.OFFSET_RESET, "fetch.error.backoff.ms": 50, "fetch.queue.backoff.ms": 10}
        self.consumer = Consumer(settings(address) | own | FETCHING)
        self.asker = Consumer(settings(address) | own)  # a consumer serves one thread at a time
        self._take_new_partitions()
        self.start()

    def _take_new_partitions(self):
        if len(places := self.history.places(*self.streams)) > len(self.places):
            for stream in self.streams if self.places else ():
                with contextlib.suppress(KafkaException):
                    self.consumer.list_topics(stream, timeout=5)
            for place in places:
                self.rows.setdefault(place, [])
            self.consumer.incremental_assign([TopicPartition(*place, 0) for place in set(places) - set(self.places)])
            self.places = places

    def run(self):
        while not self.stopping:
            self._before_poll()
            messages = self.consumer.consume(2000, 0.02)
            now = time.time()
            for message in messages:
                if message.error():
                    self.history.troubles.append(("consumers survive", f"{message.topic()}/{message.partition()}: {message.error()}"))
                    continue
                send = int(message.headers()[0][1]) if message.headers() else None
                place = message.topic(), message.partition()
                self._note(self.rows[place], Row(self.history.dense(place, message.offset()), message.key(), message.value(), send, now))

    def _before_poll(self):
        self._take_new_partitions()

    def _note(self, rows, row):
        rows.append(row)

    def finish(self, seconds):
        """Reads up to the end that each partition has now, and stops."""
        deadline, behind = time.time() + seconds, list(self.places)
        while behind and time.time() < deadline:
            try:
                _, end = self.asker.get_watermark_offsets(TopicPartition(*behind[-1]), timeout=5)
                end = self.history.dense(behind[-1], end)
                if len(self.rows[behind[-1]]) >= end:
                    behind.pop()
                    continue
                why = f"{len(self.rows[behind[-1]])} of {end} rows came"
            except KafkaException as error:
                why = error
            time.sleep(0.1)
        if behind:
            self.history.troubles.append(("progress", f"{behind[-1]} could not be read to its end in {seconds} s: {why}"))
        self.stopping = True
        self.join()
        self.consumer.close()
        self.asker.close()
