"""Rules 1, 2 and 6 of docs/billing.md: was every valid click charged, and only once?

The records of one id may lie in several partitions, and may or may not have been let go once their time was up. So the judge
searches for one story that the rules allow and that gives exactly the rows which were read.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Generator, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, combinations
from typing import Any

from .history import History
from .inputs import NONE, Event, Inputs
from .partitioners import own_partition

Fields = dict[str, Any]
Outcomes = list[tuple[Event, Fields | None]]  # each click with its row, or with None while it is still held
Charge = tuple[Fields, float]  # a row, and the highest watermark that its click or its impression can have met


def judge(history: History, inputs: Inputs, out: dict[str, dict[str, list[Fields]]]) -> Generator[tuple[str, str], None, list[Charge]]:
    """Yields (promise, what is wrong), and returns the charges that are right."""
    impressions, clicks = (_by_id(history, inputs, stream) for stream in ("impressions", "clicks"))
    charges: dict[str, list[Fields]] = defaultdict(list)
    for rows in out["charges"].values():
        for row in rows:
            charges[row["impression_id"]].append(row)
    holding, right = Holding(history, inputs, impressions), []
    for id_ in {*clicks, *charges, *out["unbilled"]}:
        case = Case(holding, impressions[id_], clicks[id_], charges[id_], out["unbilled"].get(id_, []))
        fault: str | None = "rule 2 outcomes"
        for outcomes in case.stories():
            if not (fault := holding.fault_of_rows(outcomes)):
                break
        if not fault and not all(case.may_have_cause(row) for row in case.unbilled):
            fault = "rule 6 cause"
        if fault:
            yield fault, f"{case.impressions} and {case.clicks} gave {case.charges} and {case.unbilled}"
        if fault != "rule 2 outcomes":
            right += [(row, case.watermark_met(row)) for row in case.charges]
    return right


def _by_id(history: History, inputs: Inputs, stream: str) -> dict[str, list[Event]]:
    """The events of each impression id, by partition and then by offset."""
    events = defaultdict(list)
    for place in history.places(stream):
        for event in inputs.events[place]:
            events[event.fields["impression_id"]].append(event)
    return events


def _may_precede(one: Event, other: Event) -> bool:
    return one.partition != other.partition or one.offset < other.offset


def _is_of_click(row: Fields, click: Event) -> bool:
    return (row["click_id"], row["ts"]) == (click.fields["click_id"], click.ts)


def _is_on_terms(row: Fields, impression: Event) -> bool:
    return (row["advertiser"], row["amount"]) == (impression.fields["advertiser"], impression.fields["cpc"])


class Holding:
    """Rule 6: what the job may have let go, and when. That takes both age and a watermark."""

    def __init__(self, history: History, inputs: Inputs, impressions: dict[str, list[Event]]) -> None:
        self.history, self.inputs = history, inputs
        self.holding_s = (history.attribution_ms + history.grace_ms) / 1000
        births: dict[int, list[tuple[float, float]]] = defaultdict(list)
        for alike in impressions.values():
            births[self.own(alike[0])] += [(self._uptime(it.earliest), min(it.ts, it.latest * 1000 + history.clock_error_ms)) for it in alike]
        # For each own partition: when its impressions began to age, and the greatest ts of those before each.
        self.births = {own: [birth for birth, _ in sorted(its)] for own, its in births.items()}
        self.floors = {own: list(accumulate((ts for _, ts in sorted(its)), max, initial=NONE)) for own, its in births.items()}

    def own(self, event: Event) -> int:
        return own_partition(self.history.partitioner, event.fields["impression_id"], self.history.widths["clicks"])

    def matches(self, click: Event, impression: Event) -> bool:
        return -self.history.skew_ms <= click.ts - impression.ts <= self.history.attribution_ms

    def may_miss(self, click: Event, impression: Event) -> bool:
        """Whether either may have been let go before the other came."""
        is_old = self._age_s(click, impression.latest) > self.history.grace_ms / 1000
        if is_old and self._own_watermark(impression) > click.ts + self.history.skew_ms:
            return True
        return self._age_s(impression, click.latest) > self.holding_s and self._own_watermark(click) > impression.ts + self.history.attribution_ms

    def may_replace(self, first: Event, repeat: Event) -> bool:
        """Whether an impression whose id came before may be held in its turn."""
        return self._age_s(first, repeat.latest) > self.holding_s and self._may_expire(first)

    def repeats(self, one: Event, other: Event) -> bool:
        """Whether a charge of one impression counts for another with its id."""
        return abs(one.ts - other.ts) <= self.history.attribution_ms + self.history.skew_ms

    def may_be_too_old(self, impression: Event) -> bool:
        """Whether its own partition may have let go of one with a `ts` as high."""
        own = self.own(impression)
        old_enough = bisect_left(self.births[own], self._uptime(impression.latest) - self.holding_s)
        return self.floors[own][old_enough] >= impression.ts and self._may_expire(impression)

    def fault_of_rows(self, outcomes: Outcomes) -> str | None:
        """The promise that a `no_impression` row breaks by its time, or by its mark of lateness."""
        history = self.history
        for click, row in outcomes:
            if row and row.get("reason") == "no_impression":
                passed = self.inputs.reached("impressions", self.own(click), click.ts + history.skew_ms + 1)
                if row["read"] < passed or self._age_s(click, row["read"]) <= history.grace_ms / 1000:
                    return "rule 2 too early"
                limit_ms = click.ts + history.grace_ms
                may_be_late = click.latest * 1000 + history.clock_error_ms > limit_ms
                may_be_prompt = click.earliest * 1000 - history.clock_error_ms <= limit_ms
                if not (may_be_late if row.get("late") is True else may_be_prompt):
                    return "rule 6 late"
        return None

    def _may_expire(self, impression: Event) -> bool:
        return self.inputs.reached("clicks", self.own(impression), impression.ts + self.history.attribution_ms + 1) < float("inf")

    def _own_watermark(self, event: Event) -> float:
        """Nobody outside knows how far an id's own partition had come when a forwarded event did."""
        return event.watermark if event.partition == self.own(event) else float("inf")

    def _age_s(self, event: Event, at: float) -> float:
        """The greatest age that it can have had at that time."""
        return self._uptime(at) - self._uptime(event.earliest)

    def _uptime(self, at: float) -> float:
        """A clock that stands still while no shard can save anything."""
        return at - sum(min(at, end) - start for start, end, _ in self.history.outages if start < at)


