"""For cases about limits on a stream's size: writing so many MiB to a partition, and counting what is kept."""
import contextlib
import os
from typing import Any

from harness import Consumer, Producer, TopicPartition, no_scene

RECORD_BYTES = 16_384
PER_MIB = (1 << 20) // RECORD_BYTES


def pour(site: Any, stream: str, partition: Any, mib: float) -> None:
    """Writes records that do not compress, a few to a batch. All must be acknowledged."""
    producer, acked, count = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "batch.size": 70_000, "log_level": 0}), [], int(mib * PER_MIB)
    for _ in range(count):
        producer.produce(stream, os.urandom(RECORD_BYTES), partition=partition, on_delivery=lambda error, _: None if error else acked.append(1))
    producer.flush(30)
    if len(acked) != count:
        no_scene(f"{len(acked)} of {count} records were acknowledged")


def offsets(site: Any, stream: str, partition: Any) -> Any:
    """The first offset that is kept, and the next to be given out."""
    with contextlib.closing(Consumer({"bootstrap.servers": site.addresses, "group.id": "unused", "log_level": 0})) as consumer:
        return consumer.get_watermark_offsets(TopicPartition(stream, partition), 20)


def kept_mib(site: Any, stream: str, partition: Any) -> Any:
    first, end = offsets(site, stream, partition)
    return (end - first) / PER_MIB
