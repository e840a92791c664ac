# A recovery left slices of two histories side by side, and its shard never became whole

**The stall is fixed. Its cause remains.**

**How it showed.** `simulate recovery --seed 101980250102888` waited in vain for the recovered cluster. Its leader logged "slices are missing" every 10 ms.

**Cause.** The only survivor was a deposed leader with uncommitted entries, in the middle of copying from its successor. The recovery, which warned that it might lose records, took those entries for committed.
It gives up the copied slices that lie beyond each tag's last logged one, but by the stamps some lay beneath that. So a tag had two neighbours whose offsets did not join, probably one from each history. Two things then went wrong.

1. The neighbours' stamps differed by one. The search for intact slices narrowed the damage to the empty range between them and called it mended, and the next read found it again.
2. Giving slices up takes a commit. That needed an empty voter, whose copy waited for those very slices. Only a leader that was whole, or was copying itself, told such a voter to follow first.

**Fix.** Two such neighbours no longer count as intact, so they can be proved lost. A leader that has proved slices lost tells a voter that it needs to follow first. With only the first change, the seed still stalled.

**Test.** That seed, in `.ci/suites/simulator`. It has no scripted test, so a change of timing can make it show nothing.

**What remains.** Such a recovery should give up the whole overlap at once, which takes knowing where the two histories part. Until then, the operator must run `tagline recover` again for each pair that a read finds.
A pair whose offsets happen to join is not noticed.