@dataclass
class Case:
    """All that went in and came out for one impression id."""

    holding: Holding
    impressions: list[Event]
    clicks: list[Event]
    charges: list[Fields]
    unbilled: list[Fields]

    def stories(self) -> Iterator[Outcomes]:
        """Each way to give the rows to the clicks that the rules allow."""
        for outcomes in self._pairings([], self.charges, list(range(len(self.unbilled))), 0):
            if any(self._allows(held, outcomes) for held in self._held_sets()):
                yield outcomes

    def may_have_cause(self, row: Fields) -> bool:
        """Billing's version 2 gives no cause."""
        clicks = [it for it in self.clicks if _is_of_click(row, it)]
        if "cause" not in row:
            return True
        if row["reason"] != "no_impression":
            return False
        if row["cause"] == "outside_attribution":
            return any(not self.holding.matches(click, it) for click in clicks for it in self.impressions)
        return row["cause"] in ("expired", "not_seen")

    def watermark_met(self, charge: Fields) -> float:
        causes = [it for it in self.clicks if _is_of_click(charge, it)] + [it for it in self.impressions if _is_on_terms(charge, it)]
        return max(it.watermark for it in causes)

    def _pairings(self, outcomes: Outcomes, charges: list[Fields], unbilled: list[int], least: int) -> Iterator[Outcomes]:
        """Pairs the remaining clicks with the remaining rows. In a partition, `unbilled` rows follow on from number `least`."""
        if len(outcomes) == len(self.clicks):
            yield from () if charges or unbilled else (outcomes,)
            return
        click = self.clicks[len(outcomes)]
        if outcomes and outcomes[-1][0].partition != click.partition:
            least = 0
        for row in charges:
            if _is_of_click(row, click):
                yield from self._pairings([*outcomes, (click, row)], [it for it in charges if it is not row], unbilled, least)
        for number in unbilled:
            if number >= least and _is_of_click(self.unbilled[number], click):
                yield from self._pairings([*outcomes, (click, self.unbilled[number])], charges, [it for it in unbilled if it != number], number)
        if len(self.clicks) - len(outcomes) > len(charges) + len(unbilled):
            yield from self._pairings([*outcomes, (click, None)], charges, unbilled, len(self.unbilled))

    def _held_sets(self) -> Iterator[Sequence[Event]]:
        """Each set of the id's impressions that may be those which were held. The others repeated one of them, or were too old."""
        rules = self.holding
        for size in range(len(self.impressions) + 1):
            for held in combinations(self.impressions, size):
                others = [it for it in self.impressions if it not in held]
                take_turns = all(rules.may_replace(one, other) or rules.may_replace(other, one) for one, other in combinations(held, 2))
                if take_turns and all(any(_may_precede(first, it) for first in held) or rules.may_be_too_old(it) for it in others):
                    yield held

    def _allows(self, held: Sequence[Event], outcomes: Outcomes) -> bool:
        rules = self.holding
        charges = [(click, row) for click, row in outcomes if row and "reason" not in row]

        def may_be_unmatched(click: Event) -> bool:
            return all(rules.may_miss(click, it) for it in held if rules.matches(click, it))

        def may_be_held(click: Event) -> bool:
            return click.latest > rules.history.held_from and may_be_unmatched(click)

        def is_allowed(click: Event, row: Fields | None, charged: list[tuple[Event, Event]]) -> bool:
            matched = [it for it in held if rules.matches(click, it)]
            may_be_duplicate = any(rules.repeats(it, impression) and _may_precede(first, click) for first, impression in charged for it in matched)
            if row is None:  # the row of a duplicate waits behind a click that is held
                return may_be_held(click) or (may_be_duplicate and any(may_be_held(it) for it, its_row in outcomes if its_row is None))
            return {None: True, "duplicate": may_be_duplicate, "no_impression": may_be_unmatched(click)}.get(row.get("reason"), False)

        return any(all(is_allowed(*outcome, charged) for outcome in outcomes) for charged in self._chargings(charges, held))

    def _chargings(self, charges: list[tuple[Event, Fields]], fresh: Sequence[Event]) -> Iterator[list[tuple[Event, Event]]]:
        """Each way to give every charged click an impression of its own, with a `ts` of its own."""
        if not charges:
            yield []
            return
        (click, row), *rest = charges
        for impression in fresh:
            if self.holding.matches(click, impression) and _is_on_terms(row, impression):
                for others in self._chargings(rest, [it for it in fresh if it.ts != impression.ts]):
                    yield [(click, impression), *others]
