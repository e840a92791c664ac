"""What `tagline status` says of a sink."""

from fixture import SinkFixture
from local_cluster import wait_for


class StatusTest(SinkFixture):
    def test_rejects_are_counted_and_warned_of(self) -> None:
        self.prepare("orders", "id int NOT NULL", "--partitions", "1")
        self.cluster.run(*self.command("--rejects", "orders-rejects"))
        self.send((None, {"id": 1}), (None, {"id": None}), (None, {"id": 3}))
        warnings = wait_for("a warning", lambda: [it for it in self.cluster.json("status")["warnings"] if "rejected 1 of 3 records of orders" in it], 20)
        self.assertIn("at partition 0 offset 1", warnings[0])
