"""confluent-kafka, wrapped as README.md describes."""

import os
import signal
import sys
import threading

from confluent_kafka import Consumer, Producer

EXTRA = dict(line.split("=", 1) for line in os.environ.get("CLIENT_SETTINGS", "").splitlines())


def show(record):
    print(record.partition(), record.offset(), (record.value() or b"").decode(), flush=True)


def produce(bootstrap, topic, codec, idempotent=None):
    settings = {"bootstrap.servers": bootstrap} | EXTRA
    if codec != "default":
        settings["compression.type"] = codec
    if idempotent:
        settings["enable.idempotence"] = True
    producer, failures = Producer(settings), []

    def delivered(error, record):
        failures.append(error) if error else show(record)

    for line in sys.stdin:
        value = line.strip()
        producer.produce(topic, key=value, value=value, on_delivery=delivered)
        producer.poll(0)
    producer.flush()
    sys.exit(str(failures[0]) if failures else 0)


def consume(bootstrap, topic, group):
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group, "auto.offset.reset": "earliest"} | EXTRA)
    consumer.subscribe([topic])
    while not stop.is_set():
        record = consumer.poll(0.1)
        if record is None:
            continue
        if record.error():
            sys.exit(str(record.error()))
        show(record)
    consumer.close()


def transact(bootstrap: str, topic: str, name: str) -> None:
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": name} | EXTRA)
    producer.init_transactions()
    for label, wish in map(str.split, sys.stdin):
        producer.begin_transaction()
        for nth in range(6):
            producer.produce(topic, key=f"{label}/{nth}", value=f"{label}/{nth}")
        producer.flush()
        (producer.commit_transaction if wish == "commit" else producer.abort_transaction)()
        print(0, 0, label, "committed" if wish == "commit" else "aborted", flush=True)


{"produce": produce, "consume": consume, "transact": transact}[sys.argv[1]](*sys.argv[2:])
