"""Group consumers of kafka-python and aiokafka: `LIBRARY consume BOOTSTRAP TOPIC GROUP`. kafka-python also has `produce`."""

import asyncio
import os
import sys
from typing import Any

from aiokafka import AIOKafkaConsumer
from kafka import KafkaConsumer, KafkaProducer

library, command, bootstrap, topic, group = sys.argv[1:]
SETTINGS = {"bootstrap_servers": bootstrap, "group_id": group, "auto_offset_reset": "earliest"}
VERSION = tuple(map(int, pinned.split("."))) if (pinned := os.environ.get("PINNED_KAFKA")) else None


def show(record: Any) -> None:
    print(record.partition, record.offset, (record.value or b"").decode(), flush=True)


async def consume_with_aiokafka() -> None:
    async with AIOKafkaConsumer(topic, **SETTINGS) as consumer:
        async for record in consumer:
            show(record)


if library == "aiokafka":
    asyncio.run(consume_with_aiokafka())
elif command == "produce":
    producer = KafkaProducer(bootstrap_servers=bootstrap, api_version=VERSION)
    for value in sys.stdin.read().split():
        stored = producer.send(topic, value.encode(), value.encode()).get()
        print(stored.partition, stored.offset, value, flush=True)
else:
    for record in KafkaConsumer(topic, api_version=VERSION, **SETTINGS):
        show(record)
