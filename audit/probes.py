"""Two small clients beside the job: one appends to the raw log, and one commits a group's offset."""

import json
import threading
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition

from .clients import settings


class Probes:
    def __init__(self, cluster, history):
        self.cluster, self.history, self.stopping = cluster, history, False
        self.threads = [threading.Thread(target=probe, daemon=True) for probe in (self._append, self._commit)]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stopping = True
        for thread in self.threads:
            thread.join(120)
            if thread.is_alive():
                self.history.troubles.append(("progress", f"{thread.name} hangs"))

    def _append(self):
        """Each record goes to two tags at once, through each shard in turn. One tag is read now and then."""
        shards, appends = [shard["id"] for shard in self.cluster.status()["shards"] if shard["id"]], self.history.appends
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


def read_tag(cluster, tag):
    """Its (position, number) pairs, or as many as came before an error."""
    slices = map(json.loads, cluster.command("log", "read", "--json", "--tag", tag).stdout.splitlines())
    return [(it["position"], int(it["data"])) for it in slices]
