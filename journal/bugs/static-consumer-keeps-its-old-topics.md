# A restarted static consumer kept an assignment that no longer suited it

**How it showed.** In `static-consumer-keeps-its-old-topics`, a consumer restarted with another subscription read the old topic. In `restarted-static-consumer-never-reads`,
a restarted leader never read a topic that was created later.

**Cause.** A restart kept the member's place whatever it subscribed to. A restarted leader was told that another led, so nobody watched the group's topics.

**Fix.** A restart with other topics starts a rebalance. A restarted leader is told that it leads. Its assignments are dropped if they cover the partitions that the members
hold, and start a rebalance otherwise. The creation of a topic also starts one in the groups that name it.

**Tests.** `a_static_member_that_restarts_with_other_topics_gets_a_new_assignment` and
`a_restarted_leader_knows_that_it_leads_and_has_the_partitions_dealt_again_if_they_changed` in `kafka/src/groups/tests.rs`.

**Cost.** A restarted leader runs its assignor once. One that withholds partitions, as a cooperative assignor may, causes a rebalance.
