"""Group consumers of kafka-python and aiokafka: `LIBRARY consume BOOTSTRAP TOPIC GROUP`."""

import asyncio
import sys
from typing import Any

from aiokafka import AIOKafkaConsumer
from kafka import KafkaConsumer

library, _, bootstrap, topic, group = sys.argv[1:]
SETTINGS = {"bootstrap_servers": bootstrap, "group_id": group, "auto_offset_reset": "earliest"}


def show(record: Any) -> None:
    print(record.partition, record.offset, (record.value or b"").decode(), flush=True)


async def consume_with_aiokafka() -> None:
    async with AIOKafkaConsumer(topic, **SETTINGS) as consumer:
        async for record in consumer:
            show(record)


if library == "aiokafka":
    asyncio.run(consume_with_aiokafka())
else:
    for record in KafkaConsumer(topic, **SETTINGS):
        show(record)
