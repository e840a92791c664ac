"""A billing job that has run for hours. Its clocks run fast until then, and at the usual speed afterwards."""
import hashlib
import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import (
    Producer,
)
from late_input import SHIM
from size_scenes import SizedSite

SHIFTED_SHIM = SHIM.replace("(ns(now) - origin(is_wall)) * SPEED)", "(ns(now) - origin(is_wall)) * SPEED + SHIFT_NS)") \
    .replace("spec(from + (ns(time) - from) / SPEED)", "spec(from + (ns(time) - from - (from ? SHIFT_NS : 0)) / SPEED)") \
    .replace("spec(from + (ns((void *)it[3]) - from) / SPEED)", "spec(from + (ns((void *)it[3]) - from - (from ? SHIFT_NS : 0)) / SPEED)")


class AgedSite(SizedSite):
    def __init__(self, **shape: Any) -> None:
        super().__init__(**{"nodes": 1, "shards": 1} | shape)
        self.speed, self.wall_ns, self.shift_ns = 1, time.time_ns(), 0

    def now_ms(self) -> int:
        return (self.wall_ns + (time.time_ns() - self.wall_ns) * self.speed + self.shift_ns) // 1_000_000

    def set_speed(self, speed: int) -> None:
        """For the processes that are started from now on. Their clocks go on from where the last ones' were."""
        self.shift_ns = self.now_ms() * 1_000_000 - time.time_ns()
        self.speed, self.wall_ns, shim = speed, time.time_ns(), self.folder / f"clock-{time.time_ns()}.so"
        constants = {"SPEED": speed, "WALL_NS": self.wall_ns, "MONOTONIC_NS": time.monotonic_ns(), "SHIFT_NS": self.shift_ns}
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", *(f"-D{name}={it}L" for name, it in constants.items()), "-o", shim, "-xc", "-", "-ldl"],
                       input=SHIFTED_SHIM, text=True, check=True)
        self.env |= {"LD_PRELOAD": str(shim), "TAGLINE_IO_URING": "0"}

    def sender(self) -> Any:
        return Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "partitioner": "murmur2", "log_level": 0,
                         "queue.buffering.max.messages": 0})

    def show(self, producer: Any, name: str, ts: int) -> None:
        producer.produce("impressions", json.dumps({"impression_id": name, "advertiser": "acme", "cpc": 1000, "ts": ts}), name, timestamp=self.now_ms())

    def click_on(self, producer: Any, name: str, ts: int, click_id: str | None = None) -> None:
        producer.produce("clicks", json.dumps({"click_id": click_id or name, "impression_id": name, "ts": ts + 1}), name, timestamp=self.now_ms())


def long_id(number: int, length: int = 480) -> str:
    """Long ids make an archive of some size out of few events."""
    return hashlib.shake_128(str(number).encode()).hexdigest(length // 2)


class Askers:
    """So many connections, each of which asks for one path after another."""

    def __init__(self, site: Any, count: int, next_path: Callable[..., Any]) -> None:
        self.statuses: dict[Any, int]
        self.statuses, self.is_on = {}, True
        self.threads = [threading.Thread(target=self.ask, args=(site, next_path), daemon=True) for _ in range(count)]
        for thread in self.threads:
            thread.start()

    def ask(self, site: Any, next_path: Callable[..., Any]) -> None:
        connection = http.client.HTTPConnection(site.address(1), timeout=20)
        while self.is_on:
            try:
                connection.request("GET", next_path())
                answer = connection.getresponse()
                answer.read()
                status: Any = answer.status
            except (OSError, http.client.HTTPException):
                connection.close()
                status = "no answer"
            self.statuses[status] = self.statuses.get(status, 0) + 1

    def stop(self) -> None:
        self.is_on = False
        for thread in self.threads:
            thread.join()
