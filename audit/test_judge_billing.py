"""The judge of billing passes right answers and catches forged ones, on small histories that need no cluster."""

import json
import time
import unittest
from itertools import accumulate
from typing import Any

from . import judge_billing
from .history import INPUTS, OUTPUTS, History, Row, Send
from .inputs import HOUR_MS, is_in_seconds, parse
from .partitioners import HASHES, own_partition
from .workload import Workload

START_S = 1_800_000_000
T = START_S * 1000
OWN = own_partition("murmur2", "i", 2)
OTHER = 1 - OWN


class Scene:
    """A history of the id "i", with an attribution of 20 s, a grace of 10 s and a skew of 1 s. Times are seconds from its start.

    Heartbeats from a fast clock have put every watermark far ahead, unless `is_hurried` is off.
    """

    def __init__(self, is_hurried: bool = True) -> None:
        self.history = History(dict.fromkeys(INPUTS + OUTPUTS, 2), 20_000, 0, 0, grace_ms=10_000, skew_ms=1000)
        for stream, partition in self.history.places("impressions", "clicks") if is_hurried else ():
            self._log(0, stream, partition, {"heartbeat": True, "ts": T + HOUR_MS // 2})

    def _log(self, at: float, stream: str, partition: int, fields: dict[str, Any]) -> "Scene":
        rows, value = self.history.final[stream, partition], json.dumps(fields).encode()
        rows.append(Row(len(rows), None, value, len(self.history.sends), START_S + 1000))
        self.history.sends.append(Send(0, stream, partition, None, value, START_S + at, "ok", rows[-1].offset, START_S + at))
        return self

    def _write(self, at: float, stream: str, key: bytes, fields: dict[str, Any]) -> "Scene":
        rows = self.history.live[stream, 0]
        rows.append(Row(len(rows), key, json.dumps({"impression_id": "i", "ts": T} | fields).encode(), None, START_S + at))
        return self

    def impression(self, at: float, partition: int = OWN, **fields: Any) -> "Scene":
        return self._log(at, "impressions", partition, {"impression_id": "i", "advertiser": "a", "cpc": 7, "ts": T} | fields)

    def click(self, at: float, name: str = "c", partition: int = OWN, ts: int = T) -> "Scene":
        return self._log(at, "clicks", partition, {"click_id": name, "impression_id": "i", "ts": ts})

    def charged(self, name: str = "c", amount: int = 7, ts: int = T) -> "Scene":
        seq = len(self.history.live["charges", 0]) + 1
        return self._write(99, "charges", b"a", {"click_id": name, "advertiser": "a", "amount": amount, "seq": seq, "total": seq * amount, "ts": ts})

    def unbilled(self, name: str = "c", reason: str = "no_impression", at: float = 99, **fields: Any) -> "Scene":
        return self._write(at, "unbilled", b"i", {"click_id": name, "reason": reason} | fields)

    def outage(self, start: float, end: float) -> "Scene":
        self.history.outages.append((START_S + start, START_S + end, "all were killed"))
        return self

    def cut_short(self) -> "Scene":
        self.history.held_from = START_S - 1
        return self


class Join(unittest.TestCase):
    def right(self, scene: Scene) -> None:
        self.wrong(scene, None)

    def wrong(self, scene: Scene, promise: str | None = "rule 2 outcomes") -> None:
        broken = {promise for promise, _ in judge_billing.judge(scene.history)} - {"rule 5 sums"}  # no scene has `spend` rows
        self.assertEqual(broken, {promise} - {None})

    def test_no_watermark_excuses_a_pair_that_came_within_grace_in_any_partitions(self) -> None:
        for partition in (OWN, OTHER):
            self.wrong(Scene().click(0).impression(10, partition).unbilled())
            self.right(Scene().click(0).impression(10.1, partition).unbilled())
            self.wrong(Scene().impression(0).click(30, partition=partition).unbilled(late=True))
            self.right(Scene().impression(0).click(30.1, partition=partition).unbilled(late=True))
            self.right(Scene().impression(0).click(60, partition=partition).charged())

    def test_age_alone_excuses_nothing(self) -> None:
        self.wrong(Scene(is_hurried=False).click(0).impression(60).unbilled())
        self.wrong(Scene(is_hurried=False).impression(0).click(60).unbilled(late=True))

    def test_an_outage_does_not_count_as_age(self) -> None:
        self.wrong(Scene().click(0).outage(1, 31).impression(35).unbilled())
        self.wrong(Scene().click(0).outage(1, 31).unbilled(at=35), "rule 2 too early")

    def test_a_click_may_precede_its_impression_by_the_skew(self) -> None:
        self.wrong(Scene().impression(0).click(0, ts=T - 1000).unbilled(ts=T - 1000))
        self.wrong(Scene().impression(0).click(0, ts=T - 1001).charged(ts=T - 1001))

    def test_an_unmatched_click_waits_for_its_age_and_for_the_watermark(self) -> None:
        self.right(Scene().click(0).unbilled(at=10.1))
        self.wrong(Scene().click(0).unbilled(at=9.9), "rule 2 too early")
        self.wrong(Scene(is_hurried=False).click(0).unbilled(), "rule 2 too early")

    def test_a_click_is_marked_late_just_if_it_was_logged_over_grace_after_its_time(self) -> None:
        self.wrong(Scene().click(11).unbilled(), "rule 6 late")
        self.wrong(Scene().click(9).unbilled(late=True), "rule 6 late")

    def test_only_a_partition_gives_clicks_an_order(self) -> None:
        for partition, judge in ((OWN, self.wrong), (OTHER, self.right)):
            judge(Scene().impression(0).click(1, "c").click(2, "d", partition).charged("d").unbilled("c", "duplicate"))
            judge(Scene().click(1, "c").click(2, "d", partition).unbilled("d").unbilled("c"))
            judge(Scene().impression(0).impression(1, partition, cpc=8).click(2).charged(amount=8))

    def test_input_that_is_sent_again_is_never_charged_again(self) -> None:
        for at, partition in ((1, OTHER), (60, OWN)):
            self.wrong(Scene().impression(0).click(0).impression(at, partition).click(at, partition=partition).charged().charged())
        self.right(Scene().impression(0).click(0).impression(60).click(60).charged().unbilled(late=True))
        self.right(Scene().impression(0).click(0).impression(60, ts=T + 1).click(60).charged().charged())

    def test_an_impression_is_too_old_only_once_a_later_one_may_have_been_let_go(self) -> None:
        neighbour = next(name for name in map(str, range(99)) if own_partition("murmur2", name, 2) == OWN)
        for at, ts, judge in ((31, T, self.right), (29, T, self.wrong), (31, T - 1, self.wrong)):
            judge(Scene().impression(0, impression_id=neighbour, ts=ts).impression(at).click(at).unbilled(late=True))

    def test_only_unmatched_clicks_and_rows_behind_them_may_be_missing_from_a_run_shorter_than_grace(self) -> None:
        self.wrong(Scene().click(0))
        self.right(Scene().click(0).cut_short())
        self.wrong(Scene().impression(0).click(0).cut_short())
        self.wrong(Scene().impression(0).click(0).click(0, "d").charged().cut_short())
        self.right(Scene().impression(0).click(0, "b", ts=0).click(0).click(0, "d").charged().cut_short())


class Ledger(unittest.TestCase):
    @staticmethod
    def broken(sent: list[dict[str, Any]], amounts: list[int], rejected: tuple[int, ...] = (), fired: tuple[tuple[int, int], ...] = ()) -> set[str]:
        """Budgets and adjustments are sent at once. The first of these amounts are then applied, and cutoffs fire at a seq with a budget."""
        scene, totals = Scene(), [0, *accumulate(amounts)]
        scene.history.widths["adjustments"] = 1
        for fields in sent:
            scene._log(0, "adjustments" if "amount" in fields else "budgets", 0, {"advertiser": "a", "ts": T} | fields)
        outputs: list[tuple[str, dict[str, Any]]] = [
            *(("charges", {"adjustment_id": next(it["adjustment_id"] for it in sent if it.get("amount") == amount), "amount": amount,
                           "seq": seq, "total": totals[seq], "ts": T}) for seq, amount in enumerate(amounts, 1)),
            *(("cutoffs", {"budget": budget, "seq": seq, "total": totals[seq]}) for seq, budget in fired),
            *(("rejects", {"stream": "adjustments", "partition": 0, "offset": offset, "error": "bad"}) for offset in rejected)]
        for stream, fields in outputs:
            rows = scene.history.live[stream, 0]
            rows.append(Row(len(rows), b"a", json.dumps({"advertiser": "a"} | fields).encode(), None, START_S + 9))
        return {promise for promise, _ in judge_billing.judge(scene.history)}

    def test_an_adjustment_counts_once_and_is_rejected_only_for_another_amount_or_too_low_a_total(self) -> None:
        sent = [{"adjustment_id": id_, "amount": amount} for id_, amount in (("x", 9), ("x", 9), ("x", 8), ("y", -10), ("z", -9))]
        self.assertEqual(self.broken(sent, [9, -9], (2, 3)), set())
        for amounts, rejected in (([9, 9, -9], (2, 3)), ([9, -9], (1, 2, 3)), ([9, -9], (3,)), ([9, -9], (2,)), ([9], (2, 3, 4)), ([9, -10], (2, 4))):
            self.assertEqual(self.broken(sent, amounts, rejected), {"rule 9 adjustments"}, (amounts, rejected))
        self.assertEqual(self.broken(sent, [9, -9], (2, 3, 3)), {"rule 7 rejects"})

    def test_a_budget_fires_at_a_total_that_reaches_it_unless_it_came_after_a_refund_or_was_cancelled(self) -> None:
        sent: list[dict[str, Any]] = [{"adjustment_id": str(it), "amount": it} for it in (9, -8, 1)]
        for budgets, fired, is_right in (([5], (), True), ([5], ((1, 5),), True), ([5], ((2, 5),), False), ([2], (), False), ([2], ((3, 2),), True),
                                         ([2, None], (), True), ([0, None], (), False), ([None], ((1, 5),), False)):
            terms = [{"cancel": True} if it is None else {"budget": it} for it in budgets]
            self.assertEqual(self.broken([*sent, *terms], [9, -8, 1], (), fired), set() if is_right else {"rule 4 cutoffs"}, (budgets, fired))


class Spellings(unittest.TestCase):
    def test_every_framing_and_spelling_of_an_event_is_read_alike(self) -> None:
        for number in ("250000", "250000.0", "2.5E5", '"250000"'):
            value = f'{{"advertiser":17,"budget":{number},"ts":{number}}}'.encode()
            for framed in (value, b"\xef\xbb\xbf" + value, b"\0\0\0\0{" + value, b'{"schema":null,"payload":%s}' % value):
                self.assertEqual(parse("budgets", framed), {"advertiser": "17", "budget": 250_000, "ts": 250_000})

    def test_the_workload_sends_garbage_where_it_means_to_and_nowhere_else(self) -> None:
        workload, now_ms = Workload(1, Scene().history, 1, 60), time.time() * 1000
        for make in [workload._bad, workload._impression, workload._bid, workload._budget] * 3000:
            for stream, _, _, value in make():
                fields = parse(stream, value)
                is_bad = not fields or fields["ts"] > now_ms + HOUR_MS or is_in_seconds(fields["ts"], now_ms)
                self.assertEqual(is_bad, make == workload._bad, value)

    def test_the_partitioners_give_their_libraries_check_values(self) -> None:
        self.assertEqual([hashed(b"foobar") for hashed in HASHES.values()], [-790332482 & 0x7FFFFFFF, 0x9EF61F95, 2**32 - 0xBF9CF968])
