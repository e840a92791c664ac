"""The promises about storage: what was acknowledged or read is there for good, once, and in order."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from .history import OUTPUTS


def judge(history):
    """Yields (promise, what is wrong)."""
    yield from history.troubles
    yield from _reads_are_dense_and_permanent(history)
    yield from _restores_hide_nothing(history)
    yield from _sends_are_stored_as_answered(history, history.sends, history.inputs())
    yield from _sends_are_stored_as_answered(history, history.early, OUTPUTS)
    yield from _outputs_pass_to_the_job(history)
    yield from _batches_follow_their_numbering(history)
    yield from _ends_are_fresh(history)
    yield from _deleted_topics_leave_nothing(history)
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


def _restores_hide_nothing(history):
    """A consumer that ran through a restore has, in the end, every row of the history that lasted, at its offset."""
    for number, reading in enumerate(history.through_restore):
        for place, rows in reading.items():
            got = {(row.offset, row.key, row.value) for row in rows}
            if missed := [row for row in history.final[place] if (row.offset, row.key, row.value) not in got]:
                yield "restored reads", f"consumer {number} missed {len(missed)} rows of {place}, from {missed[0]} to offset {missed[-1].offset}"


def _sends_are_stored_as_answered(history, sends, streams):
    stored = defaultdict(list)
    for place in history.places(*streams):
        newest = {}
        for row in history.final[place]:
            if row.send is None and streams is OUTPUTS:
                continue
            send = sends[row.send]
            if (send.stream, send.partition, send.key, send.value) != (*place, row.key, row.value):
                yield "P5 integrity", f"{send} was read as {row} from {place}"
            if row.send not in stored and send.outcome == "ok":
                if newest.get(send.producer, -1) > row.send:
                    yield "producer order", f"{send} was overtaken"
                newest[send.producer] = row.send
            stored[row.send].append(row.offset)
    for number, send in enumerate(sends):
        copies = stored.get(number, [])
        if len(copies) > 1:
            yield "idempotence", f"{send} is at offsets {copies}"
        if send.outcome == "ok" and not copies:
            yield "P2 durability", f"lost: {send}"
        elif send.outcome == "ok" and send.offset not in (None, copies[-1]):
            yield "P2 offset", f"{send} is at offset {copies}"
        elif send.outcome == "failed" and copies:
            yield "refusal", f"refused, and yet stored: {send}"


def _outputs_pass_to_the_job(history):
    for send in history.early:
        if send.sent > history.job_started and send.outcome != "failed":
            yield "protected outputs", f"not refused, though the job had started: {send}"
    for place in history.places(*OUTPUTS):
        for before, row in pairwise(history.final[place]):
            if before.send is None and row.send is not None:
                yield "protected outputs", f"{place}: a client's {row} follows a row of the job"


def _batches_follow_their_numbering(history):
    """In a partition, a producer's epoch never falls. Within an epoch its records count up from 0, in the order of sending.

    Batches that the broker has merged show no numbers, so their records are counted towards their producer's next batch that does.
    """
    for place in history.places(*history.inputs()):
        rows, last, unnumbered = history.final[place], {}, defaultdict(list)
        if sum(batch.count for batch in history.batches[place]) != len(rows):
            yield "P3 permanence", f"the batches of {place} do not hold its {len(rows)} records"
            continue
        for batch in history.batches[place]:
            own = [row.send for row in rows[batch.offset : batch.offset + batch.count]]
            if batch.is_merged:
                for send in own:
                    unnumbered[history.sends[send].producer].append(send)
                continue
            before = unnumbered.pop(history.sends[own[0]].producer, [])
            epoch, sequence, newest = last.get(batch.producer_id, (0, 0, -1))
            if batch.epoch > epoch:  # it began with this batch, or among the unnumbered records before it
                sequence, newest, before = 0, -1, before[max(len(before) - batch.sequence, 0) :]
            sequence, sends = sequence + len(before), [newest, *before, *own]
            if batch.epoch < epoch or batch.sequence != sequence or any(a >= b for a, b in pairwise(sends)):
                yield "numbering", f"{place}: {batch} came where epoch {epoch} was at {sequence}"
            last[batch.producer_id] = batch.epoch, batch.sequence + batch.count, sends[-1]


def _ends_are_fresh(history):
    """An end offset covers all that had been acknowledged or read when it was asked for, and nothing that is not there."""
    known = defaultdict(list)
    for send in history.sends:
        if send.outcome == "ok" and send.offset is not None:
            known[send.stream, send.partition].append((send.answered, send.offset + 1))
    for place, rows in history.live.items():
        known[place] += [(row.read, row.offset + 1) for row in rows]
    for moments in known.values():
        moments.sort()
        moments[:] = accumulate(moments, lambda before, now: (now[0], max(before[1], now[1])))
    for asked, place, first, end in history.ends:
        earlier = bisect_left(known[place], (asked, 0))
        least = known[place][earlier - 1][1] if earlier else 0
        if first != 0 or not least <= end <= len(history.final[place]):
            yield "fresh offsets", f"{place} was said at {asked} to span {first} to {end}, when it had reached {least}"


def _deleted_topics_leave_nothing(history):
    for acknowledged, read in history.lives:
        if read != acknowledged or [offset for offset, _ in read] != list(range(len(read))):
            yield "fresh topics", f"a topic that was made again took {acknowledged}, and held {read}"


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
