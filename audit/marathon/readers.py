"""What the marathon's consumers and lookups get."""

import contextlib
import http.client
import json
import random
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterable
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition

from ..clients import settings
from ..cluster import Hang
from ..history import History
from .schemas import PATIENCE_S, Fields, Registry

Row = tuple[int, str | None, Fields | None]  # an offset, a key and a value
Reading = dict[tuple[str, int], list[Row]]


def _subscribe(address: str, widths: dict[str, int], streams: Iterable[str]) -> tuple[Any, Reading]:
    reading: Reading = {(stream, partition): [] for stream in streams for partition in range(widths[stream])}
    consumer = Consumer(settings(address) | {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True, "check.crcs": True,
                                             "auto.offset.reset": "error", "metadata.recovery.strategy": "none", "fetch.queue.backoff.ms": 10})
    consumer.assign([TopicPartition(*place, OFFSET_BEGINNING) for place in reading])
    return consumer, reading


def _row(message: Any, registry: Registry) -> tuple[str, Row]:
    format_, value = registry.decode(message.value())
    return format_, (message.offset(), message.key() and message.key().decode(), value)


def read_all(address: str, widths: dict[str, int]) -> tuple[Reading, Counter[tuple[str, str]]]:
    """Also gives each stream's number of records in each format. Every schema is fetched anew."""
    consumer, reading = _subscribe(address, widths, widths)
    registry = Registry(address)
    formats: Counter[tuple[str, str]] = Counter()
    unfinished, deadline = set(reading), time.time() + PATIENCE_S
    with contextlib.closing(consumer):
        while unfinished:
            if time.time() > deadline:
                raise Hang(f"{sorted(unfinished)} could not be read to their ends")
            for message in consumer.consume(5000, 0.1):
                if not message.error():
                    format_, row = _row(message, registry)
                    reading[message.topic(), message.partition()].append(row)
                    formats[message.topic(), format_] += 1
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard((message.topic(), message.partition()))
    return reading, formats


class Follower(threading.Thread):
    """One consumer, which runs through all faults, recoveries and restores."""

    def __init__(self, address: str, history: History, widths: dict[str, int], streams: Iterable[str]) -> None:
        super().__init__(daemon=True)
        self._consumer, self.reading = _subscribe(address, widths, streams)
        self._history, self._registry = history, Registry(address)
        self.last_charge: tuple[int, Row] | None = None

    def run(self) -> None:
        while True:
            for message in self._consumer.consume(2000, 0.02):
                if not message.error():
                    self.reading[message.topic(), message.partition()].append(row := _row(message, self._registry)[1])
                    if message.topic() == "charges":
                        self.last_charge = message.partition(), row
                elif message.error().code() != KafkaError._PARTITION_EOF:
                    self._history.troubles.append(("consumers survive", f"{message.topic()}/{message.partition()}: {message.error()}"))


class Bidder(threading.Thread):
    """Asks any node for the account of the advertiser whose charge has just been read."""

    def __init__(self, address: str, follower: Follower) -> None:
        super().__init__(daemon=True)
        self._nodes, self._follower = address.split(","), follower
        self.lookups: list[tuple[float, int, Row, Fields]] = []  # when the answer came, the charge's partition, the charge, the account

    def run(self) -> None:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            time.sleep(0.02)
            if not (seen := self._follower.last_charge):
                continue
            try:
                with direct.open(f"http://{random.choice(self._nodes)}/api/jobs/billing/state/accounts/{seen[1][1]}", timeout=6) as answer:
                    account = json.load(answer)["value"]
            except urllib.error.HTTPError as error:
                if error.code != 404:
                    continue
                account = {"seq": 0, "total": 0, "said": error.read()}
            except (OSError, http.client.HTTPException):
                continue
            self.lookups.append((time.time(), *seen, account))
