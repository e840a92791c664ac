"""Transactional producers by the thousand, with requests that are made by hand."""
import concurrent.futures
import struct
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import no_scene, now_ms
from kafka_by_hand import Connection, array, blob, crc32c, string

RETRIABLE = {6, 7, 14, 15, 16, 51}


class Producers:
    def __init__(self, site: Any) -> None:
        self.nodes: dict[Any, int]
        self.site, self.local, self.nodes = site, threading.local(), {}

    def each(self, work: Callable[..., Any], items: Any, threads: int = 48) -> list[Any]:
        with concurrent.futures.ThreadPoolExecutor(threads) as pool:
            return list(pool.map(work, items))

    def call(self, key: Any, api: Any, version: int, body: Any, read: Callable[..., Any], seconds: float = 60) -> Any:
        """Tries the nodes in turn until one gives a final answer, whose first value is its error code."""
        connections: Any
        connections, deadline, answer = self.local.__dict__, time.time() + seconds, (-1,)
        node = self.nodes.get(key, 1)
        for attempt in range(1, 1_000_000):
            try:
                connections[node] = connections.get(node) or Connection(self.site.address(node), 40)
                answer = read(connections[node].ask(api, version, body))
                if answer[0] not in RETRIABLE:
                    self.nodes[key] = node
                    return answer
            except OSError:
                connections[node] = None
            if time.time() > deadline:
                return answer
            node = node % len(self.site.nodes) + 1
            time.sleep(0.1 * (attempt > len(self.site.nodes)))

    def initialize(self, name: str, timeout_ms: int = 600_000) -> Any:
        error, *producer = self.call(name, 22, 0, string(name) + struct.pack(">i", timeout_ms), lambda it: it.take("ihqh")[1:])
        return no_scene(f"InitProducerId got the error {error}") if error else (name, *producer)

    def add(self, producer: Any, topic: str, partitions: Any) -> Any:
        def read(answer: Any) -> Any:
            answer.take("ii"), answer.string()
            return (max(answer.array(lambda: answer.take("ih")[1])),)
        topics = array([string(topic) + array(struct.pack(">i", it) for it in partitions)])
        return self.call(producer[0], 24, 0, string(producer[0]) + struct.pack(">qh", *producer[1:]) + topics, read)[0]

    def send(self, producer: Any, topic: str, partition: int, value: Any, sequence: int = 0) -> Any:
        def read(answer: Any) -> Any:
            answer.take("i"), answer.string()
            return (answer.take("iih")[2],)
        record = b"\0\0\0\x01" + bytes([2 * len(value)]) + value + b"\0"
        checked = struct.pack(">hiqqqhii", 16, 0, now_ms(), now_ms(), *producer[1:], sequence, 1) + bytes([2 * len(record)]) + record
        batch = struct.pack(">qiibI", 0, 9 + len(checked), -1, 2, crc32c(checked)) + checked
        topics = array([string(topic) + array([struct.pack(">i", partition) + blob(batch)])])
        return self.call((topic, partition), 0, 3, string(producer[0]) + struct.pack(">hi", -1, 20_000) + topics, read)[0]

    def end(self, producer: Any, commits: bool) -> Any:
        return self.call(producer[0], 26, 0, string(producer[0]) + struct.pack(">qh?", *producer[1:], commits), lambda it: it.take("ih")[1:])[0]


def list_transactions(address: str, seconds: float = 120) -> Any:
    """Sends ListTransactions, and gives the connection."""
    connection = Connection(address, seconds)
    connection.send(66, 0, b"\0" + b"\x01\x01\0")
    return connection
