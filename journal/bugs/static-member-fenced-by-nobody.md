# A static member was fenced although no other process had its instance id

**How it showed.** In `static-member-fenced-by-nobody`, a consumer restarted during a rebalance, the coordinator's node stopped, and the consumer got the fatal `FENCED_INSTANCE_ID`.

**Cause.** Only settled generations were saved, so the next coordinator knew the member by the id of its former process.

**Fix.** A static member's new id is put into the saved roster before the member hears of it. If the log has lost that, as after a restore, an id that was given out
later than the holder's gets `UNKNOWN_MEMBER_ID`, and the member joins afresh.

**Tests.** `a_static_member_that_restarts_during_a_rebalance_keeps_its_place_under_the_next_coordinator` and
`a_static_member_whose_restart_the_log_has_lost_is_told_to_join_afresh` in `kafka/src/groups/tests.rs`.

**Cost.** The roster is logged once more for each restart during a rebalance.
