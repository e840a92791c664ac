# A consumer at an expired offset got no error while records that were given up followed the trim

It was a cost of [another fix](job-starts-after-lost-records.md), without which a consumer could be reset past every sound record.

**How it showed.** An operator gave up the oldest retained records of a partition. A consumer at an offset that had expired before those was then moved to the oldest sound record, and was not told `OFFSET_OUT_OF_RANGE`.
It missed only records that were gone, but [the guarantees](../../docs/guarantees.md) promise an error.

**Cause.** A trim point is a stamp, and the offsets of the lost records went with them. So no node knew at which offset the expired records ended and the lost ones began.

**Fix.** Each trim by retention also names an offset below which it removes everything. The shard keeps the highest of those whose trims it has made (`TagInfo::expired_below`), and a fetch below it is out of range.
Retention takes that offset from a slice that it has seen at or next to the trim point, so it can be too low but never too high. Too high a one would send a consumer at a lost offset past sound records.

**Tests.** The case `expired-offset-before-a-loss-gives-no-error`, which CI runs, was broken before the fix. The model in `controller/src/retention/round/tests/model.rs` checks every trim, among losses, holds and failures:
no offset that is kept is called expired, and every sound slice that goes is, unless another leader has trimmed in that round. `offsets_count_as_expired_only_once_their_trim_has_been_made` covers the shard's part.

**A second fix.** The offset was at first found by forward searches, which fail if damage follows the trim point. That is just where a limit on age, or the hold of a job that has stopped, brings a trim.
The store now answers a search for the last slice at or below a stamp (`Query::LastThrough`), which later damage does not hinder. It replaces a bisection of the offsets.
The tests are `a_trim_whose_search_runs_into_damage_names_the_offsets_that_it_removes`, which was an expected failure, and `the_last_slice_through_a_stamp_is_found_by_reading_little_although_damage_follows_it`.
On a real node, 20 records expired while the next was damaged, and that was then given up. A consumer at offset 0 was moved to 21 before this fix, and is out of range after it. That scene rests on timing, so it is not in CI.

**Cost.** Format 17 changed: an expiry, a tag's state and its description each have one more number, and there is one more query. A trim whose offset the round does not already know takes one more search. This has not been timed.

**A third fix.** A trim named no offset if that search failed too, as on a busy shard. It is now put off until the search succeeds, for up to 60 rounds, which take at least a minute. Other partitions are trimmed meanwhile.
And no offset was recorded if a hold came during the round and kept part of the trim back. The leader now leaves such a trim out of its proposal, going by the holds in its state and in its entries in flight
(`node/src/replica/write/expiry_check.rs`). The next round sees the hold, and trims up to it. Had every replica made that choice as it applied the entry, the meaning of existing logs would have changed, and with it the format.

The tests are `a_trim_waits_until_its_offsets_can_be_looked_up`, the model, which no longer excuses a round in which a call has failed, and those in `server/tests/cluster/expiries.rs`.
This costs a trim up to 60 rounds, so `a_search_that_runs_into_damage_keeps_nothing_from_expiring` now runs that many for the damaged partition. It still demands that the other is trimmed in the first.

**What remained after that.** It takes damage at the trim point itself. If the search fails for 60 rounds in a row, the trim is made without an offset. To wait for ever would close this gap, but a damaged index
could then keep records from expiring until the disk is full, which is the greater harm. `known_issue_a_trim_whose_searches_fail_for_a_minute_names_the_offsets_that_it_removes` is expected to fail.
The search also passes over records that damage has taken from the leader, so it names too low an offset if those are the last that the trim removes. If every replica has lost them, no node knows which of their offsets had expired.
In both cases, if no later trim names an offset before a loss follows, a consumer at an offset that only this trim removed gets no error. One at an earlier offset does.

**The last fix: retention makes no trim without its offset.** We had taken the choice to be between trimming blind and waiting for ever. But the shard's state has the offset of each partition's last slice,
with no disk involved. When a search fails, the round remembers that slice, and trims through it once it is due. Records behind lasting damage are so kept for up to twice their limit, and for longer if the leader changes meanwhile.
That let the search become strict: it fails if damage may hide a later slice than it found. The count of 60 rounds is gone. `damage_that_lasts_delays_a_trim_by_at_most_the_retention_and_it_names_its_offsets`
replaces both the expected failure and `a_search_that_runs_into_damage_keeps_nothing_from_expiring`.
