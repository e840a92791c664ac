"""Planned changes, made by command while traffic flows and whatever faults there are go on. None may alter an answer."""

import itertools
import json
import random
import time

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

from .clients import FETCHING, settings
from .cluster import Hang, wait_for
from .history import INPUTS, OUTPUTS
from .partitioners import HASHES

CHANGES = ("add_shard", "move_partition", "move_task", "rebalance", "upgrade", "rollback", "drain_worker", "remake_topic")
RESCALES = ("rescale", "cancel_rescale", "stop_in_rescale", "repartition")
MOST_SHARDS = 12
NO_MOVE = ("already", "nothing can return")
NO_RESCALE = ("needs a task on each", "at most")


class Changes:
    def __init__(self, cluster, history, seed):
        self.cluster, self.history, self.random = cluster, history, random.Random(seed)

    def run(self, kinds, wanted):
        """Makes each change once, and then more for as long as they are wanted. A change returns False if it had nothing to do."""
        for made, kind in enumerate(itertools.cycle(kinds)):
            if made >= len(kinds) and not wanted():
                return
            time.sleep(self.random.random())
            with self.cluster.changing:
                outcome = getattr(self, kind)()
            if outcome is not False:
                print(time.strftime("%T"), "  made", kind, flush=True)
                self.history.changes.append(kind)

    def _ask(self, *words):
        return json.loads(self.cluster.insist(*words, "--json").stdout)

    def _shards(self):
        return [shard["id"] for shard in self._ask("shard", "list")]

    def _move(self, what, home):
        """Tries shards until one is new to it."""
        shards = self._shards()
        for to in self.random.sample(shards, len(shards)):
            if self.cluster.insist("shard", "move", *what, "--to", to, unless=NO_MOVE).returncode == 0:
                return wait_for(f"{what} to be on shard {to}", lambda: home() == to)
        return False

    def add_shard(self):
        return len(self._shards()) < MOST_SHARDS and self.cluster.insist("shard", "add")

    def move_partition(self):
        stream, partition = self.random.choice(self.history.places(*INPUTS, *OUTPUTS))
        return self._move(["--stream", stream, "--partition", partition], lambda: self._ask("stream", "describe", stream)["offsets"][partition]["shard"])

    def move_task(self):
        def homes():
            return {task["name"]: task["shard"] for task in self.cluster.status()["tasks"]}

        task = self.random.choice(sorted(wait_for("tasks", homes)))
        return self._move(["--job", "billing", "--task", task], lambda: homes().get(task))

    def rebalance(self):
        self.cluster.insist("shard", "rebalance")

    def upgrade(self):
        """`history` changes no outcome, so the judges need not know when each task took the new value."""
        kept_ms = self.random.choice([0, 0, 1000, 60_000]) + 1 + len(self.history.changes)
        self.cluster.insist("job", "upgrade", "billing", "--param", f"history={kept_ms}ms", "--wait", "30s")
        self.cluster.insist("job", "upgrade", "billing", "--param", "skew=77s", unless=["is not adjustable"])

    def add_adjustments(self):
        """The workload sends some from then on. No earlier upgrade can be rolled back after this."""
        if "adjustments" in self.history.widths:
            return False
        params = ("adjustments=adjustments", "reject-values=true", "carry=x,cpc")
        self.cluster.insist("job", "upgrade", "billing", *(f"--param={it}" for it in params), "--wait", "30s")
        self.history.widths.update(self.cluster.widths())
        return True

    def rollback(self):
        return "upgrade" in self.history.changes and self.cluster.insist("job", "rollback", "billing", "--wait", "30s")

    def _some_tasks(self):
        return ["--tasks", self.random.randint(2, 3 * self.history.widths["clicks"])]

    def _rescale(self, *words):
        """Asking again for a rescale that is under way waits for it."""
        return self.cluster.insist("job", "rescale", "billing", *words, "--wait", "30s", unless=NO_RESCALE).returncode == 0

    def rescale(self):
        return self._rescale(*self._some_tasks())

    def _interrupt_rescale(self, interrupt):
        tasks = self._some_tasks()
        self.cluster.command("job", "rescale", "billing", *tasks, "--wait", "0s")
        time.sleep(self.random.random() ** 2)
        interrupt()
        return self._rescale(*tasks)

    def cancel_rescale(self):
        return self._interrupt_rescale(lambda: self.cluster.command("job", "rescale", "billing", "--cancel"))

    def stop_in_rescale(self):
        return self._interrupt_rescale(lambda: [self.cluster.insist("job", verb, "billing") for verb in ("stop", "start")])

    def repartition(self):
        """The judges know one partitioner, so this needs a `grace` for which nothing is let go. It ends with that partitioner."""
        for partitioner in (self.random.choice(sorted(set(HASHES) - {self.history.partitioner})), self.history.partitioner):
            self._rescale("--param", f"partitioner={partitioner}")
            time.sleep(2 * self.random.random())

    def drain_worker(self):
        workers = [node["id"] for node in self.cluster.status()["nodes"] if node["role"] == "worker" and node["up"] and not node["draining"]]
        if len(workers) < 3:
            return False
        worker = self.random.choice(workers)
        for undo in ([], ["--undo"]):
            self.cluster.insist("drain", worker, *undo, unless=["there is no"])
        return True

    def remake_topic(self):
        """Makes a topic of the same name as the last, writes to it, reads it, and deletes it."""
        self.cluster.insist("stream", "create", "mayfly", "--partitions", 1, unless=["exists"])
        acknowledged, read = [], []
        producer = Producer(settings(self.cluster.address) | {"enable.idempotence": True})
        for number in range(5):
            producer.produce("mayfly", f"{len(self.history.lives)}.{number}", on_delivery=lambda e, m: acknowledged.append((e or m.offset(), m.value())))
        if producer.flush(120):
            raise Hang("a new topic takes no records")
        own = {"group.id": "mayfly", "enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "error"}
        consumer = Consumer(settings(self.cluster.address) | own | FETCHING)
        consumer.assign([TopicPartition("mayfly", 0, 0)])
        while (message := consumer.poll(120)) is not None and not message.error():
            read.append((message.offset(), message.value()))
        if message is None or message.error().code() != KafkaError._PARTITION_EOF:
            raise Hang(f"a new topic cannot be read: {message and message.error()}")
        consumer.close()
        self.history.lives.append((acknowledged, read))
        self.cluster.insist("stream", "delete", "mayfly", unless=["there is no"])
