"""What some cases about billing share."""
import json
import time
from typing import Any

from harness import Producer, no_scene, now_ms

SHORT_HOLDS = "attribution=2s", "skew=1s", "grace=2s", "lateness=1s"


def beat(site: Any, partitions: Any, ahead_ms: int = 0) -> None:
    """Sends a heartbeat to each of so many partitions of the three event streams."""
    producer = Producer({"bootstrap.servers": site.addresses, "enable.idempotence": True, "log_level": 0})
    for stream in "bids", "impressions", "clicks":
        for partition in range(partitions):
            producer.produce(stream, json.dumps({"heartbeat": True, "ts": now_ms() + ahead_ms}), partition=partition)
    if producer.flush(15):
        no_scene("the heartbeats were not acknowledged")


def start_billing(site: Any, partitions: int, *params: str) -> None:
    site.must("job", "start", "billing", "--partitions", partitions, *(word for it in params for word in ("--param", it)))


def beat_for(site: Any, seconds: int) -> None:
    """Lets time pass for a job of one partition."""
    for _ in range(seconds):
        beat(site, 1)
        time.sleep(1)
