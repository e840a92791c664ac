# Review of a replaced test and four expected failures

## The test of a move (`5a6a290`)

**The old test was wrong, and the replacement is as strict.** See [its page](../bugs/test-of-a-move-depended-on-its-timing.md).

- A leader gives the vote after two checks, 100 ms apart, at which the newcomer has all that was committed at the check before. That rule is older than the test.
  The old test cut the link and committed a record as soon as the newcomer had caught up, so it worked only if the first check had come by then.
- In this run the newcomer catches up at 4.495 s and gets its vote at 4.6 s. After a cut at 4.495 s the vote is rightly withheld, and it comes once the link is mended. After a cut 20, 40, 60 or 80 ms later it comes although the link is cut.
- The seed, the load, the faults after the cut and the final check are unchanged, and two new assertions guard the scene. With `can_spare_old_voters` bypassed, the test fails with "waited in vain for the cluster to recover".

## The checker of time (`84f8a85`)

**The checker was wrong, and the new one is as strict as the promise.** See [its page](../bugs/checker-misses-a-jump-before-an-acceptance.md). This review replayed the failing seed before the change, and judged the change by reading.

- The trace bears out the cause. At 1.115 s, after the monotonic jump at 1.100 s, the leader still showed a logged time of 0.962 s. Its next records were logged at 84,799 s, which is the wall clock's leap of 84,798 s
  and not the monotonic one of 582,947 s, as the page first said. The doubt ended at 1.197 s, and the logged time was then the accepted 68,049 s. Acceptances at 1.58 s and, after a restore, at 3.48 s explain the rest of the step.
- The promise is that logged time never goes back unless an operator sets it back, and that a minority of clocks cannot move it. An operator did, and both clocks of the only replica had jumped.
- The new excuse still needs an acceptance between the two records, a step of over ten seconds, and an end no more than ten seconds before the accepted time. It drops only the demand that the operator had seen the time
  from which the step began, which no document promises. The check against the true time while at most one clock is wrong is unchanged.
- The second that it allows is shorter than the slowest simulated disk. That can fail a right run, but cannot pass a wrong one. No test pins the seed or the allowance.

## The expected failures

| test | verdict |
| --- | --- |
| `known_issue_a_copy_never_gains_on_a_shard_that_outgrows_its_largest_pages` | It is deterministic, and was seen to fail at its last assertion, with node 3 still lagging. Its pattern, `" rounds"`, is too loose: it also matches "assertion failed: rounds > 0", which means that no copy began. `"failed: after"` would match only the right one. |
| `known_issue_two_nodes_on_foreign_folders_write_to_them` | By reading, it fails for its reason: a node begins to write at a peer's first message, and only one assertion has the expected words. It runs real processes, but gives them five tries and 62 s in all, so a flake is unlikely. |
| `known_issue_events_behind_a_watermark_at_the_end_of_time_depend_on_timing` | By reading, it is deterministic. Its control differs only in the time of the leap, and passes. Missing rows would fail with another message. |
| `expired-offset-before-a-loss-gives-no-error` | It was broken as stated in six runs of six on a busy machine. It first checks that the offset gives an error without the loss, and `node vouch` returns only when the loss has committed, so the last fetch races nothing. |

## A stall that the review found

A shard of three commits nothing, not even a trim, while one follower is full and behind, and the link from the leader to the other follower is cut in that direction only.
In the simulator it stood still for all of the 50 s that were watched. If the other follower is stopped instead, the full one defers its copy and the shard goes on.
In like runs during a move, the waiting record was committed once the link was mended or there was room.

By reading, `counted_on` in `node/src/replica/disk_full/admission.rs` takes a follower for absent only if it is silent. One that hears nothing still sends, so the leader keeps counting on it, and never tells the full follower that it is needed.

To see it, begin as `deferred` in `sim/tests/simulator/deferred_copies.rs` does, let four seconds pass, call `stage.cut(LEADER, LARGE)` in place of the stop, and publish a record. This review did not fix it.
