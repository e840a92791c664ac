# One reader could take all of a node's memory, by subscriptions or by slow fetches

**How it showed.** In the case `one-reader-takes-all-memory`, a million subscriptions on each of eight connections took a node past 2.5 GiB. So did 300 Kafka connections that each fetched 16 MiB and were slow to read it.

**Cause.** Both had a limit for each connection only.

**Fix.** Subscriptions share 768 MiB, by an estimate of their memory, and beyond that the connections that have most lose theirs, with the error `TooManyTags`. Unread Kafka answers share 512 MiB. From half of that, a fetch gets 256 KiB or one batch, and beyond all of it the connections with the oldest answers are closed. Fetches also take turns to read from the log, for about 256 MiB at a time.

Three more things of that kind were found by reading. In the case `waiting-requests-take-all-memory`, 80 fetch sessions took a node past 2.5 GiB, and so did 335 padded JoinGroup requests that waited for a rebalance. They now share 512 MiB, beyond which the connections that hold most are closed, and the same loads take a node to about 320 and 190 MiB. And a shard copied each new entry for all its subscribers at once, before any budget could be applied. It now copies 64 MiB at a time, and the other subscribers read from the store in turn.

**Test.** The two cases, `crates/server/tests/cluster/many_subscriptions.rs`, and the tests in `crates/server/src/client_budget.rs`, `crates/kafka/src/response_budget.rs` and `crates/kafka/src/request_budget.rs`.

**Cost.** A node takes about 740,000 subscriptions of one tag each, also if one connection makes them all. While many consumers are slow, all of that node's consumers get smaller answers. That was not measured. The budgets are fixed, and together they exceed the memory of a small machine. Kafka's protocol has no way to tell a client why its connection is closed, so the reason is only in the node's log.
