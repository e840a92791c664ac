# The first event after a pause saw expired entries

**Found by** an independent test of jobs in Rust, by a model that had not written the code. The case is `punctual-event-sees-an-expired-entry`.

**How it showed.** The guide's `debounce`, with an expiry of one minute, dropped five of ten presses that were 15 minutes apart.

**Cause.** `Expiring::get` compared the expiry with the lesser of the event's time and the watermark. The watermark is the one from before the event, so after a pause it was still below the expiry.

**Fix.** It compares the expiry with the event's time alone, as the guide says.

**Test.** `the_first_event_after_a_pause_sees_no_entry_that_expired_during_it` in `crates/stream/tests/jobs/state.rs`.
