# Whether a reused impression id was billed depended on pacing, and so on memory.

**How it showed.** `docs/billing.md` admitted it. With `clicks` behind, an id that came again after its attribution was a repeat if it was handled at
once, and a new impression if pacing had left it in the log.

**Cause.** An impression is a repeat while the first is held, which is until both watermarks have passed it. Pacing changes how far `clicks`
has come when an impression is handled. Also, an impression that waited for a backlog of clicks raised its own watermark first, which could
expire the first use of its id.

**A fix that was undone.** The `impressions` partition alone said whether an id was a repeat. That did not depend on pacing, but it broke rule 1
at the default settings: with `clicks` behind, an id was charged a second time while its first use was still held.

**Fix.** An impression is judged by the watermarks at its place in the log, as an unpaced job always did. One that pacing leaves in the log sends
the join a notice at that place (`Source::with_notices`). The join notes its watermark, and follows through the backlog only the ids that it holds or
that a Bloom filter says are waiting already (`billing/src/repeats.rs`). A false alarm costs a little state and changes no outcome. An impression
that waits for a backlog of clicks now only fires timers ahead of itself.

**Tests.** In `crates/billing/tests/pacing.rs`, `pacing_changes_no_outcome_when_ids_are_used_again_at_other_times`, the two tests named
`an_id_that_comes_back_…` and `ids_that_come_back_in_a_backlog_are_repeats_across_takeovers_and_leave_no_state`.

**Cost.** The join has more stores, so the format changed. Each impression takes one more lookup in a table of at most one entry; speed was not measured.
Each that waits is decoded once more, and takes two to four bytes of memory outside the worker's budget. While `clicks` moves but stays far
behind, the join keeps one watermark for each waiting batch. The filters are not logged. One takeover during a backlog costs nothing, but after a second,
catching up keeps the ids of the earlier part of the backlog as state, and drops them all in one turn.
