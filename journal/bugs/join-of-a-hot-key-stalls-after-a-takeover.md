# A join of a hot key stalled after a takeover

**Found by** the independent test of size and load on 2027-01-08, as `join-of-a-hot-key-stalls-after-a-takeover`.

**How it showed.** An event with 1,000,000 partners that were only in the log gave no pair in 45 s.

**Cause.** Whenever a few of the fetched spans arrived, the event was tried again, and went through all of its partners to see what was still missing.

**Fix.** Deferred events are tried again only once all that was asked for has come (`run_deferred`). Such an event is now also [paired in steps](one-step-makes-a-huge-commit.md), each of which fetches a bounded number.

**Test.** `an_event_is_not_tried_again_until_all_that_it_asked_for_has_come`, in `dataflow/src/task/lazy_restore.rs`.
