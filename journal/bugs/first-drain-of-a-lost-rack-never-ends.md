# The first drain of a lost rack never ended

**Found by** a review of the fix to rack placement, which had caused it. After a first fix, a stress test of 0.5.0 found two more ways into it.

**How it showed.** One rack of three dies. `tagline drain` of one of its nodes gave no answer, until the rack's other dead node was drained too.

**Causes.** Each time, a shard waited for the other dead node, so as not to give one rack most of its replicas.

1. With six nodes, the control shard must shrink to three replicas on two racks. The first fix let the drained node go.
2. With five nodes, the control shard has both dead nodes, and waited for the one that was not drained.
3. A drain just after the crash moved a replica to the rack mate, which still passed for alive. That newcomer was never replaced, so the drained node never left.

**Fix.** One rule, `Planner::is_given_up`, now covers all three. A shard does not wait for a dead node while a dead node of the same rack, which it has yet to leave, is being drained.

**What lost.** Giving the rack up for every shard, even those that the drained node does not hold, crowded racks needlessly. The random test of placement caught that.

**Tests.** `each_drain_of_a_lost_rack_ends_whenever_it_begins` tries every node of three layouts, at once and a minute after the crash. It failed before the fix.
The random test excused a crowded rack only if the drained node was still a wanted replica. It now also does while that node is leaving, since the third way has no other end.
