# A rollback dropped late events

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `rollback-drops-late-events`.

**How it showed.** A version without `merging_late_events()` was rolled back, and the rows added up to 200 of 300 sales.

**Cause.** Waiting late events have a store that exists only without merging, and a rollback discards added stores.

**Fix.** An upgrade or rollback that changes whether a window merges late events is refused.

**Test.** `a_window_cannot_begin_or_cease_to_merge_late_events`.
