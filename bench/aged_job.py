"""A billing job at its defaults that has run for over a week, and is kept in a folder.

A job's age is what the ticks in its log say. So the example `advance_age` logs a tick for each quarter of a minute, with that time's events
between them. A week takes a few minutes, and no clock is falsified.
"""
import bisect
import hashlib
import json
import os
import pathlib
import random
import shutil
import subprocess
import sys
from typing import Any

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "tests" / "cases"))
from aged_billing import Askers
from harness import DAY_MS, HOUR_MS, Producer, now_ms
from size_scenes import SizedSite

ADVANCE_AGE = os.environ.get("ADVANCE_AGE", "target/debug/examples/advance_age")
STEP_MS = 15_000
ADVERTISERS = 100
# This many unclicked impressions come with each clicked one, but only in the last hours. Earlier ones would be gone anyway.
UNCLICKED, LAST_HOURS = 4, 30


def id_of(kind: str, number: int) -> str:
    """About 60 bytes that do not compress, so that each segment of an archive has several pages."""
    return f"{kind}{number}-{hashlib.md5(f'{kind}{number}'.encode()).hexdigest()}{number * 0x9E3779B97F4A7C15 % 2**64:016x}"


class AgedJob(SizedSite):
    """`times[kind]` has the first number and the `ts` of each run of impressions. The kind "c" was clicked, and "u" was not."""

    def __init__(self) -> None:
        super().__init__(cap_mib=20_000, nodes=1, shards=2)
        self.times: dict[str, list[tuple[int, int]]] = {"c": [], "u": []}
        self.counts = {"c": 0, "u": 0}
        self.partitions = 0

    def ts_of(self, kind: str, number: int) -> int:
        return self.times[kind][bisect.bisect_right(self.times[kind], number, key=lambda it: it[0]) - 1][1]

    def first_since(self, kind: str, hours: float) -> int:
        """The number of the first impression that is at most so old."""
        return next(first for first, ts in self.times[kind] if ts >= self.times["c"][-1][1] - hours * HOUR_MS)

    def sender(self) -> Any:
        return Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "partitioner": "murmur2", "log_level": 0,
                         "queue.buffering.max.messages": 0, "compression.type": "lz4"})

    def send_impression(self, producer: Any, kind: str, number: int, ts: int) -> None:
        name = id_of(kind, number)
        producer.produce("impressions", f'{{"impression_id":"{name}","advertiser":"a{number % ADVERTISERS}","cpc":{number % 997},"ts":{ts}}}', name)

    def send_click(self, producer: Any, kind: str, number: int, ts: int) -> None:
        name = id_of(kind, number)
        producer.produce("clicks", f'{{"click_id":"{kind}{number}","impression_id":"{name}","ts":{ts + 1}}}', name)

    def send_new(self, producer: Any, clicked: int, unclicked: int, ts: int) -> None:
        for kind, count in ("c", clicked), ("u", unclicked):
            first = self.counts[kind]
            self.times[kind] += [(first, ts)] * (count > 0)
            self.counts[kind] += count
            for number in range(first, first + count):
                self.send_impression(producer, kind, number, ts)
                if kind == "c":
                    self.send_click(producer, kind, number, ts)
        for partition in range(self.partitions):
            producer.produce("bids", f'{{"heartbeat":true,"ts":{ts}}}', partition=partition)

    def start_asking(self, connections: int) -> Askers:
        return Askers(self, connections, lambda: f"/api/jobs/billing/impressions/{id_of('c', random.randrange(self.counts['c']))}")

    def grow_old(self, hours: float, rate: float, partitions: int) -> None:
        """Starts the job, and gives it so many hours of input with `rate` clicks a second, which end about now."""
        self.partitions = partitions
        self.boot("w1")
        self.must("job", "start", "billing", "--partitions", partitions)
        self.catches_up("billing", 30)
        producer, began = self.sender(), now_ms() - int(hours * HOUR_MS)
        with subprocess.Popen([ADVANCE_AGE, self.address(1), "billing"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as ticker:
            assert ticker.stdin and ticker.stdout
            for passed in range(0, int(hours * HOUR_MS), STEP_MS):
                print(STEP_MS, file=ticker.stdin, flush=True)
                ticker.stdout.readline()
                due = int(passed / 1000 * rate) - self.counts["c"]
                self.send_new(producer, due, UNCLICKED * due if passed > (hours - LAST_HOURS) * HOUR_MS else 0, began + passed)
                if passed % DAY_MS == 0:
                    print(f"after day {passed // DAY_MS}: the worker has used {self.cpu_seconds('w1'):.0f} s of CPU, has logged "
                          f"{self.sent_mib('w1')} MiB, and has {self.memory_mib('w1')} MiB", flush=True)
                if producer.flush(60):
                    raise SystemExit("the node takes no records")
        self.catches_up("billing", 600)

    def save(self, target: pathlib.Path) -> None:
        """Stops all processes, and keeps the node's folder there."""
        self.stop(*(name for name in self.processes if isinstance(name, str)))
        self.stop(1)
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(self.disk(1), target / "disk")
        facts = {"port": self.port, "times": self.times, "counts": self.counts, "partitions": self.partitions}
        (target / "facts.json").write_text(json.dumps(facts))

    def load(self, source: pathlib.Path) -> None:
        """Takes a copy of a saved job. It needs the same port, so only one can run at a time."""
        facts = json.loads((source / "facts.json").read_text())
        self.port, self.times, self.counts, self.partitions = facts["port"], facts["times"], facts["counts"], facts["partitions"]
        self.is_created = True
        shutil.copytree(source / "disk", self.disk(1))
