# One late event with a repeating timer killed each worker in turn

**Found by** reading, and shown by the independent test of size and load on 2027-01-08, as `one-late-event-with-a-repeating-timer-kills-each-worker`.

**How it showed.** A timer that set the next gave a row for each second. One event that was 41 days late made 3.5 million rows in one commit.

**Cause.** No commit could come before a timer that was set behind its operator's watermark, since a successor works that watermark out from the first timer that is due.

**Fix.** An operator with such timers saves its watermark in an [annex](../annexes.md), so they fire over many commits. A rescale waits for the last of them.

A timer that was set for the very time that was firing went last among that time's timers, but a successor sorted it by its key. It now takes that place at once, so a takeover does not change their order.

**Tests.** `the_repeating_timer_of_a_late_event_fires_in_small_commits` and the test after it, in `stream/tests/jobs/hot_keys.rs`.
