"""What the cases about size share: SQL jobs, bulk input, a job's progress, and what processes use, under a cap on their memory."""
import collections
import contextlib
import json
import pathlib
import re
import subprocess
import threading
import time
from typing import Any

from harness import (
    OFFSET_BEGINNING,
    Consumer,
    Producer,
    TopicPartition,
    eventually,
    no_scene,
)
from own_jobs import JobSite


class SizedSite(JobSite):
    """A cluster in which any process that outgrows `cap_mib` is killed, as a container's limit would kill it."""

    def __init__(self, cap_mib: int = 3000, **shape: Any) -> None:
        super().__init__(**shape)
        self.capped: list
        self.peaks: collections.Counter[str]
        self.cap_mib, self.capped, self.peaks = cap_mib, [], collections.Counter()
        threading.Thread(target=self.keep_cap, daemon=True).start()

    def keep_cap(self) -> None:
        while True:
            for name, process in list(self.processes.items()):
                self.peaks[name] = max(self.peaks[name], self.memory_mib(name, "VmHWM"))
                if self.memory_mib(name) > self.cap_mib and name not in self.capped:
                    self.capped.append(name)
                    process.kill()
            time.sleep(0.05)

    def proc(self, name: Any, file: Any) -> Any:
        with contextlib.suppress(OSError):
            if self.is_alive(name):
                return pathlib.Path(f"/proc/{self.processes[name].pid}/{file}").read_text()
        return ""

    def memory_mib(self, name: Any, field: str = "VmRSS") -> Any:
        return int((self.proc(name, "status").partition(f"{field}:")[2] or "0").split()[0]) // 1024

    def cpu_seconds(self, name: Any) -> Any:
        return sum(map(int, self.proc(name, "stat").rpartition(")")[2].split()[11:13])) / 100

    def sent_mib(self, name: Any) -> Any:
        """All that a worker has sent on its open connections to the nodes, which is about what its tasks have logged."""
        ports = " or ".join(f"dport = :{self.port + node}" for node in self.nodes)
        sockets = subprocess.run(["ss", "-tinpHO", ports], capture_output=True, text=True, check=False).stdout
        sent = re.findall(rf"pid={self.processes[name].pid},.* bytes_acked:(\d+)", sockets)
        return sum(map(int, sent or no_scene("ss shows no connection of the worker"))) >> 20

    def sql(self, text: str) -> Any:
        """Gives whether the statements were accepted, and what was said."""
        return self.attempt("sql", "-e", text, seconds=60)

    def start_sql(self, text: str) -> None:
        accepted, said = self.sql(text)
        accepted or no_scene(said)

    def producer(self, **settings: Any) -> Any:
        return Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True, "compression.type": "lz4",
                         "queue.buffering.max.messages": 0, "log_level": 0, "delivery.report.only.error": True,
                         "on_delivery": lambda error, _: no_scene(f"a record was refused: {error}")} | settings)

    def pour(self, stream: str, records: Any, rate: Any = None, **settings: Any) -> None:
        """Sends each (key, text) or (key, text, partition), at most `rate` a second, and waits until all are acknowledged."""
        producer, began = self.producer(**settings), time.time()
        for count, (key, text, *partition) in enumerate(records):
            producer.produce(stream, text, key, *partition)
            if rate and count % max(rate // 200, 1) == 0:
                time.sleep(max(began + count / rate - time.time(), 0))
        producer.flush(90) and no_scene(f"{stream} did not take all records")

    def job(self, name: Any) -> Any:
        succeeded, said = self.attempt("job", "show", name, "--json")
        return json.loads(said) if succeeded else None

    def hangs(self) -> Any:
        """How many threads the workers have abandoned as hung."""
        return sum(self.log(name).count("abandoning a thread") for name in self.processes if isinstance(name, str))

    def lag(self, name: Any) -> Any:
        """How many records the job's tasks have yet to commit, or None if some task is not running."""
        tasks = (self.job(name) or {}).get("tasks")
        return sum(it["lag"] for it in tasks) if tasks and all(it["phase"] == "running" for it in tasks) else None

    def catches_up(self, name: Any, seconds: float) -> Any:
        """How many seconds the job took to have no lag at two looks in a row, or None."""
        began = time.time()
        def has_none() -> bool:
            if self.lag(name) != 0:
                return False
            time.sleep(0.3)
            return self.lag(name) == 0

        return time.time() - began if eventually(has_none, seconds) else None

    def all_cpu_seconds(self) -> Any:
        return sum(map(self.cpu_seconds, self.processes))

    def workers_peak_mib(self) -> Any:
        return max(mib for name, mib in self.peaks.items() if isinstance(name, str))

    def outlasts(self, hire: Any, is_done: Any, seconds: float, workers: int = 3) -> Any:
        """Hires a successor for each worker that the cap kills, up to so many in all. Says whether the work got done."""
        deadline, hired = time.time() + seconds, 1
        while time.time() < deadline and len(self.capped) < workers:
            if len(self.capped) == hired:
                hired += 1
                hire(f"w{hired}")
            if is_done():
                return True
        return False


class Tail:
    """Follows all partitions of a stream from its beginning."""

    def __init__(self, site: JobSite, stream: str) -> None:
        self.consumer = Consumer({"bootstrap.servers": site.addresses, "group.id": "unused", "enable.auto.commit": False,
                                  "fetch.wait.max.ms": 20, "fetch.queue.backoff.ms": 10, "log_level": 0})
        partitions = self.consumer.list_topics(stream, 20).topics[stream].partitions
        self.consumer.assign([TopicPartition(stream, partition, OFFSET_BEGINNING) for partition in partitions])
        self.found: collections.Counter[str] = collections.Counter()

    def sees(self, text: str, seconds: float, count: int = 1) -> Any:
        """How many seconds it took until so many records with this text had come, or None. Other records are passed over."""
        began, sought = time.time(), text.encode()
        while self.found[text] < count:
            if time.time() > began + seconds:
                return None
            self.found[text] += sum(not it.error() and sought in (it.value() or b"") for it in self.consumer.consume(10_000, 0.05))
        return max(time.time() - began, 0.001)
