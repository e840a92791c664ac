"""A test in which many users each act and check what they get, while processes, disks and links fail. TAGLINE names the program, and SEED picks the faults."""

import contextlib
import http.client
import json
import multiprocessing
import os
import random
import shutil
import signal
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    Producer,
    TopicPartition,
)

from .clients import settings
from .cluster import Hang, LocalCluster
from .faults import Faults
from .history import History
from .network import Network
from .probes import in_background

Fields = dict[str, Any]
Row = tuple[str, int, int, Fields]  # a stream, a partition, an offset and a value
Story = Callable[[str], None]  # It is given a name that no other has.
FAULTS = ("kill_leader", "pause_leader", "kill_controller", "pause_controller", "kill_all", "wipe", "roll_back", "no_majority", "flurry", "cut_leader", "cut_one_way")
PARTITIONS = 4
PATIENCE_S = 150


def until(what: str, condition: Callable[[], Any]) -> Any:
    deadline = time.time() + PATIENCE_S
    while not (found := condition()):
        if time.time() > deadline:
            raise Hang(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)
    return found


def kill_proxies() -> None:
    for proxy in multiprocessing.active_children():
        proxy.kill()


class Stories(unittest.TestCase):
    def setUp(self) -> None:
        self.seed = int(os.environ.get("SEED", "1"))
        self.history, self.folder = History({}, 0, 0, 0), Path(tempfile.mkdtemp(prefix="stories-"))
        self.checks: Counter[str] = Counter()
        self.rows: list[Row] = []
        self.is_over = threading.Event()
        options = ["--shards", "3", "--workers", "3", "--worker-threads", "2"]
        self.addCleanup(kill_proxies)
        self.cluster = LocalCluster(os.environ.get("TAGLINE", "target/release/tagline"), self.folder / "cluster", options, 3, Network())
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.addCleanup(self.is_over.set)
        self.settings = settings(self.cluster.address) | {"metadata.recovery.strategy": "none", "topic.metadata.refresh.interval.ms": 2000}
        self._producer = Producer(self.settings | {"enable.idempotence": True, "message.timeout.ms": 0, "queue.buffering.max.messages": 0})
        self._http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._clients = [self.keep_doing(lambda: self._producer.poll(0.05))]

    def keep_doing(self, step: Callable[[], object]) -> threading.Thread:
        def loop() -> None:
            while not self.is_over.is_set():
                step()

        thread: threading.Thread = in_background(self.history, loop)
        return thread

    def check(self, promise: str, is_kept: object, evidence: object) -> None:
        self.checks[promise] += 1
        if not is_kept:
            self.history.troubles.append((promise, f"{time.strftime('%T')} {evidence}"))

    def post(self, stream: str, key: str, value: Fields, partition: int = -1) -> list[Any]:
        """The list gets the producer's answer."""
        answers: list[Any] = []
        self._producer.produce(stream, json.dumps(value), key, partition, lambda _, message: answers.append(message))
        return answers

    def send(self, stream: str, key: str, value: Fields, partition: int = -1) -> None:
        answers = self.post(stream, key, value, partition)
        if error := until(f"an answer to {value}", lambda: answers)[0].error():
            raise Hang(f"{value}: {error}")

    def ask(self, path: str, body: Fields | None = None) -> Any:
        """Tries any node until one answers. None stands for 404."""

        def attempt() -> list[Any]:
            url = f"http://{random.choice(self.cluster.address.split(','))}{path}"
            request = urllib.request.Request(url, json.dumps(body).encode() if body else None, {"Content-Type": "application/json"})
            try:
                with self._http.open(request, timeout=6) as answer:
                    return [json.load(answer)]
            except urllib.error.HTTPError as error:
                if error.code not in (404, 503):
                    raise Hang(f"{path}: {error.code} {error.read()!r}") from None
                return [None] if error.code == 404 else []
            except (OSError, http.client.HTTPException):
                return []

        return until(f"an answer to {path}", attempt)[0]

    def _reader(self, streams: Sequence[str]) -> tuple[Any, set[tuple[str, int]]]:
        widths = self.cluster.widths()
        places = {(stream, partition) for stream in streams for partition in range(widths[stream])}
        consumer = Consumer(self.settings | {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True,
                                             "auto.offset.reset": "error", "isolation.level": "read_uncommitted", "fetch.queue.backoff.ms": 10})
        consumer.assign([TopicPartition(*place, OFFSET_BEGINNING) for place in places])
        return consumer, places

    @staticmethod
    def _read(consumer: Any, unfinished: set[tuple[str, int]]) -> list[Row]:
        rows = []
        for it in consumer.consume(5000, 0.05):
            if not it.error():
                rows.append((it.topic(), it.partition(), it.offset(), json.loads(it.value())))
            elif it.error().code() == KafkaError._PARTITION_EOF:
                unfinished.discard((it.topic(), it.partition()))
            else:
                raise Hang(f"a consumer got {it.error()}")
        return rows

    def follow(self, streams: Sequence[str], note: Callable[[Row], object]) -> None:
        consumer, _ = self._reader(streams)

        def step() -> None:
            for row in self._read(consumer, set()):
                self.rows.append(row)
                note(row)

        self._clients.append(self.keep_doing(step))

    def tell(self, stories: Sequence[Story], faults: Sequence[str]) -> None:
        """Each story is told over and over by a thread of its own, until the faults have ended."""
        has_calmed = threading.Event()

        def start(user: int, story: Story) -> Any:
            def repeat() -> None:
                time.sleep(5 * random.random())
                turn = 0
                while not has_calmed.is_set():
                    story(f"{story.__name__}-{user}-{(turn := turn + 1)}")

            return in_background(self.history, repeat)

        users = [start(*it) for it in enumerate(stories)]
        print("seed", self.seed, "in", self.folder, flush=True)
        time.sleep(5)
        Faults(self.cluster, self.history, self.seed).run(faults, time.time() + 90)
        has_calmed.set()
        for user in users:
            user.join()

    def crash_and_read_again(self, streams: Sequence[str] = ()) -> list[Row]:
        self.is_over.set()
        for client in self._clients:
            client.join()
        self.cluster.stop(signal.SIGKILL)
        self.cluster.start()
        if not streams:
            return []
        consumer, unfinished = self._reader(streams)
        rows: list[Row] = []

        def is_read() -> bool:
            rows.extend(self._read(consumer, unfinished))
            return not unfinished

        with contextlib.closing(consumer):
            until("the streams' ends", is_read)
        stored = {row[:3]: row[3] for row in rows}
        for row in self.rows:
            self.check("what was read stays", stored.get(row[:3]) == row[3], row)
        return rows

    def conclude(self, promises: int) -> None:
        """Fails unless so many promises were checked. The folder stays if anything is wrong."""
        print(json.dumps(self.checks, indent=1), *self.history.troubles[:30], sep="\n", flush=True)
        self.assertEqual(Counter(promise for promise, _ in self.history.troubles), {})
        self.assertEqual(len(self.checks), promises)
        self.cluster.stop(signal.SIGKILL)
        shutil.rmtree(self.folder)
