"""Tries rules for which of two rows is the later on a model of three shards' clocks, stamps and ticks.

It prints in how many seconds of an hour some row loses to an earlier row of another shard.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

HOUR = 3600
# Producers are refused from when the clocks are put right until an operator accepts them.
CORRECTED, ACCEPTED = 100, 160
# A tick bounds the age of the records up to the next one by this much more than its own.
AGE_MARGIN = 4.5
ROWS_PER_SECOND = [20, 5, 1]


@dataclass
class Row:
    real: float
    shard: int
    logged: float
    stamp: float
    # These two are what the shard's last tick said.
    setbacks: int
    age: float


def history(has_setback: bool, has_ticks: bool, is_pushed: bool) -> list[Row]:
    rng = random.Random(1)
    stamps, rows, age, setbacks = [0.0] * 3, [], 0.0, 0
    for second in range(ACCEPTED + HOUR + 60):
        is_refused = has_setback and CORRECTED <= second < ACCEPTED
        lead = HOUR if has_setback and second < ACCEPTED else 0
        if has_ticks:
            # A round learns of an acceptance, and the next one logs the count.
            setbacks = int(has_setback and second >= ACCEPTED + 2)
            age += not is_refused
            stamps = [max(*stamps, second + lead)] * 3
        if has_setback and second == ACCEPTED:
            stamps = [max(stamp, second + HOUR) for stamp in stamps]
        if is_pushed and second == ACCEPTED:
            stamps[0] = second + HOUR
        for shard, count in enumerate(ROWS_PER_SECOND):
            for real in sorted(second + rng.random() for _ in range(0 if is_refused else count)):
                stamps[shard] = max(stamps[shard] + 1e-9, real + lead)
                rows.append(Row(real, shard, real + lead, stamps[shard], setbacks, age))
    return sorted(rows, key=lambda row: row.real)


def by_time(old: Row, new: Row) -> bool:
    return new.logged >= old.logged


def by_count(old: Row, new: Row) -> bool:
    return (new.setbacks, new.logged) >= (old.setbacks, old.logged)


def by_stamp_if_one_is_ahead(old: Row, new: Row) -> bool:
    differ = (old.stamp > old.logged + 1) != (new.stamp > new.logged + 1)
    return new.stamp >= old.stamp if differ else by_time(old, new)


def by_age_if_far_apart(old: Row, new: Row) -> bool:
    return new.age > old.age if abs(new.age - old.age) > AGE_MARGIN else by_time(old, new)


def wrong_seconds(rows: list[Row], replaces: Callable[[Row, Row], bool]) -> int:
    """Holds each row against each other shard's last row, and its last from before the clocks were put right."""
    last: dict[tuple[int, bool], Row] = {}
    wrong = set()
    for row in rows:
        if any(old.shard != row.shard and not replaces(old, row) for old in last.values()):
            wrong.add(int(row.real))
        last[row.shard, row.real < CORRECTED] = row
    return len(wrong)


RULES = [by_time, by_count, by_stamp_if_one_is_ahead, by_age_if_far_apart]
CASES = {
    "ordinary": (False, True, False),
    "setback while the job runs": (True, True, False),
    "setback before the job starts": (True, False, False),
    "a reader pushes stamps while the job runs": (False, True, True),
    "a reader pushes stamps before the job starts": (False, False, True),
}
print("case", *(rule.__name__ for rule in RULES), sep=" | ")
for name, case in CASES.items():
    logged_rows = history(*case)
    print(name, *(wrong_seconds(logged_rows, rule) for rule in RULES), sep=" | ")
