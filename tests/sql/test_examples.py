"""The SQL in examples/, beside billing. A worker is killed halfway."""

import json
import os
import signal
import unittest
from pathlib import Path
from typing import Any

from local_cluster import Cluster, wait_for

EXAMPLES = Path(__file__).parents[2] / "examples"
HOUR_MS = 3_600_000
# The start of 2024-10-04 in New York.
MIDNIGHT_MS = 1_728_014_400_000


class Examples(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster("--workers", "2")
        self.addCleanup(self.cluster.close)

    def rows(self, stream: str) -> list[Any]:
        return [json.loads(line) for line in self.cluster.run("stream", "read", stream).splitlines()]

    def click(self, user: str, hours: float) -> None:
        """Acme is charged 40 for a click so long after midnight."""
        event = {"impression_id": f"{user} {hours}", "ts": MIDNIGHT_MS + int(hours * HOUR_MS)}
        self.cluster.run("stream", "write", "impressions", json.dumps(event | {"advertiser": "acme", "cpc": 40, "user": user}))
        self.cluster.run("stream", "write", "clicks", json.dumps(event | {"click_id": event["impression_id"]}))

    def test_users_are_capped_and_spend_is_paced_by_the_local_day(self) -> None:
        self.cluster.run("job", "start", "billing", "--partitions", "1")
        for example in "frequency_cap.sql", "daily_pacing.sql":
            self.assertNotIn("no bound", self.cluster.attempt("sql", "-f", str(EXAMPLES / example)).stderr)
        self.click("ada", -0.5)
        self.click("ada", 0.25)
        self.click("bob", 0.5)
        worker = next(it for it in self.cluster.json("status")["nodes"] if it["role"] == "worker" and it["up"])
        os.kill(worker["pid"], signal.SIGKILL)
        self.click("ada", 1.5)
        wait_for("four charges", lambda: len(self.rows("charges")) == 4)
        self.click("bob", 3.5)

        wait_for("five charges", lambda: len(self.rows("charges")) == 5)
        self.click("cat", 2.5)

        def days() -> list[tuple[object, ...]]:
            return list({it["local_day"]: tuple(it.values()) for it in self.rows("pacing")}.values())

        wait_for("the late charge's pacing", lambda: sum(it["spent"] == 200 for it in self.rows("pacing")))
        self.assertCountEqual(days(), [("acme", "2024-10-03", "2024-10-04 00:00:00.000", 40, 40),
                                       ("acme", "2024-10-04", "2024-10-04 04:00:00.000", 200, 1200)])
        self.assertEqual([it["user"] for it in wait_for("a cap", lambda: self.rows("capped"))], ["ada"])
        self.assertEqual(self.rows("pacing-rejects") + self.rows("capped-rejects"), [])
