"""What the cases about SQL share: statements, records as their producers spell them, and the rows of a table with a key."""
import contextlib
import json
import pathlib
import subprocess
import time
from typing import Any

from harness import (
    OFFSET_BEGINNING,
    TAGLINE,
    Consumer,
    KafkaError,
    Producer,
    TopicPartition,
    no_scene,
)

BATCH = "SET 'execution.runtime-mode' = 'batch';"


def run_sql(site: Any, text: str, seconds: float = 60) -> Any:
    """Gives whether the statements were accepted, the lines that they printed, and what they said on standard error."""
    try:
        done = subprocess.run([TAGLINE, "sql", "--json", "-e", text, "--cluster", site.addresses], capture_output=True, text=True,
                              timeout=seconds, env=site.env, check=False)
    except subprocess.TimeoutExpired:
        no_scene(f"no answer to {text}")
    return done.returncode == 0, done.stdout.splitlines(), done.stderr.strip()


def start_sql(site: Any, text: str) -> None:
    accepted, _, said = run_sql(site, text)
    accepted or no_scene(said)


def select(site: Any, text: str) -> Any:
    """The rows of a SELECT in the mode batch, with numbers as their text, and its rejects. The rows are None if it is refused."""
    accepted, lines, said = run_sql(site, BATCH + text)
    rows = [json.loads(it, parse_float=str) for it in lines] if accepted else None
    return rows, [it for it in said.splitlines() if it.startswith("rejected")]


def create(site: Any, stream: str, partitions: Any = 1, *flags: Any) -> None:
    site.must("stream", "create", stream, "--partitions", partitions, *flags)


def send(site: Any, stream: str, records: Any, partition: Any = None, **settings: Any) -> None:
    """Each record is a value, or a key and a value. Text is sent as it is, None as a tombstone, and anything else as JSON."""
    errors = []
    producer = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "queue.buffering.max.messages": 0,
                         "log_level": 0} | settings)
    for record in records:
        key, value = record if isinstance(record, tuple) else (None, record)
        value = value if value is None or isinstance(value, str) else json.dumps(value)
        producer.produce(stream, value, key, -1 if partition is None else partition, lambda error, _: errors.append(error) if error else None)
    if producer.flush(60) or errors:
        no_scene(f"{stream} did not take all records: {errors[:1]}")


def records(site: Any, stream: str, seconds: float = 30) -> Any:
    """The key and the value of each of a stream's records, as bytes."""
    consumer = Consumer({"bootstrap.servers": site.addresses, "group.id": "unused", "enable.auto.commit": False,
                         "enable.partition.eof": True, "fetch.wait.max.ms": 20, "log_level": 0})
    found, deadline = [], time.time() + seconds
    with contextlib.closing(consumer):
        unfinished = set(consumer.list_topics(stream, seconds).topics[stream].partitions)
        consumer.assign([TopicPartition(stream, partition, OFFSET_BEGINNING) for partition in unfinished])
        while unfinished:
            time.time() < deadline or no_scene(f"{stream} could not be read to its end")
            for message in consumer.consume(5000, 0.05):
                if not message.error():
                    found.append((message.key(), message.value()))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard(message.partition())
    return found


def last_rows(site: Any, stream: str) -> Any:
    """The last row of each key that has not been deleted."""
    return {key.decode(): json.loads(value, parse_float=str) for key, value in dict(records(site, stream)).items() if value is not None}


def is_listed_difference(words: str) -> Any:
    """Whether the guide names these words where it lists what differs from Flink."""
    return words in pathlib.Path("docs/sql.md").read_text().split("## Coming from Flink")[-1].split("\n## ")[0]
