"""Finding things, in Chromium and with `stream read`: an impression's story, records by key and time, and who feeds whom."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from playwright.sync_api import Browser, expect, sync_playwright
from test_console import ATTACKS, TAGLINE

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
from launcher import Up

ODD_IDS = ["..", "a/b?c#d%41&key=e", " spaced ", '"quoted"', "ünï 😀", *ATTACKS]


def typed(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms // 1000, UTC).strftime("%Y-%m-%d %H:%M:%S") + f".{time_ms % 1000:03} UTC"


class Search(unittest.TestCase):
    address: str
    url: str
    browser: Browser

    @classmethod
    def setUpClass(cls) -> None:
        folder = cls.enterClassContext(tempfile.TemporaryDirectory())
        up = Up(TAGLINE, Path(folder, "cluster"), ["--shards", "2", "--workers", "1"])
        up.start()
        cls.addClassCleanup(up.kill)
        ready = re.search(r"^ready (\S+) .* console at (\S+)", up.output, re.MULTILINE)
        assert ready
        cls.address, cls.url = ready.groups()
        cls.tagline("job", "start", "billing", "--tasks", "6")
        playwright = cls.enterClassContext(sync_playwright())
        cls.browser = playwright.chromium.launch(executable_path=shutil.which(os.environ.get("CHROMIUM", "chromium")))

    @classmethod
    def tagline(cls, *arguments: str) -> str:
        return subprocess.check_output([TAGLINE, *arguments, "--cluster", cls.address], text=True)

    def read(self, stream: str, *options: str) -> list[Any]:
        return [json.loads(line) for line in self.tagline("stream", "read", stream, "--json", *options).splitlines()]

    def setUp(self) -> None:
        self.page, errors = self.browser.new_page(), list[Any]()
        self.page.on("pageerror", lambda error: errors.append(error))
        self.addCleanup(self.assertEqual, errors, [])
        self.addCleanup(self.page.close)

    def assert_unharmed(self) -> None:
        self.assertIsNone(self.page.evaluate("window.pwned"))
        expect(self.page.locator("main :is(script, img, iframe, svg[onload], [href^=javascript])")).to_have_count(0)

    def find(self, stream: str, key: str = "", since: str = "", until: str = "") -> None:
        self.page.goto("about:blank")
        self.page.goto(f"{self.url}#streams?stream={stream}")
        for name, text in [("key", key), ("from", since), ("until", until)]:
            self.page.locator(f"input[name={name}]").fill(text)
        self.page.get_by_role("button", name="Find").click()
        expect(self.page.locator(".pager")).to_have_count(0)

    def test_the_search_box_says_whether_and_by_which_click_an_impression_was_charged(self) -> None:
        now = int(time.time() * 1000)
        impressions = ({"impression_id": it, "advertiser": it, "cpc": 7, "ts": now} for it in ODD_IDS)
        clicks = ({"click_id": f"click {n}", "impression_id": it, "ts": now} for n, it in enumerate(ODD_IDS))
        for stream, events in [("impressions", impressions), ("clicks", clicks)]:
            self.tagline("stream", "write", stream, "-K", "|", *(f"{it['impression_id']}|{json.dumps(it)}" for it in events))
        self.read("charges", "--follow", "--limit", str(len(ODD_IDS)))
        self.page.goto(self.url)
        for number, name in enumerate([*ODD_IDS, "nobody's"]):
            needs_quotes = name != name.strip() or name.startswith('"')
            self.page.get_by_label("Impression id").fill(json.dumps(name) if needs_quotes else f" {name} ")
            self.page.keyboard.press("Enter")
            expect(self.page.locator("code.id")).to_have_text(re.compile(f"^{re.escape(name)}$"))
            summary = expect(self.page.locator(".summary"))
            summary.to_contain_text(f"click {number}") if name in ODD_IDS else summary.not_to_contain_text("click 0")
            self.assert_unharmed()
        self.page.get_by_label("Impression id").fill('" spaced "')
        self.page.get_by_role("button", name="Explain").click()
        expect(self.page.locator(".summary")).to_contain_text("click 2")
        self.page.locator(".links").get_by_role("link", name="clicks").click()
        expect(self.page.locator("td.value")).to_have_text([re.compile('"click 2"')])

    def test_a_key_is_found_in_any_partition_and_page_after_page(self) -> None:
        self.tagline("stream", "create", "visits", "--partitions", "12")
        self.tagline("stream", "write", "visits", "-K", "|", *(f"k{n % 3}|{n}" for n in range(180)), '{"a":1,"b":2}|object', f"{ATTACKS[1]}|odd")
        for partition in (0, 11):
            self.tagline("stream", "write", "visits", "-K", "|", "-p", str(partition), f"k1|stray {partition}")
        wanted = sorted([*map(str, range(1, 180, 3)), "stray 0", "stray 11"])
        self.assertEqual(sorted(it["value"] for it in self.read("visits", "--key", "k1")), wanted)
        self.assertEqual([it["value"] for it in self.read("visits", "--key", "k2", "--limit", "2")], ["2", "5"])
        self.assertEqual([it["value"] for it in self.read("visits", "--key", '{"b": 2, "a": 1}')], ["object"])
        self.assertEqual(self.read("visits", "--key", "k"), [])

        self.find("visits", " k1 ")
        found = self.page.locator("td.value").all_text_contents()
        while (more := self.page.get_by_role("link", name="Search on")).count():
            self.page.goto(f"{self.url}?{len(found)}{more.get_attribute('href')}")
            expect(self.page.locator(".browser h2")).to_contain_text("searched")
            found += self.page.locator("td.value").all_text_contents()
        self.assertEqual(sorted(found), wanted)
        self.find("visits", ATTACKS[1])
        expect(self.page.locator("td.value")).to_have_text(["odd"])
        self.assert_unharmed()

    def test_records_are_found_from_one_time_until_another(self) -> None:
        self.tagline("stream", "create", "hours", "--partitions", "3")
        for hour in ("early", "wanted", "late"):
            self.tagline("stream", "write", "hours", "-K", "|", *(f"k{n}|{hour}" for n in range(6)))
        records = self.read("hours")
        since, until = (typed(min(it["timestamp"] for it in records if it["value"] == hour)) for hour in ("wanted", "late"))
        self.assertEqual([it["value"] for it in self.read("hours", "--from", since, "--until", until)], ["wanted"] * 6)
        self.assertEqual([it["value"] for it in self.read("hours", "--from", since, "--key", "k4")], ["wanted", "late"])
        self.assertEqual(self.read("hours", "--from", "in 1h"), [])

        self.find("hours", since=since, until=until)
        expect(self.page.locator("td.value")).to_have_text(["wanted"] * 6)
        for since, until, complaint in [("2027-02-30", "", "is no time"), (ATTACKS[1], "", "is no time"), ("2027-01-02", "2027-01-01", "must be after")]:
            self.find("hours", since=since, until=until)
            expect(self.page.locator(".empty")).to_contain_text(complaint)
            self.assert_unharmed()

    def test_the_pipeline_shows_each_job_to_the_right_of_what_feeds_it(self) -> None:
        tables = "CREATE TABLE charges (advertiser STRING, amount BIGINT); CREATE TABLE owed (advertiser STRING PRIMARY KEY, total BIGINT);"
        self.tagline("sql", "-e", f"{tables} SET 'pipeline.name' = 'sums'; INSERT INTO owed SELECT advertiser, SUM(amount) FROM charges GROUP BY advertiser")
        self.page.goto(self.url)
        self.page.get_by_role("link", name="Pipeline").click()
        boxes = [self.page.locator(f".pipeline a:has(> title:text-is('{it}'))") for it in ("clicks", "billing", "charges", "sums", "owed")]
        lefts = [(it.bounding_box() or {"x": 0})["x"] for it in boxes]
        self.assertEqual(lefts, sorted(set(lefts)))
        boxes[3].click()
        expect(self.page.locator(".graph .stream", has_text="owed").first).to_be_visible()
