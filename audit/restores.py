"""What a backup must hold, and the next life of a run, on a cluster that was restored from one."""

import dataclasses
import json
import random
import signal
import subprocess
from collections import deque

from confluent_kafka import Consumer, TopicPartition

from .clients import Reader, settings
from .cluster import Hang, LocalCluster, release_ports, wait_for
from .history import INPUTS, OUTPUTS, History
from .probes import read_tag

EARLIER_PRODUCERS = 1000  # is taken from their numbers, to tell them from those of the next life


def judge(history):
    """A backup has all that was acknowledged or read before it began, and nothing that was sent after it ended."""
    for backup in history.backups:
        for send in history.sends:
            if send.outcome == "ok" and send.offset is not None:
                is_in = send.offset < backup.offsets[send.stream, send.partition]
                if send.answered < backup.began and not is_in or send.sent > backup.ended and is_in:
                    yield "a backup's cut", f"{backup} and {send}"
                    break
        for place, rows in history.live.items():
            if (beyond := rows[backup.offsets[place] :][:1]) and beyond[0].read < backup.began:
                yield "a backup's cut", f"{backup} lacks {beyond} of {place}"


def verify_all(program, history):
    for backup in history.backups:
        answer = subprocess.run([program, "backup", "verify", "--from", backup.folder], capture_output=True, text=True)
        if answer.returncode:
            history.troubles.append(("backups are whole", f"{backup.folder}: {answer.stderr}"))


def hardest_first(history, seed):
    """The backups from after the start, by how many changes they were taken amid. A rescale counts double."""
    backups = history.backups[len(history.backups) // 4 :]
    return sorted(random.Random(seed).sample(backups, len(backups)), key=lambda backup: -len(backup.amid) - ("rescale" in backup.amid))


def restore(program, old, backup, folder, nodes):
    """Makes the new cluster's folder, and runs it once without workers to see what it holds. Returns the history that it has."""
    line = [program, "restore", "--from", backup.folder, "--dir", folder, "--log-nodes", str(nodes), "--json"]
    answer = subprocess.run(line, capture_output=True, text=True)
    if answer.returncode:
        raise Hang(f"restore: {answer.stderr}")
    history = _up_to(old, backup)
    if {(it["stream"], it["partition"]): it["offset"] for it in json.loads(answer.stdout)["offsets"]} != backup.offsets:
        history.troubles.append(("a backup's cut", f"restore listed other offsets than {backup}"))
    cluster = LocalCluster(program, folder, ["--workers", "0"], nodes)
    try:
        _compare(cluster, old, backup, history)
    finally:
        cluster.stop(signal.SIGKILL)
    release_ports(cluster.port)
    return history


def _position(text):
    return tuple(map(int, text.split(".")))


def _up_to(old, backup):
    """The history as of the cut. A record that is not in the backup counts as refused, so the judges find it if it appears."""
    history = History(old.widths, old.attribution_ms, old.lateness_ms, old.clock_error_ms)
    kept = {row.send for place in old.places(*INPUTS) for row in old.final[place][: backup.offsets[place]]}
    for number, send in enumerate(old.sends):
        send = dataclasses.replace(send, producer=send.producer - EARLIER_PRODUCERS)
        if number not in kept:
            send.outcome = "failed"
        elif send.offset is None or send.offset >= backup.offsets[send.stream, send.partition]:
            send.outcome = "unknown"  # an earlier copy of it may be all that is left
        history.sends.append(send)
    history.appends = [at if at and _position(at) <= _position(backup.position) else None for at in old.appends]
    return history


def _compare(cluster, old, backup, history):
    def broken(what):
        history.troubles.append(("a restore has the cut", what))

    job = wait_for("the job to be listed", lambda: cluster.status()["jobs"])[0]
    print(f"restored {backup.folder}, taken amid {sorted(backup.amid)}: version {job['version']}, rescale {job['rescale']}", flush=True)
    history.met["restores_amid_rescales"] = int(bool(job["rescale"]))
    Reader(cluster.address, history, INPUTS + OUTPUTS, found := {}).finish(120)
    for place, rows in found.items():
        due = old.final[place][: backup.offsets[place]]
        if [(row.offset, row.key, row.value, row.send) for row in rows] != [(row.offset, row.key, row.value, row.send) for row in due]:
            broken(f"{place} has {len(rows)} records, which are not the old cluster's first {backup.offsets[place]}")
    due = [it for it in old.tag_readings[-1] if _position(it[0]) <= _position(backup.position)]
    for tag in ("left", "right"):
        if (held := read_tag(cluster, tag)) != due:
            broken(f"the tag {tag} differs by {set(held) ^ set(due)}")
    if lost := [at for at in old.appends[: backup.appends] if at and _position(at) > _position(backup.position)]:
        broken(f"the appends at {lost} were acknowledged before the backup at {backup.position} began")
    consumer = Consumer(settings(cluster.address) | {"group.id": "probe"})
    least = max((offset for offset, saved, _ in old.commits[: backup.commits] if saved), default=float("-inf"))
    if (offset := consumer.committed([TopicPartition("bids", 0)], timeout=60)[0].offset) < least:
        broken(f"a group's offset is {offset}, and {least} had been committed")
    consumer.close()


class Ended:
    """A workload that only ends event time, so that whatever was under way at the cut must come out."""

    def __init__(self, workload):
        self.closing, self.step, self.rest = workload.closing, list, list


class Resumed:
    """A workload that first gives the input after the cut again, but for the heartbeats that ended the last life, and then goes on."""

    def __init__(self, workload, old, backup):
        numbers = {row.send for place in old.places(*INPUTS) for row in old.final[place][backup.offsets[place] :]}
        sends = (old.sends[number] for number in sorted(numbers) if number < old.closed_at)
        self.backlog, self.workload = deque((send.stream, send.partition, send.key, send.value) for send in sends), workload
        self.closing = workload.closing

    def step(self):
        return [self.backlog.popleft() for _ in range(min(4, len(self.backlog)))] or self.workload.step()

    def rest(self):
        rest = [*self.backlog, *self.workload.rest()]
        self.backlog.clear()
        return rest
