"""Small clients beside the job: one appends to the raw log, one commits a group's offset, and one asks where partitions end."""

import contextlib
import itertools
import json
import threading
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition

from .clients import settings
from .history import INPUTS


class Probes:
    def __init__(self, cluster, history):
        self.cluster, self.history, self.stopping = cluster, history, False
        self.shards = [shard["id"] for shard in cluster.status()["shards"] if shard["id"]]
        self.threads = [in_background(history, probe) for probe in (self._append, self._commit, self._ask_ends)]

    def stop(self):
        self.stopping = True
        for thread in self.threads:
            thread.join(120)
            if thread.is_alive():
                self.history.troubles.append(("progress", f"{thread.name} hangs"))

    def _append(self):
        """Each record goes to two tags at once, through each shard in turn. One tag is read now and then."""
        shards, appends = self.shards, self.history.appends
        while not self.stopping:
            number = len(appends)
            answer = self.cluster.command("log", "append", "--tag", "left,right", "--shard", shards[number % len(shards)], number)
            appends.append(answer.stdout.strip() if answer.returncode == 0 else None)
            if number % 10 == 0:
                self.history.tag_readings.append(read_tag(self.cluster, "left"))
            time.sleep(0.1)

    def _commit(self):
        consumer, place = Consumer(settings(self.cluster.address) | {"group.id": "probe"}), ("bids", 0)
        while not self.stopping:
            offset = len(self.history.commits) + 1
            saved, fetched = False, None
            try:
                saved = consumer.commit(offsets=[TopicPartition(*place, offset)], asynchronous=False)[0].error is None
                time.sleep(0.2)
                answer = consumer.committed([TopicPartition(*place)], timeout=10)[0]
                fetched = None if answer.error else answer.offset
            except KafkaException:
                time.sleep(0.2)
            self.history.commits.append((offset, saved, fetched))
        consumer.close()

    def _ask_ends(self):
        consumer = Consumer(settings(self.cluster.address) | {"group.id": "ends"})
        places = itertools.cycle(self.history.places(*INPUTS, "charges", "unbilled"))
        while not self.stopping:
            asked, place = time.time(), next(places)
            with contextlib.suppress(KafkaException):
                if span := consumer.get_watermark_offsets(TopicPartition(*place), timeout=1):
                    self.history.ends.append((asked, place, *(self.history.dense(place, offset) for offset in span)))
            time.sleep(0.02)
        consumer.close()


def in_background(history, work):
    """Starts a thread. If it fails the run does, since it would otherwise pass for having tried less."""

    def guarded():
        try:
            work()
        except Exception as error:
            history.troubles.append(("progress", f"{work.__name__}: {error!r}"))

    thread = threading.Thread(target=guarded, name=work.__name__, daemon=True)
    thread.start()
    return thread


def read_tag(cluster, tag):
    """Its (position, number) pairs, or as many as came before an error."""
    slices = map(json.loads, cluster.command("log", "read", "--json", "--tag", tag).stdout.splitlines())
    return [(it["position"], int(it["data"])) for it in slices]
