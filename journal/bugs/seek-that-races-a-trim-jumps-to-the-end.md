# A seek that raced a trim jumped to the end

**Found by** the review of older findings at release 0.6.0. Its case is `seek-that-races-a-trim-jumps-to-the-end`.

**How it showed.** With requests that took half a second, 5 or 6 of 10 consumers that asked for the beginning of a topic at its retention started at its end, with no error.

**Cause.** Retention moved the first offset between the consumer's ListOffsets and its fetch. The fetch was out of range, and `auto.offset.reset=latest` did the rest. Kafka has the same race, but trims far less often.

**Open. This attempt was undone.** A connection remembers for ten seconds which first offset it was given. A fetch of just that offset is served from the present first one, as if the ListOffsets had come later.
A consumer whose own place is deleted must still get the error. So this does not apply if the connection has read up to that offset, or has read nothing and also asked for the end.

| Option | Verdict |
| --- | --- |
| Let each ListOffsets hold off the trim | Tools that watch lag ask all the time, so nothing would be trimmed. |
| Answer with an offset some seconds ahead of the trim | It hides records that are retained, and cannot foresee a trim by size. |

**What remains.** The protocol does not say why an offset is fetched. A consumer that asks only for the beginning, and then resumes at a committed offset that is exactly that beginning, gets no error if a trim comes in between.
A new consumer that asks for both ends before it seeks still has the race. So does one whose partition changes its leader between the two requests.
On a saturated machine 10 of 206 consumers still started at the end, and both that were traced had met such a change.

**Why it was undone.** It served records from beyond a fetch's offset without an error, to consumers that had not sought. A test of the fix showed that for a paused consumer ([`paused-consumer-that-asks-for-the-beginning-skips-records`](../../tests/cases/paused-consumer-that-asks-for-the-beginning-skips-records)),
and the audit's `test_bounds` failed by it: a fetch of offset 1210 got offset 1252. A reader that loses records must be told, and the protocol gives no way to tell the two kinds of fetch apart.
