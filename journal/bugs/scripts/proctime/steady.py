"""Tries the steady time in records' marks as the order of two shards' rows, on a model of the shards' clocks.

It prints in how many seconds some row loses to a row of the other shard that is at least two seconds older.
"""

HOUR = 3600
# Producers are refused for so long between the correction of the clocks and `tagline clock accept`.
REFUSED = 60


def wrong_seconds(times: list[tuple[float, float]]) -> int:
    """Each second has the time that each shard gives its row."""
    peaks, wrong = [0.0, 0.0], 0
    for older, now in zip(times, times[2:]):
        peaks = [max(peak, time) for peak, time in zip(peaks, older)]
        wrong += now[0] < peaks[1] or now[1] < peaks[0]
    return wrong


def setback(wrong_for: int) -> list[list[tuple[float, float]]]:
    """The clocks leap an hour ahead at a boot, and are put right. The steady time follows them at double speed."""
    after = [(float(it), float(it)) for it in range(wrong_for + REFUSED, wrong_for + 2 * HOUR)]
    logged = [(float(it + HOUR), float(it + HOUR)) for it in range(wrong_for)]
    steady = [(float(it + min(it, HOUR)), float(it + min(it, HOUR))) for it in range(wrong_for)]
    return [logged + after, steady + after]


def outage(delay: int) -> list[list[tuple[float, float]]]:
    """All clocks are right. After an hour's outage, the second shard has a leader so many seconds after the first."""
    seconds = range(delay, 2 * HOUR)
    logged = [(float(it + HOUR), float(it + HOUR)) for it in seconds]
    steady = [(float(min(2 * it, it + HOUR)), float(min(2 * (it - delay), it + HOUR))) for it in seconds]
    return [logged, steady]


CASES = {
    "clocks ahead for 100 s": setback(100),
    "clocks ahead for 10 minutes": setback(600),
    "clocks ahead for two hours": setback(2 * HOUR),
    "an outage, and one shard returns 5 s later": outage(5),
}
print("case | logged time | steady time")
for name, orders in CASES.items():
    print(name, *(wrong_seconds(times) for times in orders), sep=" | ")
