# Clients that stuck on "Unknown partition"

Finding 4 of [the audit](audit.md): after quick failures, 8 of 816 librdkafka clients that only asked for offsets never got any again.
Two fixes had failed. Both assumed that a node had left a *live* leader out of its metadata.

## The cause

It is in `rd_kafka_topic_partition_list_get_leaders`, in librdkafka's `rdkafka_partition.c`. If the cached leader of a partition is -1,
or is a broker that the client no longer has, that is "a permanent error", and the topic is not asked about again. A producer or a
reading consumer refreshes its topics by itself. A client that only asks for offsets has none, so its cache lasts 15 minutes.
And any answer that omits a broker makes the client drop that broker, whichever topics the answer was about.

So two *true* answers were enough, and each could be had at will:

| told | then |
| --- | --- |
| the leaders of topic A; later, asking about B while a node is dead, the nodes that are alive | stuck for A's partition on that node, after it has returned |
| "no leader", during an election | stuck for those partitions |

## Options

- **List every node to everyone.** Java's admin client asks every listed broker for its groups, so it would wait for a dead one.
  It does not cure the second case either. Not built.
- **Fail the whole topic while one partition has no leader.** librdkafka does not cache that. But its producers would stop on the
  topic's healthy partitions too. Not built.
- **Tell only librdkafka more.** It names itself in `ApiVersions`. It is told of every node that holds a shard, and where there is no
  leader, the node that answers stands in. Any node can give offsets. To a produce or a fetch it says `NOT_LEADER`, which clients know. Chosen.

## Result

Three nodes, six flurries of kills and pauses, and 24 new clients in each that start at random moments within it. The machine was busy.

| | stuck after the cluster had healed |
| --- | --- |
| before | 57 of 144 |
| after | 0 of 144 |

What remains is the client's own: it goes on asking a dead node for as long as that is down, and gets timeouts. An application that
renames librdkafka with `client.software.name` got the answers of old, [until it was known by its greeting](bugs/renamed-librdkafka-keeps-a-dead-leader.md).

Renaming it is also how the test in `tests/kafka-clients` was shown to fail, three times of three for each case. Its first version passed
even without the fix: it called `list_topics` for the topic, after which a client keeps that topic fresh by itself.

## Producers and readers that stuck

Finding 7: after a one-way cut had healed, a producer or a reading consumer stayed silent on one shard's partitions for minutes. It hit
3 of 30 audit runs, and none with a trace. The stand-ins above were the cause.

### The cause

It is a race in librdkafka, which we found by reading `rdkafka_topic.c`, and then in traces.

1. A partition is on its leader, A. A node that is cut off names itself, B. The client asks its thread for A to hand the partition over.
2. Before that thread has run, another answer names A. `rd_kafka_toppar_broker_update` sees that the partition is still on A, and does
   nothing. The hand-over is not called off. In one trace the two answers were 3 ms apart.
3. The partition is now on B, and its leader is A. `rd_kafka_toppar_leader_update` takes that for fetching from a follower, even in a
   producer. At each answer it logs "leader unchanged, not migrating away from preferred replica". Only another leader, or none, ends it.

"No leader" in place of B is harmless: the partition is parked, and a parked one is always moved.

Our first reproduction showed nothing. It looked only after the last of ten cuts, and a cut can free what an earlier one has caught. It
also left the clients all the cores, and the race needs a thread that is late.

### Options

- **No stand-ins at all.** Finding 4 would return. And it is not enough, since a node may name a leader that has just been deposed.
- **Leader epochs, so that a stale answer is ignored.** That is Kafka's cure. But clients then validate their offsets by epoch, with an
  API that we lack, and a partition that moves between shards has no one series of terms. Not built then; [now](leader-epochs.md) there are.
- **No stand-in for a client at work**: one that has produced or fetched on this connection, or allows topics to be created, as a
  producer does by default. The second sign covers a producer's new connections. A consumer's new one can still get a stand-in.
- **Shake it loose.** A node that has been refusing a connection for a second says once that the partition has no leader. See
  `crates/kafka/src/compat/misrouted_clients.rs`.

We took the last two. The first makes the race rare, and the second ends it, whatever had caused it.

### Result

Four clusters of four nodes, each through six one-way cuts of 3 s. Each had 12 producers and 12 consumers on 48 partitions, held to three
cores. A client was *astray* if it logged the line above for 0.8 s on end. It was *stuck* if some partition moved no record from 2 s to
10 s after a cut had healed. The machine was very busy.

| of 96 clients | astray | stuck |
| --- | --- | --- |
| before | 45 | 38: 23 producers and 15 consumers |
| only shaking loose | 59 | 0 |
| both, twice | 0 and 0 | 0 and 0 |

All 38 had that line in their traces, at least 65 times since their partition last moved. So we saw no second cause.

What remains: a client that has settled on a node which then stays down cannot be told by it. Nor can a producer with `acks=0`, which
is hung up on at its first refusal. Both need the race first, and we saw neither. The tests are in
`crates/tagline/tests/kafka/misrouted_clients.rs`. They speak the protocol, since the race cannot be had at will from a real client.
