"""More users beside the job: those whose topics, limits, processes and accounts come and go. Each judges for itself, like the other neighbours."""

import contextlib
import itertools
import random
import socket
import ssl
import struct
import threading
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from .clients import LOGIN, settings
from .cluster import PASSWORD, Hang, wait_for
from .probes import in_background
from .uneven import lack_room
from .wire import blob, string

TENANTS = ("keeper", "remaker", "passers_by", "searcher", "static_members")
WIDTH = 3
PATIENCE_S = 120
AFTER_FULL_S = 15  # A write outlasts its patience only by this much beyond when its partitions were last seen to lack room.


class Tenants:
    """A part of `Neighbours`."""

    def _producer(self, **own):
        return Producer(settings(self.cluster.address) | {"enable.idempotence": True, "linger.ms": 0, "batch.num.messages": 2} | own)

    def _consumer(self, group, **own):
        return Consumer(settings(self.cluster.address) | {"group.id": group, "enable.auto.commit": False, "fetch.wait.max.ms": 100} | own)

    def _create(self, stream, *options):
        self.cluster.insist("stream", "create", stream, "--partitions", WIDTH, *options, unless=["exists"])

    def _write(self, producer, stream, label, count):
        """Gives (partition, offset, value) for each record that was acknowledged, in the order of sending. The offset may be None."""
        answers = {}
        for n in range(count):
            producer.produce(stream, f"{label}.{n}", partition=n % WIDTH, on_delivery=lambda error, it, n=n: answers.update({n: (error, it)}))
        deadline, asker = time.time() + PATIENCE_S, None

        def ask_for_room(asked, partitions):
            """It has its own thread, or a write could end late and unnoticed while the cluster is slow to answer."""
            nonlocal deadline
            if lack_room(self.cluster, stream, partitions):
                deadline = asked + AFTER_FULL_S
                self.seen["long waits for room"] += 1

        while producer.flush(min(1, max(0, deadline - time.time()))):
            waiting, now = {n % WIDTH for n in range(count) if n not in answers}, time.time()
            if now >= deadline:
                raise Hang(f"{stream} takes no records in partitions {waiting}")
            if now + AFTER_FULL_S > deadline and waiting and not (asker and asker.is_alive()):
                asker = in_background(self.history, lambda now=now, waiting=waiting: ask_for_room(now, waiting))
        self.seen[f"refused by {stream.partition('-')[0]}"] += sum(bool(error) for error, _ in answers.values())
        return [(it.partition(), it.offset(), it.value()) for _, (error, it) in sorted(answers.items()) if not error]

    def _read_whole(self, *streams):
        """Gives each stream's (partition, offset, value)."""
        rows, unfinished = {stream: [] for stream in streams}, set(itertools.product(streams, range(WIDTH)))
        with contextlib.closing(self._consumer("whole", **{"enable.partition.eof": True, "auto.offset.reset": "earliest"})) as consumer:
            consumer.assign([TopicPartition(*place, 0) for place in unfinished])
            while unfinished:
                if (message := consumer.poll(PATIENCE_S)) is None:
                    raise Hang(f"{unfinished} cannot be read to the end")
                if not message.error():
                    rows[message.topic()].append((message.partition(), message.offset(), message.value()))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard((message.topic(), message.partition()))
        return rows

    def _compare(self, promise, stream, acknowledged, rows):
        """Each acknowledged record is there once, where its answer said, and after those that were sent before it."""
        places, last = {}, {}
        for partition, offset, value in rows:
            if places.setdefault(value, (partition, offset)) != (partition, offset):
                self._broken(promise, f"{stream} has {value} twice")
        for partition, offset, value in acknowledged:
            found = places.get(value)
            if not found or found[0] != partition or offset not in (None, found[1]) or found[1] <= last.get(partition, -1):
                self._broken(promise, f"{value} was acknowledged at {stream}/{partition}/{offset}, and is at {found}")
            last[partition] = found[1] if found else -1
        self.seen[f"checked in {stream.partition('-')[0]}"] += len(acknowledged)

    def keeper(self):
        """Raises the retention of one stream after another from a second to for ever. What is written after the confirmation must stay."""
        producer, written = self._producer(), {}
        for number in itertools.count():
            self._create(f"kept-{number + 1}", "--retention", "1s")
            if number:
                self.cluster.insist("stream", "alter", stream := f"kept-{number}", "--retention", "unlimited")
                written[stream] = self._write(producer, stream, number, 6)
            if self.stopping.wait(1.5):
                break
        for stream, rows in self._read_whole(*written).items():
            self._compare("retention", stream, written[stream], rows)

    def remaker(self):
        """Deletes a topic and makes it again, under one producer that lives on. A new one writes too. Each life holds just its own records."""
        survivor, tries = self._producer(), itertools.count()

        def write_as_survivor(label):
            """If librdkafka asked for metadata between two lives, it rightly takes nothing for the topic until it has asked again."""
            try:
                return self._write(survivor, "phoenix", label, 12)
            except KafkaException as error:
                if error.args[0].code() != KafkaError._UNKNOWN_TOPIC:
                    raise
                self.seen["deletions noticed"] += 1
                with contextlib.suppress(KafkaException):
                    survivor.list_topics("phoenix", timeout=5)

        for life in itertools.count():
            self._create("phoenix")
            fresh = self._write(self._producer(), "phoenix", f"{life}.fresh", 6)
            old = wait_for("the old producer to find phoenix", lambda: write_as_survivor(f"{life}.old.{next(tries)}"), PATIENCE_S)
            stopping = self.stopping.wait(1)
            rows = self._read_whole("phoenix")["phoenix"]
            self._compare("fresh topics", "phoenix", fresh + old, rows)
            if strays := [row for row in rows if not row[2].startswith(b"%d." % life)]:
                self._broken("fresh topics", f"life {life} of phoenix holds {strays}")
            if stopping:
                return
            self.cluster.insist("stream", "delete", "phoenix", unless=["there is no"])

    def passers_by(self):
        """Producers that live for a few batches, all of which are on their way at once. None may be refused."""
        self._create("street")
        written = [[] for _ in range(3)]

        def pass_by(lane):
            while not self.stopping.wait(0.1):
                written[lane] += (some := self._write(self._producer(), "street", f"{lane}.{len(written[lane])}", 18))
                if len(some) != 18:
                    return self._broken("producers survive", f"a new producer had {len(some)} of 18 records acknowledged")

        for helper in [in_background(self.history, lambda lane=lane: pass_by(lane)) for lane in range(len(written))]:
            helper.join()
        rows = self._read_whole("street")["street"]
        for acknowledged in written:
            self._compare("idempotence", "street", acknowledged, rows)

    def searcher(self):
        """Searches by time in `charges`, and in a stream whose timestamps are in disorder. Each answer is the first such record that was read."""
        self._create("diary")
        chance, producer, asker = random.Random(self.seed), self._producer(), self._consumer("asker")
        times = {place: [] for place in [*self.history.places("charges"), *(("diary", p) for p in range(WIDTH))]}
        reader = self._consumer("searcher", **{"auto.offset.reset": "error"})
        reader.assign([TopicPartition(*place, 0) for place in times])
        mover = in_background(self.history, lambda: self._wander("diary"))
        while not self.stopping.wait(0.05):
            for _ in range(5):
                producer.produce("diary", b"x" * 200, partition=chance.randrange(WIDTH), timestamp=int(time.time() * 1000) + chance.randint(-5000, 5000))
            producer.poll(0)
            for message in reader.consume(5000, 0.02):
                if not message.error():
                    times[message.topic(), message.partition()].append(message.timestamp()[1])
            if not (known := times[place := chance.choice(list(times))]):
                continue
            since = chance.choice(known) - chance.choice([0, 0, 1])
            if since < 0:
                continue
            with contextlib.suppress(KafkaException):
                answer = asker.offsets_for_times([TopicPartition(*place, since)], 2)[0]
                due = next(offset for offset, ts in enumerate(known) if ts >= since)
                self.seen["searches"] += not answer.error
                if not answer.error and answer.offset != due:
                    self._broken("search by time", f"{place} reaches {since} at offset {due}, and the answer was {answer.offset}")
        mover.join()
        reader.close()
        asker.close()

    def static_members(self):
        """Two static members restart again and again. Neither is fenced, no record is skipped, and no saved commit is undone."""
        self._create("roster")
        saved, covered, done = [0] * WIDTH, [0] * WIDTH, threading.Event()
        own = {"auto.offset.reset": "earliest", "session.timeout.ms": 10_000, "heartbeat.interval.ms": 500}

        def member(name):
            chance = random.Random(f"{self.seed}{name}")
            while not done.is_set():
                with contextlib.closing(self._consumer("roster", **own, **{"group.instance.id": name})) as consumer:
                    floors, leaving = list(saved), time.time() + chance.uniform(1, 8)
                    consumer.subscribe(["roster"])
                    self.seen["static members"] += 1
                    while time.time() < leaving and not done.is_set():
                        read(consumer, name, floors)

        def read(consumer, name, floors):
            ends = {}
            for message in consumer.consume(500, 0.2):
                partition, offset = message.partition(), message.offset()
                if message.error():
                    if message.error().code() in (KafkaError._FATAL, KafkaError.FENCED_INSTANCE_ID):
                        self._broken("static members", f"{name}: {message.error()}")
                    continue
                if not floors[partition] <= offset <= covered[partition]:
                    self._broken("static members", f"roster/{partition} gave {offset}: {floors[partition]} was saved, {covered[partition]} read")
                ends[partition] = offset + 1
                covered[partition] = max(covered[partition], offset + 1)
            with contextlib.suppress(KafkaException):
                for answer in consumer.commit(offsets=[TopicPartition("roster", *end) for end in ends.items()], asynchronous=False) if ends else ():
                    saved[answer.partition] = saved[answer.partition] if answer.error else answer.offset

        members, producer, sent = [in_background(self.history, lambda name=name: member(name)) for name in ("one", "other")], self._producer(), 0
        while not self.stopping.wait(0.1):
            sent += len(self._write(producer, "roster", sent, WIDTH))
        try:
            wait_for("the static members to read everything", lambda: sum(covered) == sent, PATIENCE_S)
        finally:
            done.set()
        for helper in members:
            helper.join()

    def leavers(self):
        """Needs `--secure`. Users are removed while connected. The connection must end, and once all nodes have refused one, none may let it in again."""
        addresses, gone = self.cluster.address.split(","), []

        def knock(address):
            while not self.stopping.wait(0.02):
                if gone and (connection := _log_in(address, user := random.choice(gone[-3:]))):
                    connection.close()
                    self._broken("rights", f"{address} let {user} in, whom every node had refused since the removal")
                self.seen["logins of removed users tried"] += bool(gone)

        def lets_in(address, user):
            return (connection := _log_in(address, user)) and not connection.close()

        knockers = [in_background(self.history, lambda address=address: knock(address)) for address in addresses]
        while not self.stopping.wait(1):
            self.cluster.add_user(user := f"leaver-{len(gone)}", "--read", "charges")
            with wait_for(f"{user} to be let in", lambda: _log_in(random.choice(addresses), user), PATIENCE_S) as connection:
                self.cluster.insist("user", "remove", user, unless=["there is no"])
                connection.settimeout(PATIENCE_S)
                with contextlib.suppress(ConnectionError, ssl.SSLError):
                    connection.recv(1)
            for address in addresses:
                wait_for(f"{address} to refuse {user}", lambda: lets_in(address, LOGIN["sasl.username"]) and _log_in(address, user) is False, PATIENCE_S)
            gone.append(user)
            self.seen["users removed"] += 1
        for helper in knockers:
            helper.join()


def _log_in(address, user):
    """A socket on which the user is logged in, False if the node refused, or None if it gave no answer."""
    host, port = address.split(":")
    with contextlib.suppress(OSError, struct.error), contextlib.ExitStack() as opened:
        plain = opened.enter_context(socket.create_connection((host, port), timeout=3))
        secured = opened.enter_context(ssl.create_default_context(cafile=LOGIN["ssl.ca.location"]).wrap_socket(plain, server_hostname=host))
        with secured.makefile("rb") as answers:
            for api, version, body in (17, 1, string("PLAIN")), (36, 0, blob(f"\0{user}\0{PASSWORD}".encode())):
                secured.sendall(blob(struct.pack(">hhih", api, version, 0, -1) + body))
                if struct.unpack_from(">4xh", answers.read(*struct.unpack(">i", answers.read(4)))) != (0,):
                    return False
        opened.pop_all()
        return secured
    return None
