# A group of three stops if one replica is gone and another crashes

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. The shard still waits, and the plan names the condition that no disk is old.*

**How it shows.** Replica A is destroyed. B loses power before the shard has healed, and starts again with a sound disk. B and C are a majority, but B waits for A,
and the shard has no leader until an operator runs `tagline node vouch`. `status` names the node and the command.

**Why it has no fix.** A and B acknowledge a record while C lags. In one run B's disk is then restored from a backup, and A is cut off. In another the record was never sent,
B lost power at the moment of that backup, and A was destroyed. B and C have the same disks and get the same messages in both. In the first they must wait, since the record is on A,
and an old disk must catch up before it votes (P6). So they wait in the second too. `without_the_rule_that_record_is_lost` in `returning.rs` shows the loss if they do not.

Only something outside B's disk can tell the runs apart. A [clean stop](../clean-stops.md) leaves such a record with a peer, and needs no operator. A crash of the process alone leaves [a note in the machine's memory](../crash-notes.md), from format 23 on. A power cut leaves nothing.
A group of five goes on beside one replica that is gone and one that restarts.

**An operator can be wrong.** A vouch says that this is the second run. If it was the first, the record is lost, and no node can check that for the same reason.
`--force-join` and `tagline shard skip --force` are alike: each is an order to go on without nodes that do not answer, and gives up what only those have.

**Tests.** In `crates/sim/tests/simulator/majorities.rs`, `known_issue_a_group_of_three_stops_if_one_replica_is_gone_and_another_loses_power` and
`known_issue_vouching_for_a_disk_that_was_rolled_back_loses_records`. `vouching_for_a_current_disk_keeps_the_record_that_only_it_has` is their control.
