"""The promises about storage: what was acknowledged or read is there for good, once, and in order."""

from collections import defaultdict

from .history import INPUTS


def judge(history):
    """Yields (promise, what is wrong)."""
    yield from history.troubles
    yield from _reads_are_dense_and_permanent(history)
    yield from _sends_are_stored_as_answered(history)
    yield from _tags_share_one_order(history)
    yield from _group_offsets_last(history)
    for start, end, why in history.outages:
        acknowledged = [s for s in history.sends if s.outcome == "ok" and start < s.sent and s.answered < end]
        if acknowledged:
            yield "P2 P6 majority", f"{len(acknowledged)} acknowledged during {why}: {acknowledged[0]}"


def _reads_are_dense_and_permanent(history):
    for place, rows in [*history.live.items(), *history.final.items()]:
        stray = next((i for i, row in enumerate(rows) if row.offset != i), None)
        if stray is not None:
            yield "P3 dense offsets", f"record {stray} of {place} came with offset {rows[stray].offset}"
    for place, rows in history.live.items():
        again = history.final[place]
        if len(again) != len(rows):
            yield "P3 permanence", f"{place}: {len(rows)} rows were read, and {len(again)} are there in the end"
        for first, last in zip(rows, again):
            if (first.key, first.value) != (last.key, last.value):
                yield "P3 permanence", f"{place}: {first} became {last}"


def _sends_are_stored_as_answered(history):
    stored = defaultdict(list)
    for stream in INPUTS:
        for partition in range(history.partitions):
            newest = {}
            for row in history.final[stream, partition]:
                send = history.sends[row.send]
                if (send.stream, send.partition, send.key, send.value) != (stream, partition, row.key, row.value):
                    yield "P5 integrity", f"{send} was read as {row} from {stream}/{partition}"
                if row.send in stored:
                    if not _may_be_renumbered(history, send):
                        yield "idempotence", f"{send} is at offsets {stored[row.send]} and {row.offset}"
                elif send.outcome == "ok":
                    if newest.get(send.producer, -1) > row.send:
                        yield "producer order", f"{send} was overtaken"
                    newest[send.producer] = row.send
                stored[row.send].append(row.offset)
    for number, send in enumerate(history.sends):
        if send.outcome == "ok" and number not in stored:
            yield "P2 durability", f"lost: {send}"
        elif send.outcome == "ok" and send.offset not in (None, *stored[number]):
            yield "P2 offset", f"{send} is at offset {stored[number]}"
        elif send.outcome == "failed" and number in stored:
            yield "refusal", f"refused, and yet stored: {send}"


def _tags_share_one_order(history):
    *earlier, left, right = history.tag_readings
    if left != right:
        yield "atomic appends", f"in one tag only, or out of order: {set(left) ^ set(right)}"
    positions = [tuple(map(int, position.split("."))) for position, _ in left]
    if positions != sorted(set(positions)) or len({number for _, number in left}) != len(left):
        yield "total order", f"disorder or repeats in {left}"
    for reading in earlier:
        if reading != left[: len(reading)]:
            yield "total order", f"a reading of {len(reading)} slices is not the start of the last: {set(reading) ^ set(left[: len(reading)])}"
    for lost in {(position, number) for number, position in enumerate(history.appends) if position} - set(left):
        yield "P2 durability", f"lost: the append at {lost}"


def _group_offsets_last(history):
    least = float("-inf")
    for offset, saved, fetched in history.commits:
        least = offset if saved else least
        if fetched is not None and not least <= fetched <= offset:
            yield "group offsets", f"{fetched} was fetched after {least} had been committed"


def _may_be_renumbered(history, send):
    """When one of its records times out, librdkafka sends all the unanswered ones again as new, under a new epoch."""
    gave_up = (s.answered for s in history.sends if s.producer == send.producer and s.error == "_MSG_TIMED_OUT")
    return send.answered is not None and any(send.sent <= at <= send.answered for at in gave_up)
