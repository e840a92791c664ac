"""An exactly-once job on Kafka's transactions. It turns each transfer into a debit and a credit.

    pip install confluent-kafka
    tagline stream create transfers
    tagline stream create entries
    python3 exactly_once.py 127.0.0.1:9092 teller-1
    tagline stream write transfers '{"from": "ann", "to": "bob", "amount": 5}'
    tagline stream read entries

Run as many as you like, each with a name of its own. After any error or kill, just start it again under the same name.
That aborts whatever it had left open, and it goes on from its last commit.
"""

import json
import sys
from collections.abc import Iterator

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def entries(transfer: bytes) -> Iterator[tuple[str, str]]:
    fields = json.loads(transfer)
    for account, change in (fields["from"], -fields["amount"]), (fields["to"], fields["amount"]):
        yield account, json.dumps({"account": account, "change": change})


def run(servers: str, name: str) -> None:
    producer = Producer({"bootstrap.servers": servers, "transactional.id": name})
    producer.init_transactions()
    settings = {"group.id": "tellers", "group.instance.id": name, "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    consumer = Consumer({"bootstrap.servers": servers} | settings)
    consumer.subscribe(["transfers"])
    while True:
        # A rebalance happens only inside this call, so the record is still this member's when it returns.
        record = consumer.poll(1)
        if record is None:
            continue
        if error := record.error():
            raise KafkaException(error)
        producer.begin_transaction()
        for account, entry in entries(record.value()):
            producer.produce("entries", entry, account)
        # The input's position is committed with the output, or neither is.
        position = TopicPartition(record.topic(), record.partition(), record.offset() + 1)
        producer.send_offsets_to_transaction([position], consumer.consumer_group_metadata())
        producer.commit_transaction()


if __name__ == "__main__":
    run(*sys.argv[1:])
