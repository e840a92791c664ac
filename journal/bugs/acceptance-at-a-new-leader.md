# The simulator took a step of time that its operator had accepted for a broken promise

**How it showed.** `simulate restore` said that time goes back on one of 30,000 fresh seeds, 150992737468845. The clock of its only node had jumped several times, and the node had then restarted.

**Cause.** The simulated operator notes the two times that a leader shows when it accepts the clocks, and the checker excuses a step back only from that logged time. A new leader that has yet to apply its log
shows the doubt of its checkpoint. The command is applied after the rest of the log, so it set the time back from a later value than the one noted. The clocks did show the time that the operator had confirmed, so the shard was right.

**Fix.** An acceptance at such a leader is marked, and may then excuse a long step back from any time. The checker still demands an acceptance between the two records, and a step to no earlier than the time that was confirmed.
The mark excuses no step of under ten seconds, since a new leader whose clock is a little behind is just where a bug would show.

**Test.** The fix changes only what is noted, so the seed took the same course with it, and passed. Other changes will give the seed another course, so the test is `an_outdated_doubt_excuses_a_long_step_to_the_confirmed_time_and_no_short_one` in `check/time.rs`.

**Cost.** None.
