"""A job that starts on topics which clients are writing to, outputs too, while the command is interrupted and nodes fail."""

import contextlib
import itertools
import signal
import subprocess
import threading
import time

from confluent_kafka import KafkaError, Producer

from .clients import settings
from .cluster import Hang
from .history import OUTPUTS, Send
from .probes import in_background

ATTEMPTS = 40


@contextlib.contextmanager
def writing_outputs(address, history):
    """One idempotent producer writes to every partition of the outputs, and each partition has another to itself.

    They go on for a moment after the job has started, and must then be refused.
    """
    places, started = history.places(*OUTPUTS), threading.Event()
    producers = [Producer(settings(address) | {"enable.idempotence": True, "linger.ms": 0}) for _ in range(len(places) + 1)]

    def send(which, place):
        send = Send(which, *place, None, b"early", time.time())

        def answered(error, message):
            send.answered = time.time()
            if error is None:
                send.outcome, send.offset = "ok", message.offset()
            else:
                send.outcome, send.error = "failed" if error.code() == KafkaError.TOPIC_EXCEPTION else "unknown", error.name()

        producers[which].produce(send.stream, send.value, None, send.partition, answered, headers=[("send", b"%d" % len(history.early))])
        history.early.append(send)

    def send_to_each():
        for own, place in enumerate(places, 1):
            send(0, place)
            send(own, place)

    def write():
        while not started.wait(0.005):
            send_to_each()
            for producer in producers:
                producer.poll(0)
        history.job_started = time.time()
        send_to_each()
        if waiting := sum(producer.flush(120) for producer in producers):
            raise Hang(f"{waiting} records for outputs are unanswered")

    writer = in_background(history, write)
    try:
        yield
    finally:
        started.set()
        writer.join()


def start_roughly(cluster, faults, words):
    """Repeats `job start` until it succeeds. Each attempt meets a fault, later and later, and most are then killed."""
    chance, line = faults.random, [cluster.program, *words, "--cluster", cluster.address]
    for attempt in itertools.count(1):
        how = chance.choice([cluster.dead, cluster.dead, cluster.paused])
        victims = chance.choice([[], faults.nodes, [faults.leader(control=True)], [faults.leader()], [faults.leader()]])
        command = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(chance.uniform(0, 0.02 * attempt))
        is_running = command.poll() is None
        with how(*victims):
            if attempt < ATTEMPTS and chance.random() < 0.7:
                command.kill()
            time.sleep(chance.uniform(0, 1) if victims else 0)
        try:
            said = command.communicate(timeout=180)[0].strip()
        except subprocess.TimeoutExpired as error:
            command.kill()
            raise Hang(str(error)) from None
        ending = "it was killed" if command.returncode == -signal.SIGKILL else said
        print(f"job start {'met' if is_running else 'ended before'} {how.__name__} {victims}: {ending}", flush=True)
        if "panicked" in said or attempt > ATTEMPTS:
            raise Hang(f"job start: {said}")
        cluster.heal()
        if command.returncode == 0:
            return
