"""What docs/kafka/transactions.md promises of each single transaction. The consumer is `read_uncommitted`."""

import contextlib
import random
import time
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from .stories import FAULTS, PARTITIONS, Row, Stories, until


@dataclass
class Transaction:
    size: int
    outcome: str = "open"  # then "aborted", "unknown" or "committed"
    told: dict[int, int] = field(default_factory=dict)  # the offset that each record's answer gave
    ends: dict[int, int] = field(default_factory=dict)  # of the partitions, when they were asked after the commit


class Transactions(Stories):
    def producer(self, user: str) -> Any:
        def start() -> list[Any]:
            with contextlib.suppress(KafkaException):
                producer = Producer(self.settings | {"transactional.id": user, "transaction.timeout.ms": 60_000})
                producer.init_transactions(20)
                return [producer]
            return []

        return until(f"{user} to initialize", start)[0]

    def open(self, producer: Any, name: str) -> Transaction:
        """One in twenty has over 2 MiB."""
        padding = "x" * (100_000 if random.random() < 0.05 else 100)
        it = self.transactions[name] = Transaction(30)
        producer.begin_transaction()
        for number in range(it.size):

            def answered(error: Any, message: Any, number: int = number) -> None:
                if not error and message.offset() is not None:
                    it.told[number] = message.offset()

            producer.produce("entries", f'{{"name": "{name}", "number": {number}, "padding": "{padding}"}}', None, number % PARTITIONS, answered)
        producer.flush(60)
        return it

    def transact(self, producer: Any, consumer: Any, name: str, turn: int) -> None:
        it, place = self.open(producer, name), TopicPartition("entries", 0, turn)
        producer.send_offsets_to_transaction([place], consumer.consumer_group_metadata(), 60)
        self.send("entries", name, {"name": f"{name}/plain", "number": 0}, random.randrange(PARTITIONS))
        until(f"a record behind {name}", lambda: f"{name}/plain" in self.seen)
        self.checks["an open transaction holds nobody up"] += 1
        if random.random() < 0.25:
            it.outcome = "aborted"
            producer.abort_transaction(60)
            self.check("an abort commits no offset", consumer.committed([place], 60)[0].offset != turn, name)
            return
        it.outcome = "unknown"
        producer.commit_transaction(60)
        it.outcome = "committed"
        partition = random.randrange(PARTITIONS)
        it.ends[partition] = consumer.get_watermark_offsets(TopicPartition("entries", partition), 60)[1]
        fetched = consumer.committed([place], 60)[0]
        self.check("a commit's offsets are committed when it returns", fetched.error or fetched.offset == turn, (name, fetched))

    def steady(self, name: str) -> None:
        user, turn = name.rsplit("-", 1)
        if user not in self.users:
            self.users[user] = self.producer(user), Consumer(self.settings | {"group.id": user, "isolation.level": "read_uncommitted"})
        try:
            self.transact(*self.users[user], name, int(turn))
        except KafkaException as error:
            print(time.strftime("%T"), name, error, flush=True)
            self.users.pop(user)[1].close()

    def zombie(self, name: str) -> None:
        user = name.rsplit("-", 1)[0]
        with contextlib.suppress(KafkaException):
            it = self.open(old := self.producer(user), name)
            self.producer(user)
            self.checks["a fenced producer cannot commit"] += 1
            old.commit_transaction(60)
            self.check("a fenced producer cannot commit", False, (name, it))
        time.sleep(1)

    def note(self, row: Row) -> None:
        self.seen.add(name := row[3]["name"])
        if it := self.transactions.get(name):
            self.check("no open or aborted transaction is read", it.outcome in ("unknown", "committed"), (row[:3], name, it.outcome))

    def test_every_transaction_is_whole_or_absent_when_its_client_is_told(self) -> None:
        self.transactions: dict[str, Transaction] = {}
        self.users: dict[str, tuple[Any, Any]] = {}
        self.seen: set[str] = set()
        self.cluster.insist("stream", "create", "entries", "--partitions", PARTITIONS)
        self.follow(["entries"], self.note)
        self.tell([self.steady] * 8 + [self.zombie] * 2, FAULTS)
        stored = defaultdict(list)
        for _, partition, offset, value in self.crash_and_read_again(["entries"]):
            stored[value["name"]].append((partition, offset, value["number"]))
        for name, it in self.transactions.items():
            rows = sorted(stored[name])
            whole = sorted(range(it.size), key=lambda number: number % PARTITIONS)
            allowed: list[list[int]] = {"committed": [whole], "unknown": [whole, []]}.get(it.outcome, [[]])
            self.check("a transaction is whole and in order, or absent", [number for _, _, number in rows] in allowed, (name, it, rows))
            for partition, offset, number in rows:
                self.check("an answer's offset is never too high", it.told.get(number, 0) <= offset, (name, it, rows))
                if partition in it.ends:
                    self.check("a commit can be read when it returns", offset < it.ends[partition], (name, it, rows))
        self.conclude(promises=9)
