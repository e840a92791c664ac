# The simulator took a step of time that its operator had accepted for a broken promise

**How it showed.** `simulate restore` said that time goes back on one of 30,000 fresh seeds, 150992737468845. The clock of its only node had jumped several times, and the node had then restarted.

**Cause.** The simulated operator notes the two times that a leader shows when it accepts the clocks, and the checker excuses a step back only from that logged time. A new leader that has yet to apply its log
shows the doubt of its checkpoint. The command is applied after the rest of the log, so it set the time back from a later value than the one noted. The clocks did show the time that the operator had confirmed, so the shard was right.

**Fix.** For an acceptance at such a leader, the time that it starts from is noted as unknown. The checker still demands an acceptance between the two records, and a step to no earlier than the time that was confirmed.

**Test.** The fix changes only what is noted, so the seed took the same course with it, and passed. Other changes will give the seed another course, so it is not kept as a test.

**Cost.** None.
