# One ListGroups could hold a node's Kafka thread for minutes

**How it showed.** In the case `one-request-freezes-the-kafka-door`, a user with no rights sent a filter of eight million states to a node with 10,000 groups. No record was acknowledged there for over 30 s.

**Cause.** The whole filter was searched for each group.

**Fix.** The filter is made into a set once. A list that long is now also [refused when it is decoded](small-requests-take-gigabytes.md).

**Test.** The case itself, which CI runs. The bug is one of time alone, so it has no deterministic test.

**Cost.** None.
