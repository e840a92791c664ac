# One reader could take all of a node's memory, by subscriptions or by slow fetches

**How it showed.** In the case `one-reader-takes-all-memory`, a million subscriptions on each of eight connections took a node past 2.5 GiB. So did 300 Kafka connections that each fetched 16 MiB and were slow to read it.

**Cause.** Both had a limit for each connection only.

**Fix.** Subscriptions share 768 MiB, by an estimate of their memory, and beyond that the connections that have most are closed. Unread Kafka answers share 512 MiB. From half of that, a fetch gets 256 KiB or one batch, and beyond all of it the connections with the oldest answers are closed. Fetches also take turns to read from the log, for about 256 MiB at a time.

**Test.** The case, and the tests in `crates/log/src/net/client_budget.rs` and `crates/kafka/src/answer_budget.rs`.

**Cost.** A node takes about 740,000 subscriptions of one tag each, also if one connection makes them all. While many consumers are slow, all of that node's consumers get smaller answers. That was not measured. Fetches of history from a shard that hangs [delay those from other shards](hung-shard-holds-up-other-fetches.md) by a few seconds.

**What remains.** The budgets are fixed, and together they exceed the memory of a small machine. Slices that are queued for subscriptions inside a replica, and fetch sessions, are not counted in them.
