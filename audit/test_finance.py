"""What billing promises to a user who repairs a loss, refunds a charge or asks why: rules 2, 4, 6 and 9, causes, carried fields and explanations."""

import json
import os
import random
import time
from collections import Counter, defaultdict

from .stories import FAULTS, PARTITIONS, Fields, Row, Stories, until

ATTRIBUTION_S, GRACE_S, CPC = 5, 5, 700
HOLD_S = ATTRIBUTION_S + GRACE_S
OUTPUTS = ("charges", "unbilled", "cutoffs", "rejects")
PARAMS = (f"attribution={ATTRIBUTION_S}s", f"grace={GRACE_S}s", "skew=1s", "lateness=1s", "adjustments=adjustments", "carry=campaign,imp.site,absent",
          "reject-values=true", "field.impressions.cpc=imp.price")


def now_ms() -> int:
    return int(time.time() * 1000)


def anywhere() -> int:
    return random.randrange(PARTITIONS)


def subject(row: Row) -> str:
    """The name of the record that caused the row."""
    stream, _, _, value = row
    return f"{stream} of {value['advertiser']}" if stream == "cutoffs" else str(value.get("key") or value.get("adjustment_id") or value["click_id"])


class Finance(Stories):
    def impress(self, name: str, ts: int) -> None:
        self.send("impressions", name, {"impression_id": name, "advertiser": name, "campaign": name, "imp": {"price": CPC, "site": [ts]}, "ts": ts}, anywhere())

    def click(self, name: str, ts: int) -> str:
        click = f"{name}/{random.getrandbits(48)}"
        self.wanted.append(click)
        self.send("taps", name, {"click_id": click, "impression_id": name, "ts": ts}, anywhere())
        return click

    def outcome(self, cause: str) -> Fields:
        return dict(until(f"the row of {cause}", lambda: self.outcomes.get(cause))[0])

    def pair(self, name: str, ts: int) -> Fields:
        """Sends both events, and does so again if they were missed because faults had kept them further apart than the hold."""
        while True:
            began = time.time()
            self.impress(name, ts)
            click = self.click(name, ts)
            is_in_time = time.time() - began < HOLD_S
            if (row := self.outcome(click)).get("reason") != "no_impression" or is_in_time:
                return row

    def explain(self, name: str) -> Fields:
        return dict(self.ask(f"/api/jobs/billing/impressions/{name}"))

    def charge(self, promise: str, name: str, ts: int) -> None:
        row = self.pair(name, ts)
        self.check(promise, row.get("amount") == CPC, row)
        self.check("fields are carried", row.get("fields") == {"campaign": name, "imp.site": [ts], "absent": None}, row)
        said = self.explain(name)
        self.check("an explanation has a charge that was read", said["charged"] and said["click_id"] == row["click_id"], (row, said))

    def await_drop(self, name: str) -> bool:
        """No rule says when an impression must be dropped, so this may give up."""
        for _ in range(30):
            time.sleep(2)
            if not self.explain(name)["held"]:
                return True
        return False

    def resent(self, name: str) -> None:
        self.charge("a pair is charged", name, ts := now_ms())
        is_dropped = self.await_drop(name)
        row = self.pair(name, ts)
        self.check(f"a {'dropped' if is_dropped else 'held'} pair that is sent again is a duplicate", row.get("reason") == "duplicate", row)

    def repeated(self, name: str) -> None:
        self.charge("a pair is charged", name, ts := now_ms())
        row = self.pair(name, ts)
        self.check("a held pair that is sent again is a duplicate", row.get("reason") == "duplicate", row)

    def unseen(self, name: str) -> None:
        click = self.click(name, ts := now_ms())
        is_punctual = now_ms() - ts < 1000 * (GRACE_S - 1)
        row = self.outcome(click)
        self.check("a click is held for the grace", now_ms() - ts > 1000 * GRACE_S, row)
        self.check("a lone click is not_seen", row.get("cause") in (["not_seen"] if is_punctual else ["not_seen", "expired"]), row)
        said = self.explain(name)
        self.check("a settled click waits no more", not (said["held"] or said["charged"] or said["waiting_count"]), said)
        self.charge("a missed pair that is sent again is charged", name, ts)

    def expired(self, name: str) -> None:
        self.impress(name, ts := now_ms())
        time.sleep(HOLD_S)
        is_dropped = self.await_drop(name)
        row = self.outcome(self.click(name, ts))
        if "amount" not in row:  # The job may have been behind, and not have read the impression when it was asked.
            self.check("a dropped impression's click is expired", row.get("cause") == "expired", (is_dropped, row))
            self.charge("a missed pair that is sent again is charged", name, ts)

    def outside(self, name: str) -> None:
        self.impress(name, (ts := now_ms()) - 1000 * ATTRIBUTION_S - 1)
        click = self.click(name, ts)
        is_in_time = now_ms() - ts < 1000 * HOLD_S
        row = self.outcome(click)
        self.check("a click that does not fit says so", row.get("cause") in ["outside_attribution"] + ["expired", "not_seen"] * (not is_in_time), row)

    def adjust(self, name: str, id_: str, amount: int, key: str) -> Fields:
        """Its row has the name `id_` if it is applied, and `key` if it is rejected."""
        self.send("adjustments", key, value := {"adjustment_id": id_, "advertiser": name, "amount": amount, "ts": now_ms()}, anywhere())
        return value

    def verdict(self, id_: str, key: str) -> Fields:
        cause = until(f"a verdict on {id_}", lambda: next((it for it in (id_, key) if it in self.outcomes), None))
        self.wanted.append(cause)
        return self.outcome(cause)

    def refunded(self, name: str) -> None:
        """The refund is sent as soon as its click has been acknowledged, and only that click covers it."""
        self.impress(name, ts := now_ms())
        click = self.click(name, ts)
        self.adjust(name, f"{name}/refund", -CPC, f"{name}/first")
        row = self.verdict(f"{name}/refund", f"{name}/first")
        if "amount" not in self.outcome(click):
            self.check("a pair is charged", now_ms() - ts > 1000 * HOLD_S and "error" in row, row)
            return
        self.check("a refund finds its charge", (row.get("seq"), row.get("total")) == (2, 0), row)
        self.adjust(name, f"{name}/refund", -CPC, f"{name}/repeat")
        changed = self.adjust(name, f"{name}/refund", 5, f"{name}/changed")
        self.wanted.append(f"{name}/changed")
        row = self.outcome(f"{name}/changed")
        self.check("a changed repeat is rejected, with its value", json.loads(row["value"]) == changed, row)
        self.adjust(name, f"{name}/overdraft", -1, f"{name}/third")
        row = self.verdict(f"{name}/overdraft", f"{name}/third")
        self.check("an overdraft is rejected", "error" in row, row)

    def set_budget(self, name: str, budget: int | None) -> None:
        self.send("budgets", name, {"advertiser": name, "ts": now_ms()} | ({"budget": budget} if budget else {"cancel": True}))

        def is_read() -> bool:
            time.sleep(0.5)
            account = self.ask(f"/api/jobs/billing/state/accounts/{name}")
            return (account and account["value"]["armed"]) == budget

        until(f"the budget of {name} to be {budget}", is_read)

    def withdrawn(self, name: str) -> None:
        self.set_budget(name, CPC)
        self.set_budget(name, None)
        self.charge("a pair is charged", name, now_ms())
        self.set_budget(name, 2 * CPC)
        self.adjust(name, f"{name}/fee", CPC, f"{name}/first")
        self.wanted += [f"{name}/fee", f"cutoffs of {name}"]
        row = self.outcome(f"cutoffs of {name}")
        self.check("a withdrawn budget does not fire, and an adjustment fires one", (row["budget"], row["seq"], row["total"]) == (2 * CPC, 2, 2 * CPC), row)

    def others(self) -> None:
        """About 2,000 events a second, and heartbeats."""
        for _ in range(100):
            id_ = str(random.getrandbits(64))
            self.post("bids", id_, {"bid_id": id_, "advertiser": "other", "price": 1, "ts": now_ms()})
            self.post("impressions", id_, {"impression_id": id_, "advertiser": "other", "imp": {"price": 1}, "ts": now_ms()})
        for partition in range(PARTITIONS):
            self.post("taps", "beat", {"heartbeat": True, "ts": now_ms()}, partition)
        time.sleep(0.1)

    def test_every_story_ends_as_the_contract_says(self) -> None:
        self.wanted: list[str] = []
        self.outcomes: dict[str, list[Fields]] = defaultdict(list)
        params = [f"--param={it}" for it in (*PARAMS, *os.environ.get("PARAMS", "").split())]  # With horizon=10s, this test must fail.
        self.cluster.insist("job", "start", "billing", "--partitions", PARTITIONS, "--tasks", 7, "--standbys", self.seed % 2, "--input", "clicks=taps", *params)
        self.follow(OUTPUTS, lambda row: self.outcomes.update({subject(row): [*self.outcomes.get(subject(row), []), row[3]]}))
        self.keep_doing(self.others)
        stories = [self.resent, self.unseen, self.expired, self.refunded] * 25 + [self.repeated, self.outside, self.withdrawn] * 8
        self.tell(stories, (*FAULTS, "kill_worker", "zombies", "cut_worker"))
        time.sleep(10)  # for rows that should not come
        rows = self.crash_and_read_again(OUTPUTS)
        got, wanted = Counter(map(subject, rows)), Counter(self.wanted)
        self.check("each record has exactly its rows", got == wanted, (got - wanted, wanted - got))
        for name, count in Counter(value["impression_id"] for stream, _, _, value in rows if stream == "charges" and "impression_id" in value).items():
            self.check("no impression is charged twice", count == 1, name)
        self.conclude(promises=18)
