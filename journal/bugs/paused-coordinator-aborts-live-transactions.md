# A coordinator that woke from a pause fenced live producers

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** 8 to 51 of 200 commits got `PRODUCER_FENCED`, with no rival and no timeout. Real Flink lost 63 of 53,915 records so.

**Cause.** An old `InitProducerId` waited in the paused node's socket. The node woke, still believed that it led, and its client of the log took the step to the new leader.

**Fix.** The steps that a producer asks for are offered only to the node's own replica, which refuses them once it is deposed. A request also ends with the term in which it began. If the node has won the lead back, the request's connection is older than that lead, so it is refused as late.

**Tests.** The case, and `a_coordinator_that_wakes_from_a_pause_does_not_fence_a_producer_with_its_old_request`.
