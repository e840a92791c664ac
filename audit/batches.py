"""The headers of stored batches, which say how their producers numbered them. No client shows these, so this speaks Fetch itself."""

import contextlib
import struct

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from .clients import settings
from .cluster import wait_for
from .history import Batch
from .wire import Connection

HEADER = struct.Struct(">qi11xi16xqhi")  # first offset, length, last offset's delta, producer, epoch, first sequence
MOST_BYTES = 4 << 20


def read_batches(address, history, ends):
    """For each (stream, partition), the batches below the given end."""
    admin = AdminClient(settings(address))
    found = {place: [] for place in ends}
    for place, batches in found.items():
        offset = 0
        while history.dense(place, offset) < ends[place]:
            batches += wait_for(f"the batches of {place} from {offset}", lambda: _fetch(admin, *place, offset))
            offset = batches[-1].offset + batches[-1].count
        for batch in batches:
            batch.offset = history.dense(place, batch.offset)
    return found


def _fetch(admin, stream, partition, offset):
    """Some batches, or none if anything is amiss."""
    topic = struct.pack(">ih", 1, len(stream)) + stream.encode()
    request = struct.pack(">iiiib", -1, 500, 1, MOST_BYTES, 1) + topic + struct.pack(">iiqi", 1, partition, offset, MOST_BYTES)
    with contextlib.suppress(OSError, KeyError, KafkaException, struct.error):
        metadata = admin.list_topics(stream, timeout=5)
        leader = metadata.brokers[metadata.topics[stream].partitions[partition].leader]
        with Connection(leader.host, leader.port) as connection:
            answer = connection.ask(1, 4, request)
        before_records = struct.Struct(f">4x{len(topic)}x8xh16x8x")  # of all that, only the error matters
        if before_records.unpack_from(answer) == (0,):
            return list(_headers(answer, before_records.size))
    return []


def _headers(answer, at):
    while at + HEADER.size <= len(answer):
        offset, length, last, *numbering = HEADER.unpack_from(answer, at)
        yield Batch(offset, last + 1, *numbering)
        at += 12 + length
