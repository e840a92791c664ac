"""Clicks that each become a charge, and comparing the table `charges` with the stream."""

import itertools
import json
import random
import time

from confluent_kafka import Producer
from local_cluster import Cluster
from servers import Postgres

FIELDS = ["click_id", "impression_id", "advertiser", "amount", "seq", "total", "ts"]
# It has no unique index, so nothing but the sink keeps a row from being there twice.
TABLE = """CREATE TABLE charges (click_id text, impression_id text, advertiser text, amount bigint, seq bigint, total numeric,
                                 ts bigint, _partition integer, _offset bigint)"""


def send_clicks(address: str, sender: int, rate: int, seconds: int, start: float) -> None:
    """Sends each click just after its impression. Its `ts` is when it was due, however late this process is."""
    producer = Producer({"bootstrap.servers": address, "enable.idempotence": True, "partitioner": "murmur2", "linger.ms": 5,
                         "compression.type": "lz4", "queue.buffering.max.messages": 0, "log_level": 0})
    zipf = list(itertools.accumulate(rank**-1.1 for rank in range(1, 9_001)))
    advertisers = random.choices(range(9_000), cum_weights=zipf, k=rate * seconds)
    for topic in ("impressions", "clicks"):
        producer.list_topics(topic, timeout=30)
    for number, advertiser in enumerate(advertisers):
        due = start + number / rate
        if (wait := due - time.time()) > 0:
            time.sleep(max(wait, 0.001))
        key, ts = b"%d-%d" % (sender, number), int(due * 1000)
        producer.produce("impressions", b'{"impression_id":"%b","advertiser":"a%d","cpc":%d,"ts":%d}' % (key, advertiser, number, ts), key)
        producer.produce("clicks", b'{"click_id":"c%b","impression_id":"%b","ts":%d}' % (key, key, ts), key)
    assert producer.flush(120) == 0


def assert_table_equals_stream(postgres: Postgres, cluster: Cluster, count: int) -> None:
    stream = []
    for record in cluster.records("charges"):
        charge = json.loads(record["value"])
        stream.append((record["partition"], record["offset"], *(charge[field] for field in FIELDS)))
    table = postgres.sql(f"SELECT _partition, _offset, {', '.join(FIELDS)} FROM charges ORDER BY 1, 2")
    assert len(stream) == count, f"the stream has {len(stream)} charges for {count} clicks"
    for row, expected in itertools.zip_longest(table, sorted(stream)):
        assert row == expected, f"the table has {row} where the stream has {expected}"
