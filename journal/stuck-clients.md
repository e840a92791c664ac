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
renames librdkafka with `client.software.name` gets the answers of old.

Renaming it is also how the test in `tests/kafka-clients` was shown to fail, three times of three for each case. Its first version passed
even without the fix: it called `list_topics` for the topic, after which a client keeps that topic fresh by itself.
