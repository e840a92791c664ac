# Java never added its partitions after a failover

**Found by** CI, in `test_they_are_whole_while_leaders_are_killed_and_paused_and_partitions_move` of the Kafka clients' suite. No release had it.

**How it showed.** After a leader was killed or paused, the Java producer committed nothing for 120 s. Six more runs of that test passed. With four Java producers and one fault after another, five of six clusters had a stuck producer within 30 faults. Each sent two `AddPartitionsToTxn` requests in turn, and got `CONCURRENT_TRANSACTIONS` for both without end.

**Cause.** By the [rule against late requests](delayed-produce-makes-an-aborted-record-visible.md), a new coordinator refuses a request on a connection that is older than its lead, and takes the retry. It remembered only the last request that it had refused. If Java meets more partitions while one request is unanswered, it queues a second and repeats the two in turn. So each made the coordinator forget the other.

**Fix.** It remembers the last 16 refusals since it took a request, each with its connection. Offsets and registrations go by the same code.

**Test.** `a_retry_is_taken_although_another_request_was_refused_in_between`. With the fix, the same load met no stuck producer in six clusters, after 143 faults in all.

**Cost.** Up to 256 bytes for each series of requests whose last one was refused.
