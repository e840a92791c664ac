# A recovery left slices of two histories side by side, and its shard never became whole

**How it showed.** `simulate recovery --seed 101980250102888` waited in vain for the recovered cluster. Its leader logged "slices are missing" every 10 ms.

**Cause.** The only survivor was a deposed leader with uncommitted entries, in the middle of copying from its successor. The recovery, which warned that it might lose records, took those entries for committed.
It gives up the copied slices that lie beyond each tag's last logged one, but by the stamps some lay beneath that. So a tag had two neighbours whose offsets did not join, probably one from each history. Two things then went wrong.

1. The neighbours' stamps differed by one. The search for intact slices narrowed the damage to the empty range between them and called it mended, and the next read found it again.
2. Giving slices up takes a commit. That needed an empty voter, whose copy waited for those very slices. Only a leader that was whole, or was copying itself, told such a voter to follow first.

**Fix of the stall.** Two such neighbours no longer count as intact, so they can be proved lost. A leader that has proved slices lost tells a voter that it needs to follow first. With only the first change, the seed still stalled.

That left the mixture itself, and a pair whose offsets happened to join was served unnoticed.

**Fix of the cause.** A snapshot's terms show where the two histories part, but a restart forgets that. So a replica now deletes its dead entries, durably, before it copies any slice for the snapshot
(`node/src/replica/repair/catch_up/own_tail.rs`). They differ from committed ones, so they could never commit. A recovery then finds the copied slices beyond the end of the log, and gives them all up.

**Options.** The recovery could leave out the whole unapplied tail, or give up all above the last committed stamp. After a restart, both would also drop acknowledged entries that the survivor has.

**Tests.** `a_deposed_leader_that_survives_in_the_middle_of_a_copy_does_not_mix_two_histories` in `crates/sim/tests/simulator/salvage.rs`, with and without a restart. The seed above stays in `.ci/suites/simulator`.

**Cost.** Such a replica writes its state once more.
