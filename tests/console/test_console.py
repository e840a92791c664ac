"""The console as an operator meets it: in Chromium, on a cluster that runs billing as 400 tasks."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
import urllib.parse
import urllib.request
from pathlib import Path

from playwright.sync_api import expect, sync_playwright
from prometheus_client.openmetrics.parser import text_string_to_metric_families

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
from launcher import Up

TAGLINE = os.environ["TAGLINE"]
ATTACKS = [
    "<script>window.pwned=1</script>",
    "<img src=x onerror='window.pwned=1'>",
    "\"'></td></table><svg onload='window.pwned=1'>",
    "<iframe srcdoc='<script>parent.pwned=1</script>'></iframe>",
    "<a href='javascript:window.pwned=1'>explain</a>",
]
expect.set_options(timeout=60_000)


class Console(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = cls.enterClassContext(tempfile.TemporaryDirectory())
        up = Up(TAGLINE, Path(folder, "cluster"), "--shards 2 --workers 4 --no-restart".split())
        up.start()
        cls.addClassCleanup(up.kill)
        cls.address, cls.url = re.search(r"^ready (\S+) .* console at (\S+)", up.output, re.MULTILINE).groups()
        cls.tagline("job", "start", "billing", "--tasks", "400")
        chromium = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        playwright = cls.enterClassContext(sync_playwright())
        cls.browser = playwright.chromium.launch(executable_path=chromium)

    @classmethod
    def tagline(cls, *arguments):
        return subprocess.check_output([TAGLINE, *arguments, "--cluster", cls.address], text=True)

    def status(self):
        return json.loads(self.tagline("status", "--json"))

    def setUp(self):
        self.page, self.errors, self.requests = self.browser.new_page(), [], []
        self.page.on("pageerror", lambda error: self.errors.append(error))
        self.page.on("request", lambda request: self.requests.append(request.url))

    def tearDown(self):
        self.page.close()
        self.assertEqual(self.errors, [])
        self.assertEqual([url for url in self.requests if not url.startswith(self.url)], [])

    def assert_unharmed(self):
        self.assertIsNone(self.page.evaluate("window.pwned"))
        expect(self.page.locator("main :is(script, img, iframe, svg[onload], [href^=javascript])")).to_have_count(0)

    def test_a_record_is_shown_as_text_and_never_run(self):
        self.tagline("stream", "create", "hostile", "--partitions", "1")
        self.tagline("stream", "write", "hostile", "-K", "|", *(f"{it}|{it}" for it in ATTACKS))
        self.page.goto(f"{self.url}#streams?stream=hostile")
        expect(self.page.locator("td.key")).to_have_text(ATTACKS)
        expect(self.page.locator("td.value")).to_have_text(ATTACKS)
        self.assert_unharmed()

    def test_an_address_is_shown_as_text_and_never_run(self):
        for attack in ATTACKS:
            self.page.goto(f"{self.url}#tasks?find={urllib.parse.quote(attack)}")
            expect(self.page.locator("input[name=find]")).to_have_value(attack)
            self.assert_unharmed()

    def test_the_browser_refuses_markup_even_if_the_page_were_careless(self):
        self.page.goto(self.url)
        careless = "it => { try { document.body.innerHTML = it } catch (error) { return error.name } }"
        self.assertEqual(self.page.evaluate(careless, ATTACKS[1]), "TypeError")

    def test_a_charge_is_found_from_the_graph_and_explained(self):
        self.tagline("stream", "write", "impressions", "-p", "3", '{"impression_id":"i","advertiser":"ada","cpc":7,"ts":1}')
        self.tagline("stream", "write", "clicks", "-p", "3", '{"click_id":"c","impression_id":"i","ts":2}')
        charge = json.loads(self.tagline("stream", "read", "charges", "--follow", "--limit", "1", "--json"))
        self.page.goto(self.url)
        self.page.locator(".graph .stream", has_text="charges").click()
        self.page.get_by_label("Partition").fill(str(charge["partition"]))
        self.page.get_by_role("button", name="Read").click()
        expect(self.page.locator("td.value")).to_contain_text('"total":7')
        self.page.get_by_role("link", name="explain").click()
        expect(self.page.locator("#page")).to_contain_text(re.compile(r"Task ledger-\d+ of billing.*shuffle 0 from join"))

    def test_rates_are_live_and_a_silent_partition_is_named(self):
        self.page.goto(self.url)
        expect(self.page.locator(".tile.warn")).to_contain_text(re.compile(r"held back by \w+ partition \d+"))
        bids = self.page.locator(".graph .stream", has_text="bids")
        expect(bids).to_contain_text("bids0/s")
        writer = subprocess.Popen(
            ["sh", "-c", 'while echo "$0"; do sleep 0.05; done | "$1" stream write bids -p 9 --cluster "$2"',
             '{"heartbeat":true,"ts":1}', TAGLINE, self.address], stdout=subprocess.DEVNULL, start_new_session=True)
        self.addCleanup(os.killpg, writer.pid, signal.SIGKILL)
        expect(bids).to_contain_text(re.compile(r"bids[1-9]"))
        expect(self.page.locator(".graph .stage", has_text="join")).to_contain_text(re.compile(r"processing[1-9]"))

    def test_a_takeover_is_shown_as_it_happens(self):
        self.page.goto(self.url)
        expect(self.page.locator(".squares .task:not(.starting)")).to_have_count(400)
        victim = next(it for it in self.status()["nodes"] if it["role"] == "worker")
        os.kill(victim["pid"], signal.SIGKILL)
        expect(self.page.locator(".worker.down")).to_contain_text(f"worker {victim['id']}")
        expect(self.page.locator(".events")).to_contain_text(re.compile(f"took over .* from worker {victim['id']}"))
        expect(self.page.locator(".worker:not(.down) .task:not(.starting)")).to_have_count(400)

    def test_tasks_can_be_searched_and_shards_have_leaders(self):
        self.page.goto(f"{self.url}#tasks")
        expect(self.page.locator("tbody tr")).to_have_count(400)
        self.page.get_by_role("searchbox").fill("ledger-47")
        self.page.keyboard.press("Enter")
        expect(self.page.locator("tbody tr")).to_have_count(1)
        self.page.get_by_role("link", name="Log", exact=True).click()
        expect(self.page.locator(".badge.leader")).to_have_count(3)

    def test_prometheus_can_read_every_process_and_the_documented_alerts_name_real_metrics(self):
        served = set()
        for process in filter(lambda it: it["up"], self.status()["nodes"]):
            page = urllib.request.urlopen(f"http://{process['address']}/metrics").read().decode()
            for family in text_string_to_metric_families(page):
                served |= {family.name} | {sample.name for sample in family.samples}
        alerts = (Path(__file__).parents[2] / "deploy/monitoring/alerts.yml").read_text().replace("_bucket", "")
        self.assertEqual(set(re.findall(r"tagline_\w+", alerts)) - served, set())
