# A client that is pinned to a version of Kafka is hung up on (partly open)

**Found by** a model that read public bug reports of other Kafka-compatible brokers, and tried them on release 0.5.0.

**How it shows.** A client that is told which Kafka it talks to asks for no versions. Sarama at version 3.9 sent Produce 11, and with `acks=0` it lost records that it took for sent.
kafka-python with `api_version` cannot create a topic from 2.4, and never joins a group from 2.5.

**Cause.** The versions that a node serves match no release of Kafka, and it hangs up on any other.

**Fix, in part.** Produce 11 and 12 are served. They differ from version 10 only for transactions, and their bytes are the same.

**Test.** `a_producer_that_is_pinned_to_a_recent_version_loses_nothing`.

**What remains.** Produce 13, which names topics by id, and the newer versions of the other APIs. There is [a draft](../kafka-versions-draft.md).
