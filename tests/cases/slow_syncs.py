"""Billing on nodes whose syncs can be slowed, with impressions from a producer of the case's choice."""
import json
import os
import struct
import subprocess
import time
from collections.abc import Callable

from harness import Producer, Site, eventually, no_scene, now_ms, verdict

SHIM: str = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static int slowly(const char *name, int file) {
    static volatile long *ms;
    if (!ms) ms = mmap(0, sizeof *ms, PROT_READ, MAP_SHARED, open(getenv("DELAY_FILE"), O_RDONLY), 0);
    if (*ms) usleep(*ms * 1000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return slowly("fsync", file); }
int fdatasync(int file) { return slowly("fdatasync", file); }
"""
RATE, BURST = 2400, 120


class SlowSite(Site):
    def __init__(self, shards: int = 1) -> None:
        super().__init__(3, shards)
        shim, self.delay = self.folder / "slow.so", self.folder / "delay"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-", "-ldl"], input=SHIM, text=True, check=True)
        self.delay.write_bytes(bytes(8))
        self.env |= {"LD_PRELOAD": str(shim), "DELAY_FILE": str(self.delay), "TAGLINE_IO_URING": "0"}
        self.settings = {"bootstrap.servers": self.addresses, "queue.buffering.max.messages": 0, "enable.idempotence": True, "log_level": 0}

    def slow(self, ms: int) -> None:
        with self.delay.open("r+b") as file:
            file.write(struct.pack("q", ms))

    def start_billing(self, partitions: int = 1) -> None:
        self.partitions = partitions
        self.must("job", "start", "billing", "--partitions", partitions, "--param", "grace=5s", "--param", "attribution=60s")
        self.bill("first", 10)

    def load(self, seconds: int, show: Callable[[int, str], object], each_second: Callable[[int], object] = id) -> int:
        """Hands impressions to `show`, and clicks on one in 120 just afterwards. Gives the number of clicks, all of which are saved."""
        tracker, began, saved = Producer(self.settings), time.time(), list[int]()
        for shown in range(0, seconds * RATE, BURST):
            for n in range(shown, shown + BURST):
                show(n, json.dumps({"impression_id": f"slow-{n}", "advertiser": "acme", "cpc": 1000, "ts": now_ms(), "user": os.urandom(500).hex()}))
            tracker.produce("clicks", json.dumps({"click_id": f"slow-{shown}", "impression_id": f"slow-{shown}", "ts": now_ms()}),
                            on_delivery=lambda error, _: None if error else saved.append(1))
            if shown % RATE == 0:
                each_second(shown // RATE)
                for stream in "bids", "impressions", "clicks":
                    for partition in range(self.partitions):
                        tracker.produce(stream, json.dumps({"heartbeat": True, "ts": now_ms()}), partition=partition)
            tracker.poll(0)
            time.sleep(max(0, began + (shown + BURST) / RATE - time.time()))
        if tracker.flush(30) or len(saved) != seconds * RATE // BURST:
            no_scene("not all clicks were acknowledged")
        return len(saved)

    def judge(self, clicks: int, more: str) -> None:
        eventually(lambda: len(self.rows("charges", "slow")) + len(self.rows("unbilled", "slow")) >= clicks, 30)
        charged, unbilled = len(self.rows("charges", "slow")), len(self.rows("unbilled", "slow"))
        pauses = sum(self.log(node).count("do not age") for node in self.nodes)
        verdict(charged == clicks, f"{charged} of {clicks} clicks were charged, and {unbilled} were unbilled; nodes paused age {pauses} times; {more}")
