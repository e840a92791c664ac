# One user's seeks queued in a node's store without limit

**How it showed.** In the case `native-calls-queue-without-limit`, a user who may see one stream sent millions of seeks. Four connections took a node to 1.1 GiB, and 16 or 32 to between 2.0 and 2.3 GiB, just under the case's limit. With the fix, 32 take it to 1.3 GiB. The case's other loads stayed near or under 1 GiB.

**Cause.** A leader limits the calls that wait for its log, but a seek then waits for the store, whose queue had no limit. Every other read of that node waited behind them. And the limit on calls left out the checksums with which a producer opens an epoch, so neither the backlog nor one entry's size was bounded for those.

**Fix.** While the store has 4,096 reads to do, a connection may have 16 queries among them, and further ones are refused as busy. The checksums count towards a call's size.

**Test.** `a_client_whose_seeks_pile_up_is_refused_and_another_is_not` and `the_checksums_of_an_opening_count_towards_a_leaders_backlog` in `crates/server/tests/cluster/many_subscriptions.rs`.

**Cost.** During such a flood, others' seeks are slower. All Kafka clients of a node share one connection to its log, and so those 16.
