"""Runs many producers and consumers of librdkafka, and prints how long each was kept waiting. See `run`."""

import json
import os
import sys
import threading
import time
from functools import partial
from typing import Any

from confluent_kafka import OFFSET_END, Consumer, Producer, TopicPartition

PRODUCERS, CONSUMERS, PARTITIONS, RATE, FROM, UNTIL = map(int, sys.argv[2:8])
SETTINGS: dict[str, Any] = {"bootstrap.servers": sys.argv[1], "log_level": 0, **dict(it.split("=") for it in sys.argv[8:])}
reports: list[dict[str, Any]] = []


def produce(sent: int) -> None:
    producer = Producer({**SETTINGS, "enable.idempotence": True})
    report: dict[str, Any] = {"role": "producer", "longest_s": 0.0, "failed": 0}

    def note(began: float, error: object, _message: object) -> None:
        report["longest_s"] = max(report["longest_s"], time.time() - max(began, FROM))
        report["failed"] += error is not None

    while (now := time.time()) < UNTIL:
        sent += 1
        producer.produce("events", bytes(100), partition=sent % PARTITIONS, on_delivery=partial(note, now))
        while (left := now + 1 / RATE - time.time()) > 0:
            producer.poll(max(left, 0.001))
    producer.flush()
    reports.append(report)


def consume() -> None:
    """A consumer's wait is the longest time for which one partition gave it nothing."""
    consumer = Consumer({**{name: it for name, it in SETTINGS.items() if name != "request.timeout.ms"}, "group.id": "unused", "enable.auto.commit": False})
    consumer.assign([TopicPartition("events", it, OFFSET_END) for it in range(PARTITIONS)])
    last, longest = dict.fromkeys(range(PARTITIONS), 0.0), 0.0
    while time.time() < UNTIL:
        for partition in {it.partition() for it in consumer.consume(10_000, 0.1) if not it.error()}:
            last[partition or 0] = time.time()
        longest = max(longest, time.time() - max(min(last.values()), FROM))
    reports.append({"role": "consumer", "longest_s": longest, "failed": 0})


threads = [threading.Thread(target=partial(produce, it) if it < PRODUCERS else consume) for it in range(PRODUCERS + CONSUMERS)]
for thread in threads:
    thread.start()
    time.sleep(5 / len(threads))
for thread in threads:
    thread.join()
print(json.dumps(reports), flush=True)
os._exit(0)
