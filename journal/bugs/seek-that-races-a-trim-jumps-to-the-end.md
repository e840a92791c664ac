# A seek that raced a trim jumped to the end

**Found by** the review of older findings at release 0.6.0. Its case is `seek-that-races-a-trim-jumps-to-the-end`.

**How it showed.** With requests that took half a second, 5 or 6 of 10 consumers that asked for the beginning of a topic at its retention started at its end, with no error.

**Cause.** Retention moved the first offset between the consumer's ListOffsets and its fetch. The fetch was out of range, and `auto.offset.reset=latest` did the rest. Kafka has the same race, but trims far less often.

**Fix.** The records are kept, so that the fetch gets just what it asks for (`metadata/src/sought_starts.rs`). A connection that is told the first offset has a lease on it for ten seconds.
Retention goes on meanwhile, but only raises the first offset, which hides the records from everyone else. It trims them once no lease needs them. A tool that asks all the time is told the new offset, so it delays each trim by one round.
The lease follows its reader, and ends when that stands still for a second or closes its connection. It does not reach what `DeleteRecords` has deleted. It [waits for format 23](kept-records-are-skipped-in-a-rolling-upgrade.md).

**What it broke at first.** A replay and a sink told from the trim point whether records were gone, and passed over the hidden ones in silence. `replay-silently-lacks-the-start-of-its-period` showed that before the fix was merged.
They now also go by the first offset (`so_it_does_if_those_records_have_expired_and_are_not_trimmed_yet`). That also stops a replay whose period begins in a batch that `DeleteRecords` has cut.

**Tests.** The case, `a_consumer_that_was_just_told_the_beginning_can_read_it_although_retention_moves_on`, and the unit tests of that file.

**Cost.** Expired records can take space for ten seconds longer. A question for the beginning waits for a trim that is on its way, which is one commit.

**What remains.** Leases are in the leader's memory, and belong to a connection. So the race is still there if the leader changes between the two requests, if they are over ten seconds apart, or if they come on different connections.
That is so with franz-go, which by default goes to the beginning and not to the end. A compacted topic that also deletes is not covered. To put leases in the log would make each such question a write.

No fix can cover a fetch that comes at any later time. In one run, a consumer is told the first offset and fetches it an hour later. In the other it never comes back. Until then the node sees the same in both, and in the second retention must free the space.
Once it has, the fetch can only get the error, after which the client chooses the end by itself. A change of leader is different: leases in the log would cure that, and have not been tried.

## An earlier attempt, which was undone

A connection remembers for ten seconds which first offset it was given. A fetch of just that offset is served from the present first one, as if the ListOffsets had come later.
A consumer whose own place is deleted must still get the error. So this does not apply if the connection has read up to that offset, or has read nothing and also asked for the end.

| Option | Verdict |
| --- | --- |
| Let each ListOffsets hold off the trim | Tools that watch lag ask all the time, so nothing would be trimmed. The fix above gets round that by raising the first offset at once. |
| Answer with an offset some seconds ahead of the trim | It hides records that are retained, and cannot foresee a trim by size. |

**What it left.** The protocol does not say why an offset is fetched. A consumer that asks only for the beginning, and then resumes at a committed offset that is exactly that beginning, gets no error if a trim comes in between.
A new consumer that asks for both ends before it seeks still has the race. So does one whose partition changes its leader between the two requests.
On a saturated machine 10 of 206 consumers still started at the end, and both that were traced had met such a change.

**Why it was undone.** It served records from beyond a fetch's offset without an error, to consumers that had not sought. A test of the fix showed that for a paused consumer ([`paused-consumer-that-asks-for-the-beginning-skips-records`](../../tests/cases/paused-consumer-that-asks-for-the-beginning-skips-records)),
and the audit's `test_bounds` failed by it: a fetch of offset 1210 got offset 1252. A reader that loses records must be told, and the protocol gives no way to tell the two kinds of fetch apart.
