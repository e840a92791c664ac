"""Streams and consumer groups as an operator sees them: in the console, and through a real Prometheus with our rules and dashboard."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, Producer, TopicPartition
from playwright.sync_api import expect, sync_playwright

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
from launcher import Up

ROOT = Path(__file__).resolve().parents[2]
TAGLINE = os.environ["TAGLINE"]
GROUP = 'readers <b>"of"</b> orders'


class Consumption(unittest.TestCase):
    def setUp(self) -> None:
        """Two partitions have ten records each, and a group has read three of one and four of the other."""
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        up = Up(TAGLINE, self.folder / "cluster", ["--shards", "2", "--workers", "1"])
        up.start()
        self.addCleanup(up.kill)
        self.port = up.port
        self.address = f"127.0.0.1:{self.port}"
        self.tagline("stream", "create", "orders", "--partitions", "2")
        producer = Producer({"bootstrap.servers": self.address, "enable.idempotence": True})
        for number in range(20):
            producer.produce("orders", "order", partition=number % 2)
        self.assertEqual(producer.flush(60), 0)
        self.consumer = Consumer({"bootstrap.servers": self.address, "group.id": GROUP, "enable.auto.commit": False})
        self.addCleanup(self.consumer.close)
        self.consumer.commit(offsets=[TopicPartition("orders", 0, 3), TopicPartition("orders", 1, 4)], asynchronous=False)

    def start(self, *command: str) -> Any:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=self.folder)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        return process

    def tagline(self, *arguments: str) -> None:
        subprocess.check_output([TAGLINE, *arguments, "--cluster", self.address])

    def await_answer(self, path: str, is_good: Callable[[Any], Any]) -> None:
        deadline, answer = time.monotonic() + 60, None
        while answer is None or not is_good(answer):
            self.assertLess(time.monotonic(), deadline, f"{urllib.parse.unquote(path)} gives {answer}")
            time.sleep(0.1)
            try:
                answer = json.load(urllib.request.urlopen(f"http://127.0.0.1:{self.port + 4}/api/v1/{path}"))["data"]
            except urllib.error.URLError:
                answer = None

    def await_series(self, query: str) -> None:
        self.await_answer(f"query?query={urllib.parse.quote(query)}", lambda answer: answer["result"])

    def test_the_console_follows_a_groups_members_and_lag(self) -> None:
        with sync_playwright() as playwright:
            page = playwright.chromium.launch(executable_path=shutil.which(os.environ.get("CHROMIUM", "chromium"))).new_page()
            page.goto(f"http://{self.address}/")
            page.get_by_role("link", name="Groups").click()
            expect(page.locator("tbody td")).to_have_text([GROUP, "empty", "orders", "13"], timeout=60_000)
            self.consumer.subscribe(["orders"])
            self.assertEqual(len(self.consumer.consume(13, timeout=60)), 13)
            self.consumer.commit(asynchronous=False)
            expect(page.locator("tbody td")).to_have_text([GROUP, "1 member", "orders", "0"], timeout=60_000)

    def test_prometheus_evaluates_every_alert_and_has_data_for_every_panel(self) -> None:
        self.tagline("job", "start", "billing", "--partitions", "2")
        alerts, targets = ROOT / "deploy/monitoring/alerts.yml", [f"127.0.0.1:{self.port + n}" for n in range(4)]
        config = {"global": {"scrape_interval": "3s", "evaluation_interval": "1s"}, "rule_files": [str(alerts)],
                  "scrape_configs": [{"job_name": "tagline", "static_configs": [{"targets": targets}]}]}
        (self.folder / "prometheus.yml").write_text(json.dumps(config))
        self.start(os.environ["PROMETHEUS"], "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=warn",
                   f"--web.listen-address=127.0.0.1:{self.port + 4}")

        self.await_series(f'tagline_group_lag_records{{group={json.dumps(GROUP)}, stream="orders"}} == 13')
        self.await_series('tagline_stream_records_total{stream="orders"} == 20')
        self.await_series('tagline_kafka_request_seconds_sum{api="Produce"} > 0')
        for panel in json.loads((ROOT / "deploy/monitoring/dashboard.json").read_text())["panels"]:
            self.await_series(panel["targets"][0]["expr"].replace("$__rate_interval", "1m"))
        healthy = [(name, "ok") for name in re.findall(r"alert: (\w+)", alerts.read_text())]
        self.await_answer("rules", lambda answer: [(rule["name"], rule["health"]) for rule in answer["groups"][0]["rules"]] == healthy)
