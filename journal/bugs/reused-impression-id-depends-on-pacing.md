# Whether a reused impression id was billed depended on pacing, and so on memory.

**How it showed.** `docs/billing.md` admitted it. With `clicks` behind, an id that came again after its attribution was a repeat if it was handled at
once, and a new impression if pacing had left it in the log.

**Cause.** An impression was a repeat while the first was held, which is until both watermarks have passed it. Pacing changes how far `clicks`
has come when an impression is handled. Also, an impression that waited for a backlog of clicks raised its own watermark first, which could
expire the first use of its id.

**Fix.** The `impressions` partition alone now says whether an id is a repeat. After its watermark has passed the first use's attribution, a
later `ts` makes another impression, and the first is kept beside it for its own clicks. An impression that waits now only fires timers
ahead of itself. The other way, to judge by `clicks` as of the impression's place in the log, would keep every id of a backlog in memory.

**Tests.** In `crates/billing/tests/pacing.rs`, `pacing_changes_no_outcome_when_ids_are_used_again_at_other_times` and the two tests named
`an_id_that_comes_back_…`.

**Cost.** One byte for each held impression, and one more store, so the format changed. An unpaced job whose `clicks` are behind now
charges such an id's second use, as a paced one or one whose `clicks` keep up always did.
