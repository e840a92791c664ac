"""Input that is legal but that no usual client makes, and promises about *when* a row is out. TAGLINE names the program."""

import contextlib
import gzip
import json
import random
import struct
from time import sleep

import cramjam
import lz4.frame
import zstandard
from confluent_kafka import Consumer, TopicPartition

from .clients import settings
from .cluster import wait_for
from .test_avalanches import AGING_S, Billing, T
from .wire import Connection, batch, blob, record

GZIP, SNAPPY, LZ4, ZSTD = 1, 2, 3, 4
NOT_LEADER = 6


def _halves(compress):
    return lambda data: compress(data[: len(data) // 2]) + compress(data[len(data) // 2 :])


def _raw_snappy(data):
    return bytes(cramjam.snappy.compress_raw(data))


def _unsized_zstd(data):
    stream = zstandard.ZstdCompressor(level=19, write_checksum=True).compressobj()
    return stream.compress(data) + stream.flush()


PACKINGS = {  # Kafka takes all of these
    "none": (0, bytes),
    "gzip": (GZIP, gzip.compress),
    "raw snappy": (SNAPPY, _raw_snappy),
    "snappy in Java's blocks": (SNAPPY, lambda data: b"\x82SNAPPY\0" + struct.pack(">ii", 1, 1) + _halves(lambda half: blob(_raw_snappy(half)))(data)),
    "lz4 with every checksum": (LZ4, lambda data: lz4.frame.compress(data, block_linked=False, content_checksum=True, block_checksum=True)),
    "lz4 in large blocks": (LZ4, lambda data: lz4.frame.compress(data, block_linked=False, block_size=lz4.frame.BLOCKSIZE_MAX4MB, store_size=False)),
    "zstd of unknown size": (ZSTD, _unsized_zstd),
}
DOUBTFUL_PACKINGS = {  # these may be refused, but not be stored and then misread
    "gzip in two members": (GZIP, _halves(gzip.compress)),
    "lz4 with linked blocks": (LZ4, lz4.frame.compress),
    "lz4 in two frames": (LZ4, _halves(lambda data: lz4.frame.compress(data, block_linked=False))),
    "zstd in two frames": (ZSTD, _halves(zstandard.compress)),
    "gzip and then rubbish": (GZIP, lambda data: gzip.compress(data) + b"rubbish"),
    "lz4 and then rubbish": (LZ4, lambda data: lz4.frame.compress(data, block_linked=False) + b"rubbish"),
    "lz4 without its end": (LZ4, lambda data: lz4.frame.compress(data, block_linked=False)[:-4]),
    "zstd and then rubbish": (ZSTD, lambda data: zstandard.compress(data) + b"rubbish"),
    "a byte too many": (0, lambda data: data + b"\0"),
    "a control batch": (0x20, bytes),
    "a transaction's": (0x10, bytes),
    "with the broker's time": (0x08, bytes),
}


def budget(name, more=b""):
    """It fires at once, and so shows that the job has read it."""
    return json.dumps({"advertiser": name, "budget": 0, "ts": 0}).encode()[:-1] + more + b"}"


class Edges(Billing):
    def produce(self, batches):
        def answer():
            for port in range(self.cluster.port, self.cluster.port + 3):
                with Connection("127.0.0.1", port, 60) as node:
                    if (said := node.produce("budgets", 0, batches))[0] != NOT_LEADER:
                        return said

        return wait_for("a leader", answer)

    def test_whatever_batch_is_acknowledged_the_job_and_a_consumer_both_read(self):
        self.start()
        taken = []
        for name, (attributes, pack) in (PACKINGS | DOUBTFUL_PACKINGS).items():
            names = [f"{name} {n}" for n in range(2000)]
            records = (record(n, budget(name), b"", -n, [(b"", None), (b"h", b"\xff")]) for n, name in enumerate(names))
            error, offset = self.produce(batch(pack(b"".join(records)), len(names), attributes, time=-1, offset=77))
            if not error or name in PACKINGS:
                self.assertEqual((error, offset), (0, len(taken)), name)
                taken += names
        self.assertEqual(sorted(row["advertiser"] for row in self.expect(cutoffs=len(taken))["cutoffs"]), sorted(taken))
        self.assertEqual([row["advertiser"] for row in self.read(budgets=len(taken))["budgets"]], taken)

    def test_a_retry_is_recognised_across_a_restart_whichever_of_the_last_five_it_is(self):
        self.start()
        batches = [batch(record(0, budget(f"a{n}")), 1, producer=2**62, epoch=32767, sequence=n) for n in range(6)]
        self.assertEqual([self.produce(it) for it in batches], [(0, n) for n in range(6)])
        self.cluster.insist("shard", "add")
        self.cluster.insist("shard", "move", "--stream", "budgets", "--partition", 0, "--to", 3)
        self.cluster.stop()
        self.cluster.start()
        self.assertEqual([self.produce(it) for it in batches[:0:-1]], [(0, n) for n in range(5, 0, -1)])
        self.produce(batches[0])
        self.assertNotEqual(self.produce(batch(record(0, budget("b")), 1, producer=2**62, epoch=3, sequence=0))[0], 0)
        self.expect(cutoffs=6)

    def test_unknown_fields_are_ignored_however_deep_or_large(self):
        self.start()
        fields = [b"[" * 200_000 + b"]" * 200_000, b'{"a":' * 5000 + b"0" + b"}" * 5000, b'"' + b"x" * 30_000_000 + b'"', b"9" * 5000, b"1e999999", b"-0.0E-0"]
        self.send("budgets", [budget(f"a{n}", b',"x":' + field) for n, field in enumerate(fields)])
        self.send("budgets", [budget("x" * 30_000_000), budget("a", b',"x":' + b"[" * 30_000_000), b'{"budget":' + b"9" * 5000 + b"}"])
        self.expect(cutoffs=len(fields), rejects=3)

    def test_rows_are_out_when_the_watermark_reaches_the_millisecond_and_not_before(self):
        self.start("--tasks", 5, "--param", "lateness=7ms", "--param", "skew=3ms", "--param", "grace=1s")
        self.send("impressions", [{"impression_id": "i", "advertiser": "a", "cpc": 0, "ts": T}])
        self.send("clicks", [{"click_id": "c", "impression_id": "orphan", "ts": T + 100}], 1)
        self.advance(T + 110)
        sleep(AGING_S)
        self.expect()
        self.advance(T + 111)
        self.advance(T + 60_006)
        self.expect(unbilled=1)
        self.advance(T + 60_007)
        self.expect(unbilled=1, spend=1)
        for late in range(1, 4):  # a late row is out once the next window closes, though that one is empty and the job has restarted
            self.send("bids", [{"bid_id": "b", "advertiser": "a", "price": 0, "ts": T}], late % 2)
            self.send("impressions", [{"impression_id": f"i{late}", "advertiser": "b", "cpc": 1, "ts": T}], late % 2)
            self.cluster.stop()
            self.cluster.start()
            self.advance(T + 60_007 + late * 60_000)
            self.expect(unbilled=1, spend=1 + 2 * late)

    def test_records_keep_their_parts_and_are_found_by_time_across_moves(self):
        self.start()
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        self.cluster.insist("shard", "add", 2)
        chance, sent = random.Random(1), []
        for shard in (3, 4, None):
            for _ in range(20):
                for _ in range(50):
                    odd = [None, b"", b"\0", chance.randbytes(300)]
                    sent.append((chance.choice(odd), chance.choice(odd), T + len(sent) + chance.randrange(200), [("h", chance.choice(odd))] * 2))
                    self.producer.produce("t", sent[-1][1], sent[-1][0], timestamp=sent[-1][2], headers=sent[-1][3])
                self.producer.flush(60)
            if shard:
                self.cluster.insist("shard", "move", "--stream", "t", "--partition", 0, "--to", shard)
        self.cluster.stop()
        self.cluster.start()
        own = {"group.id": "audit", "max.partition.fetch.bytes": 1}
        with contextlib.closing(Consumer(settings(self.cluster.address) | own)) as consumer:
            consumer.assign([TopicPartition("t", 0, 7)])
            self.assertTrue([(m.key(), m.value(), m.timestamp()[1], m.headers()) for m in consumer.consume(len(sent) - 7, 60)] == sent[7:])
            for time in [0, *range(T, T + len(sent) + 300, 37)]:
                first = next((offset for offset, it in enumerate(sent) if it[2] >= time), -1)
                self.assertEqual(consumer.offsets_for_times([TopicPartition("t", 0, time)], 30)[0].offset, first, time)
