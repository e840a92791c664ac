# Consumer groups and producer ids

## The problem

Both need state that survives any node, and neither may depend on the control shard: running pipelines must go on without it.

## Groups

A group hashes to a data shard, whose leader coordinates it as a fenced writer of one local tag. The danger is a coordinator that has
been replaced and does not know: it could hand out a committed offset that is too old, or a second assignment for one generation.

A lease would avoid a write for each read, but would make safety depend on clocks. Instead there is one rule: **an answer waits until a
record appended after it was made is saved**, even if that record is empty. The log refuses a replaced writer's appends, so this proves
durability and currency at once. Heartbeats are exempt, as a wrong one only delays a member. The price is a commit for each
`OffsetFetch` or `DescribeGroups`, shared with all others that wait at the time. Neither is on a record's path.

Every logged change overwrites, so a snapshot is just the whole state written again as ordinary changes, followed by a trim. There is no
second format, and a snapshot that a crash cuts short is harmless.

Offsets are stored with their stream's space, so a topic that is deleted and created again does not inherit them, and nothing has to
tell the coordinators of a deletion.

## Producer ids

Random ids would need no state, but the log tells a new source from one that it has forgotten by comparing ids, so they should rise. A
counter on the control shard would stop new producers whenever that is down. A fence already yields a number that its shard never
yields again, so a shard and an instance name a block of 4,096 ids, for one commit.

That was not enough. A shard that is restored from a backup counts its instances again, and every new cluster counts from 1, while
producers keep running with the ids that they have. With eight librdkafka producers from before a restore and eight from after it, 16 records
were acknowledged and 11 stored: the others passed for retries. A block's number is now its instance plus its fence's stamp, in steps of 17 ms.
The sum still never repeats within one history. It can meet one of a lost history only if that had more fences than steps have passed since,
or while the log's time is behind, and then only by an exact hit. A random part would not have kept the ids rising.

## Checked against others

- The client suite was first run against Apache Kafka 4.4, where its group test failed: records went missing when a kcat was told
  to leave while they were flowing, apparently committed but never printed. The test now lets a member drain before it leaves.
- franz-go's own tests (v1.22.3, without those for transactions, share groups and SASL; many need no broker): 135 passed and 4 failed.
  Those that passed include its chained groups under range, cooperative and static membership. Two failures need `max.message.bytes`
  to be settable for a topic, one needs a `__consumer_offsets` topic, and one looks for its own source files.
