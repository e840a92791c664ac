"""What some cases about billing share."""
import json
from typing import Any

from harness import Producer, no_scene, now_ms


def beat(site: Any, partitions: Any, ahead_ms: int = 0) -> None:
    """Sends a heartbeat to each of so many partitions of the three event streams."""
    producer = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "log_level": 0})
    for stream in "bids", "impressions", "clicks":
        for partition in range(partitions):
            producer.produce(stream, json.dumps({"heartbeat": True, "ts": now_ms() + ahead_ms}), partition=partition)
    if producer.flush(15):
        no_scene("the heartbeats were not acknowledged")
