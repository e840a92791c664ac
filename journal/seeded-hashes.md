# Producers cannot choose keys that collide

The state index hashes with foldhash, under seeds that each process draws. The Kafka door's tables that are keyed by topic names are seeded too.

The index used FxHash, which has no seed. All keys of 16 bytes that start with one of its constants have the same hash, so a producer could
make every lookup walk all of them. A test in `state/src/index.rs` makes a thousand such keys.

We did not try the standard library's SipHash, which is stronger but does several times the work, twice for each impression. Foldhash does not
claim to resist someone who can time single lookups, and a producer sees only whole commits. The cost is in the table in
[unreadable-state.md](unreadable-state.md).

No output depends on the seeds, because entries are listed by slot or by chunk and never by the index. So the simulator still replays from
its seed. Producer ids are in ordered maps.

A native client could choose request numbers that collide, so that each of its subscriptions made the log's thread walk all the others. The tables that are keyed by request numbers,
subscribed tags, producers or groups' names are now seeded or ordered, and are sorted wherever their order could show.
The test is `request_ids_that_collide_under_an_unseeded_hash_cost_no_more_than_others`, in `crates/server/tests/cluster/many_subscriptions.rs`.
A shard's tables of tags and writers stay unseeded. A user can write only the tags that the catalog has given to streams, and can create no writer.
