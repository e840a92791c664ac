"""Sends clicks through billing into Postgres. A click's latency is from when it was due until another session can see its row.

Postgres has its default settings, with TLS on, and the table has a primary key. It fails if the table differs from the stream.
"""

import argparse
import bisect
import contextlib
import json
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

from charges import TABLE, assert_table_equals_stream, send_clicks
from local_cluster import Cluster
from servers import Postgres

# For each partition: each offset that its cursor was seen at, and when it first was.
Sightings = dict[int, list[tuple[int, float]]]


def watch(postgres: Postgres, count: int, deadline: float) -> Sightings:
    """The cursors commit with the rows, so a row is visible no later than a cursor past it."""
    seen: Sightings = defaultdict(lambda: [(0, 0.0)])
    with postgres.connect() as connection:
        while sum(steps[-1][0] for steps in seen.values()) < count:
            assert time.time() < deadline, "the table did not catch up"
            cursors = connection.execute("SELECT partition, next_offset FROM tagline_sink_progress").fetchall()
            now_ms = time.time() * 1000
            for partition, offset in cursors:
                if offset > seen[partition][-1][0]:
                    seen[partition].append((offset, now_ms))
            time.sleep(0.002)
    return seen


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/postgres", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=int, default=100_000, help="charges a second, each from one impression and one click")
    parser.add_argument("--seconds", type=int, default=35, help="length of the load, with its warm-up")
    parser.add_argument("--warmup", type=int, default=5, help="seconds that are checked but not timed")
    parser.add_argument("--senders", type=int, default=5, help="producer processes")
    parser.add_argument("--partitions", type=int, default=24, help="of each stream; billing gets twice as many tasks")
    parser.add_argument("--tasks", type=int, default=4, help="of the sink")
    parser.add_argument("--upsert", action="store_true", help="upsert by the primary key, and do not append")
    options = parser.parse_args()
    each = options.rate // options.senders
    count = each * options.senders * options.seconds

    with contextlib.closing(Postgres()) as postgres, contextlib.closing(Cluster()) as cluster:
        cluster.run("job", "start", "billing", "--partitions", str(options.partitions), "--tasks", str(2 * options.partitions))
        postgres.sql(TABLE + "; ALTER TABLE charges ADD PRIMARY KEY (advertiser, seq)")
        cluster.run("sink", "create", "invoices", "--stream", "charges", "--postgres", postgres.url(), "--table", "charges",
                    "--tasks", str(options.tasks), *(["--key", "advertiser,seq"] if options.upsert else []))
        start = time.time() + 3
        with ProcessPoolExecutor(options.senders) as processes:
            loads = [processes.submit(send_clicks, cluster.address, sender, each, options.seconds, start) for sender in range(options.senders)]
            seen = watch(postgres, count, start + 4 * options.seconds + 60)
            took = time.time() - start
            for load in loads:
                load.result()
        assert_table_equals_stream(postgres, cluster, count)
        rows = postgres.sql(f"SELECT _partition, _offset, ts FROM charges WHERE ts >= {int((start + options.warmup) * 1000)}")

    latencies = sorted(seen[partition][bisect.bisect(seen[partition], (offset + 1, 0.0))][1] - ts for partition, offset, ts in rows)
    figures = {f"{name}_ms": round(latencies[int(share * (len(latencies) - 1))], 1) for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))}
    print(json.dumps({"rows": count, "per_second": round(count / took), **figures}))


if __name__ == "__main__":
    main()
