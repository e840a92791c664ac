"""Creating, changing, writing and scanning one partition of a topic with librdkafka."""
import contextlib
import json
import time
from typing import Any

from harness import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    KafkaException,
    Producer,
    TopicPartition,
    no_scene,
)

# isort: split
from confluent_kafka import ConsumerGroupTopicPartitions
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)


def administer(site: Any, call: Any) -> Any:
    admin = AdminClient({"bootstrap.servers": site.addresses, "log_level": 0})
    try:
        return [future.result(30) for future in call(admin).values()]
    except KafkaException as error:
        no_scene(f"an administrative call failed: {error}")


def create_topic(site: Any, topic: str, settings: Any, partitions: Any = 1) -> None:
    administer(site, lambda admin: admin.create_topics([NewTopic(topic, partitions, config=settings)]))


def alter_topic(site: Any, topic: str, settings: Any) -> None:
    entries = [ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET) for name, value in settings.items()]
    administer(site, lambda admin: admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=entries)]))


def send(site: Any, topic: str, records: Any, **settings: Any) -> Any:
    """Writes each (key, value) or (key, value, timestamp) to partition 0, and waits until all are acknowledged."""
    acknowledged, records = [], list(records)
    producer = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "linger.ms": 100, "log_level": 0} | settings)
    producer.list_topics(topic, 20)
    for key, value, *timestamp in records:
        producer.produce(topic, value, key, 0, timestamp=timestamp[0] if timestamp else 0,
                         on_delivery=lambda error, message: None if error else acknowledged.append(message.offset()))
    producer.flush(40)
    if len(acknowledged) != len(records):
        no_scene(f"{len(acknowledged)} of {len(records)} records were acknowledged")
    return acknowledged


def scan(site: Any, topic: str, offset: Any = OFFSET_BEGINNING, seconds: float = 30) -> Any:
    """(offset, key, value, timestamp) of each record of partition 0 from this offset to the end, or None if the offset is out of range."""
    consumer = Consumer({"bootstrap.servers": site.addresses, "group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error",
                         "enable.partition.eof": True, "fetch.wait.max.ms": 50, "log_level": 0})
    records, deadline = [], time.time() + seconds
    with contextlib.closing(consumer):
        consumer.assign([TopicPartition(topic, 0, offset)])
        while time.time() < deadline:
            if (message := consumer.poll(0.1)) is None:
                continue
            if not message.error():
                records.append((message.offset(), message.key(), message.value(), message.timestamp()[1]))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                return records
            elif message.error().code() == KafkaError._AUTO_OFFSET_RESET:
                return None
    no_scene(f"{topic} could not be read to its end")


def shard_of(site: Any, topic: str) -> Any:
    return json.loads(site.must("stream", "describe", topic, "--json"))["offsets"][0]["shard"]


def move_to_other_shard(site: Any, topic: str) -> None:
    """The site must have two data shards."""
    site.must("shard", "move", "--stream", topic, "--partition", 0, "--to", 3 - shard_of(site, topic))


def commit_for_other_groups(site: Any, groups: Any, partitions: Any = 1000) -> None:
    """Gives the coordinators something to read when they take over."""
    create_topic(site, "wide", {}, partitions)
    offsets = [TopicPartition("wide", partition, 0) for partition in range(partitions)]
    admin = AdminClient({"bootstrap.servers": site.addresses, "log_level": 0})
    for n in range(groups):
        [future] = admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(f"other-{n}", offsets)]).values()
        if future.exception(30):
            no_scene(f"offsets were not committed: {future.exception()}")
