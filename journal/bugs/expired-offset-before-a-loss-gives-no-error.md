# A consumer at an expired offset got no error while records that were given up followed the trim

It was a cost of [another fix](job-starts-after-lost-records.md), without which a consumer could be reset past every sound record.

**How it showed.** An operator gave up the oldest retained records of a partition. A consumer at an offset that had expired before those was then moved to the oldest sound record, and was not told `OFFSET_OUT_OF_RANGE`.
It missed only records that were gone, but [the guarantees](../../docs/guarantees.md) promise an error.

**Cause.** A trim point is a stamp, and the offsets of the lost records went with them. So no node knew at which offset the expired records ended and the lost ones began.

**Fix.** Each trim by retention also names an offset below which it removes everything. The shard keeps the highest of those whose trims it has made (`TagInfo::expired_below`), and a fetch below it is out of range.
Retention takes that offset from a slice that it has seen at or next to the trim point, so it can be too low but never too high. Too high a one would send a consumer at a lost offset past sound records.

**Tests.** The case `expired-offset-before-a-loss-gives-no-error`, which CI runs, was broken before the fix. The model in `control/src/retention/round/tests/model.rs` checks every trim, among losses, holds and failures:
no offset that is kept is called expired, and every sound slice that goes is, unless a call has failed in that round or another leader has trimmed. `offsets_count_as_expired_only_once_their_trim_has_been_made` covers the shard's part.

**Cost.** Format 17 changed: an expiry, a tag's state and its description each have one more number. A trim that follows a search by age takes one more search, and one that a hold keeps back takes two.
A trim that ends at a loss takes a bisection of the offsets. This has not been timed.

**What remains.** If a search fails, retention trims by age all the same, and names no offset. That happens when the limit on age falls in or just before damage that has not been given up yet.
If no later trim names one before a loss follows, a consumer at one of the offsets that this trim removed still gets no error. One at an earlier offset does.
`known_issue_a_trim_whose_search_runs_into_damage_names_the_offsets_that_it_removes` is expected to fail.

**A fix is left to try.** The store could answer a search for the last slice at or below a stamp, which later damage would not hinder. A bisection by offset is no substitute, since each search that meets the damage waits for three seconds.
