"""Keeps two tellers of each library running, and collects what they were told of their transactions."""

import contextlib
import itertools
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, TopicPartition

from ..clients import settings

LIBRARIES = ("librdkafka", "franz-go")  # Each is a group of its own, and handles every transfer.


@dataclass
class Transaction:
    entries: int
    outcome: str  # committed, aborted or unknown
    began: float
    ended: float


class Tellers:
    def __init__(self, address: str, folder: Path, franz_teller: str) -> None:
        self._address, self._folder = address, folder
        self._programs = {"librdkafka": [sys.executable, "-I", str(Path(__file__).with_name("teller.py"))], "franz-go": [franz_teller]}
        self._starting, self._is_over = threading.Lock(), False
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self) -> None:
        for library, number in itertools.product(LIBRARIES, (1, 2)):
            threading.Thread(target=self._supervise, args=(library, f"{library}-{number}"), daemon=True).start()

    def _supervise(self, library: str, name: str) -> None:
        with (self._folder / f"{name}.outcomes").open("a") as outcomes, (self._folder / f"{name}.log").open("a") as log:
            for life in itertools.count():
                with self._starting:
                    if self._is_over:
                        return
                    self.processes[name] = subprocess.Popen([*self._programs[library], self._address, name, str(life)], stdout=outcomes, stderr=log)
                self.processes[name].wait()
                time.sleep(0.5)

    def stop(self) -> None:
        with self._starting:
            self._is_over = True
        for process in self.processes.values():
            process.kill()
            process.wait()

    def have_committed(self, ends: dict[int, int]) -> bool:
        """Whether both groups' offsets have reached these ends of the partitions of `transfers`."""
        for library in LIBRARIES:
            with contextlib.closing(Consumer(settings(self._address) | {"group.id": library})) as consumer:
                try:
                    committed = consumer.committed([TopicPartition("transfers", partition) for partition in ends], 10)
                except KafkaException:
                    return False
            if any(it.offset < ends[it.partition] for it in committed):
                return False
        return True

    def transactions(self) -> dict[str, Transaction]:
        found: dict[str, Transaction] = {}
        for path in self._folder.glob("*.outcomes"):
            for label, entries, outcome, when in map(str.split, path.read_text().splitlines()):
                found[label] = Transaction(int(entries), outcome, found[label].began if label in found else float(when), float(when))
        return found
