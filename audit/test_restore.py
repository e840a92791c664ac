"""`tagline backup` and `tagline restore`, with real processes and clients. TAGLINE names the program."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any
from unittest.mock import patch

from confluent_kafka import Consumer, Producer, TopicPartition

from .clients import settings
from .cluster import PASSWORD, Cluster, LocalCluster, free_ports, wait_for
from .test_avalanches import Billing, T
from .test_commands import PROGRAM


def tagline(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=120, check=False)


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def send_clicks(cluster: Cluster, numbers: range, stop: threading.Event | None = None) -> int:
    """Sends an impression and a click for each number, slowly if it may be told to stop. Returns the first that it did not send."""
    producer, end = Producer(settings(cluster.address) | {"enable.idempotence": True, "queue.buffering.max.messages": 0}), numbers.start
    while end < numbers.stop and not (stop and end % 20 == 0 and stop.wait(0.002)):
        impression = {"impression_id": f"i{end}", "advertiser": f"a{end % 7}", "cpc": 3, "ts": T + end}
        producer.produce("impressions", json.dumps(impression), f"i{end}")
        producer.produce("clicks", json.dumps({"click_id": f"c{end}", "impression_id": f"i{end}", "ts": T + end}), f"i{end}")
        end += 1
    if producer.flush(120):
        raise TimeoutError("some events were not acknowledged")
    return end


class Restore(Billing):
    def path(self, name: str) -> Path:
        return Path(self.cluster.folder.with_name(name))

    def report(self, *words: object) -> Any:
        done = tagline(*words, "--json")
        self.assertEqual(done.returncode, 0, done.stderr)
        return json.loads(done.stdout)

    def back_up(self, cluster: Cluster, name: str = "backups") -> Any:
        return self.report("backup", "--to", self.path(name), "--cluster", cluster.address)

    def run_restored(self, source: Path, name: str, nodes: int = 3) -> LocalCluster:
        self.report("restore", "--from", source, "--dir", self.path(name), "--log-nodes", nodes, "--workers", 2)
        cluster = LocalCluster(PROGRAM, self.path(name), nodes=nodes)
        self.addCleanup(cluster.stop, signal.SIGKILL)
        return cluster

    def assert_charged_once(self, cluster: Cluster, count: int) -> None:
        def charges() -> list[Any]:
            return [json.loads(line) for line in cluster.insist("stream", "read", "charges").stdout.splitlines()]

        wait_for("the charges", lambda: len(charges()) >= count)
        wait_for("the job to be idle", lambda: all(task["phase"] == "running" and not task["lag"] for task in cluster.status()["tasks"]))
        time.sleep(1)
        rows, ledgers = charges(), defaultdict(list)
        self.assertEqual(sorted(row["click_id"] for row in rows), sorted(f"c{n}" for n in range(count)))
        for row in rows:
            ledgers[row["advertiser"]].append((row["seq"], row["total"]))
        for ledger in ledgers.values():
            self.assertEqual(ledger, [(n, 3 * n) for n in range(1, len(ledger) + 1)])

    def test_billing_from_a_backup_under_load_charges_each_click_once_when_the_input_is_sent_again(self) -> None:
        self.start()
        stop, sent = threading.Event(), []
        load = threading.Thread(target=lambda: sent.append(send_clicks(self.cluster, range(10**9), stop)), daemon=True)
        load.start()
        self.addCleanup(stop.set)
        wait_for("some charges", lambda: self.count("charges") > 20_000)
        self.back_up(self.cluster)
        second = self.back_up(self.cluster)
        time.sleep(1)
        stop.set()
        load.join()
        self.assertLess(second["copied_bytes"], second["bytes"] / 2)
        self.assertLess(sum(end["offset"] for end in second["offsets"] if end["stream"] == "clicks"), sent[0])
        self.report("backup", "verify", "--from", self.path("backups"))

        restored = self.run_restored(self.path("backups"), "restored", nodes=5)
        producer = Producer(settings(restored.address) | {"enable.idempotence": True, "queue.buffering.max.messages": 0})
        for end in (end for end in second["offsets"] if end["stream"] in ("clicks", "impressions")):
            later = self.cluster.insist("stream", "read", end["stream"], "--partition", end["partition"], "--offset", end["offset"])
            for event in later.stdout.splitlines():
                producer.produce(end["stream"], event, json.loads(event)["impression_id"])
        self.assertEqual(producer.flush(120), 0)
        self.assert_charged_once(restored, sent[0])

        # This backup has gaps in it. Sending too much again charges nothing twice.
        self.back_up(restored, "later-backups")
        again = self.run_restored(self.path("later-backups"), "again", nodes=1)
        self.assert_charged_once(again, send_clicks(again, range(sent[0] - 1000, sent[0] + 1000)))

    def test_each_restore_of_a_backup_has_higher_offsets_and_lag_leaves_the_gap_out(self) -> None:
        self.start()
        self.assert_charged_once(self.cluster, send_clicks(self.cluster, range(50)))
        self.cluster.insist("job", "stop", "billing")
        send_clicks(self.cluster, range(50, 80))
        self.back_up(self.cluster)
        highest = 80
        for name in "first", "second":
            cluster = self.run_restored(self.path("backups"), name)
            send_clicks(cluster, range(80, 100))
            read = [json.loads(line) for line in cluster.insist("stream", "read", "clicks", "--json").stdout.splitlines()]
            new = sorted(row["offset"] for row in read)[80:]
            self.assertTrue(len(new) == 20 and highest < new[0] and new[-1] < 2**53, new)
            highest = new[-1]
        with cluster.dead("worker-1", "worker-2"), subprocess.Popen([PROGRAM, "job", "start", "billing", "--cluster", cluster.address]) as start:
            lag = wait_for("the job to lag", lambda: sum(task["lag"] for task in cluster.status()["tasks"]))
            start.kill()
        self.assertEqual(lag, 2 * 50)
        self.assert_charged_once(cluster, 100)

    def test_users_and_committed_offsets_come_back_and_the_cluster_stays_secured(self) -> None:
        self.start()
        with contextlib.closing(Consumer(settings(self.cluster.address) | {"group.id": "invoices"})) as consumer:
            consumer.commit(offsets=[TopicPartition("charges", 1, 7)], asynchronous=False)
        self.cluster.stop()
        self.cluster.options.append("--secure")
        self.cluster.start()
        self.enterContext(patch.dict(os.environ, TAGLINE_TLS=str(self.cluster.folder / "tls/localhost")))
        self.cluster.add_user("keeper", "--admin", "*")
        self.cluster.add_user("reader", "--read", "*")
        for user in ("reader", "keeper"):
            with patch.dict(os.environ, TAGLINE_USER=user, TAGLINE_PASSWORD=PASSWORD):
                self.assertIn("member's certificate", self.cluster.command("backup", "--to", self.path("backups")).stderr)
        self.back_up(self.cluster)

        restored = self.run_restored(self.path("backups"), "restored")
        login = {"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "keeper", "sasl.password": PASSWORD,
                 "ssl.ca.location": f"{restored.folder}/tls/localhost/ca.pem", "group.id": "invoices"}
        with contextlib.closing(Consumer(settings(restored.address) | login)) as consumer:
            self.assertEqual(consumer.committed([TopicPartition("charges", 1)], 60)[0].offset, 7)

    def test_each_machine_restores_its_own_node_from_a_cold_copy_and_no_old_disk_joins_them(self) -> None:
        self.start()
        self.assert_charged_once(self.cluster, send_clicks(self.cluster, range(100)))
        old, port = self.cluster.folder, self.cluster.port
        self.assertIn("in use", tagline("restore", "--from", old, "--dir", self.path("new")).stderr)
        self.cluster.stop(signal.SIGKILL)
        before = contents(old)
        self.assertIn("most replicas of shard 0 are missing", tagline("restore", "--from", old / "node-1", "--dir", self.path("new")).stderr)
        majority = ["restore", "--from", old / "node-1", old / "node-2", "--dir", self.path("majority")]
        self.assertIn("add `--lost 3`", tagline(*majority).stderr)
        self.assertIn("restored it", tagline(*majority, "--lost", 3).stdout)

        def run(*words: object) -> subprocess.Popen[bytes]:
            process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, words)], stderr=subprocess.DEVNULL))
            self.addCleanup(process.kill)
            return process

        addresses = {node: f"127.0.0.1:{port + node - 1}" for node in (1, 2, 3, 4)}
        shared = ["--create", ",".join(f"{node}={it}" for node, it in addresses.items())]
        # A directory is read by one process at a time, so each machine has its own copy.
        copies = {node: shutil.copytree(old, self.path(f"copy-{node}")) if node > 1 else old for node in addresses}
        restores = [run("restore", "--from", copy, "--dir", self.path(f"disk-{node}"), "--node", node, *shared) for node, copy in copies.items()]
        self.assertEqual([it.wait(120) for it in restores], [0] * 4)
        nodes = {}
        for node, address in addresses.items():
            nodes[node] = run("node", "--id", node, "--dir", self.path(f"disk-{node}"), "--listen", address, "--join", self.cluster.address)
        self.assertEqual(contents(old), before)
        cluster = Cluster(PROGRAM, self.cluster.address)
        self.assertIn(cluster.status()["cluster_id"], cluster.insist("init").stdout)
        run("worker", "--cluster", cluster.address, "--threads", 1)
        self.assert_charged_once(cluster, send_clicks(cluster, range(100, 200)))

        nodes[1].kill()
        nodes[1].wait()
        self.assertIn("refusing", tagline("node", "--id", 1, "--dir", old / "node-1", "--listen", addresses[1], "--join", cluster.address).stderr)
        run("node", "--id", 1, "--dir", self.path("empty"), "--listen", addresses[1], "--join", cluster.address)
        cluster.insist("wait")
        self.assert_charged_once(cluster, send_clicks(cluster, range(200, 300)))

    def test_a_restore_that_is_killed_or_refused_leaves_nothing_that_runs_and_overwrites_nothing(self) -> None:
        self.start()
        count = send_clicks(self.cluster, range(5000))
        backup, target = Path(self.back_up(self.cluster)["backup"]), self.path("restored")
        self.assertIn("in the future", tagline("restore", "--from", backup, "--dir", target, "--add-to-clock", "1h").stderr)
        seconds, refusals = 0.002, 0
        while not (target / "cluster.json").exists() or (target / "restore.incomplete").exists():
            if target.exists() and any(target.iterdir()):
                self.assertIn("has not finished", tagline("up", "--dir", target, "--port", free_ports()).stderr)
                refusals += 1
            shutil.rmtree(target, ignore_errors=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([PROGRAM, "restore", "--from", backup, "--dir", target, "--workers", "2"], timeout=seconds, check=True)
            seconds *= 1.1
        self.assertGreater(refusals, 0)
        before = contents(target)
        self.assertIn("overwrites nothing", tagline("restore", "--from", backup, "--dir", target).stderr)
        self.assertEqual(contents(target), before)
        restored = LocalCluster(PROGRAM, target)
        self.addCleanup(restored.stop, signal.SIGKILL)
        self.assert_charged_once(restored, count)

        for path, data in contents(backup).items():
            path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
            self.assertIn("damaged", tagline("backup", "verify", "--from", backup).stderr)
            self.assertIn("damaged", tagline("restore", "--from", backup, "--dir", self.path("refused")).stderr)
            self.assertFalse(self.path("refused").exists())
            path.write_bytes(data)
