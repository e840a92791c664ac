"""A read-process-write job on Kafka's transactions, with librdkafka: `teller.py SERVERS NAME LIFE`.

It turns each transfer into a debit and a credit, which name their transaction, and aborts one transaction in five. It exits at any error.
Each line of its output has a transaction's label, its number of entries, what is known of its outcome, and the time.
"""

import itertools
import json
import random
import sys
import time
from typing import Any

from confluent_kafka import Consumer, Producer, TopicPartition

LIBRARY = "librdkafka"


def transact(producer: Any, consumer: Any, batch: list[Any], label: str) -> bool:
    def report(outcome: str) -> None:
        sys.stdout.write(f"{label} {2 * len(batch)} {outcome} {time.time()}\n")
        sys.stdout.flush()

    report("unknown")
    producer.begin_transaction()
    for record in batch:
        it = json.loads(record.value())
        for account, cents in (it["payer"], -it["cents"]), (it["payee"], it["cents"]):
            producer.produce("entries", json.dumps({"id": it["id"], "account": account, "cents": cents, "library": LIBRARY, "transaction": label}), account)
    positions = {record.partition(): record.offset() + 1 for record in batch}
    producer.send_offsets_to_transaction([TopicPartition("transfers", *it) for it in positions.items()], consumer.consumer_group_metadata())
    producer.flush()
    time.sleep(0.2 * random.random())  # so that most faults meet an open transaction
    if random.random() < 0.2:
        report("aborted")
        producer.abort_transaction()
        return False
    producer.commit_transaction()
    report("committed")
    return True


def run(servers: str, name: str, life: str) -> None:
    common = {"bootstrap.servers": servers, "reconnect.backoff.max.ms": 500, "metadata.recovery.strategy": "none", "topic.metadata.refresh.interval.ms": 2000}
    producer = Producer(common | {"transactional.id": name, "transaction.timeout.ms": 10_000})
    producer.init_transactions(30)
    consumer = Consumer(common | {"group.id": LIBRARY, "group.instance.id": name, "enable.auto.commit": False, "auto.offset.reset": "earliest",
                                  "session.timeout.ms": 6000, "heartbeat.interval.ms": 1000})
    batch: list[Any] = []
    consumer.subscribe(["transfers"], on_revoke=lambda *_: batch.clear())  # Every partition is revoked, and is then read from its last commit.
    labels = (f"{name}/{life}/{number}" for number in itertools.count())
    while True:
        while len(batch) < 500 and (record := consumer.poll(0 if batch else 1)) is not None:
            if record.error():
                sys.exit(str(record.error()))
            batch.append(record)
        while batch and not transact(producer, consumer, batch, next(labels)):
            pass
        batch.clear()


if __name__ == "__main__":
    run(*sys.argv[1:])
