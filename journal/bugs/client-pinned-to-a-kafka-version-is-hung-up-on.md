# A client that was pinned to a version of Kafka was hung up on

**Found by** a model that read public bug reports of other Kafka-compatible brokers, and tried them on release 0.5.0.

**How it showed.** A client that is told which Kafka it talks to asks for no versions. Sarama at version 3.9 sent Produce 11, and with `acks=0` it lost records that it took for sent.
kafka-python with `api_version` could not create a topic from 2.4, and never joined a group from 2.5.

**Cause.** The versions that a node served matched no release of Kafka, and it hangs up on any other, as Kafka does. No answer can be given in a version that is not known.

**Fix.** Every served API is served up to its newest version in Kafka 4.4. A first fix added only Produce 11 and 12, whose bytes equal those of version 10. That left Produce 13 losing records.

| API | Newest in 0.5.0 | Now | What the new versions needed |
| --- | --- | --- | --- |
| Produce | 10 | 13 | Topic ids. With `acks=0`, an unknown id closes the connection, as an unknown name does. |
| Fetch | 16 | 18 | Nothing. Their new fields are for KRaft's followers. |
| Metadata | 12 | 13 | Nothing. Its new error is never given. |
| OffsetCommit | 8 | 10 | Topic ids. |
| OffsetFetch | 7 | 10 | Several groups, and topic ids. It takes one turn to copy for all of its groups, and those beyond 16 MiB are told to ask again. |
| JoinGroup | 6 | 9 | The protocol's type, and a null name with an error. A restarted static leader is never told to skip its assignment, since that shows the coordinator whether topics were resized. |
| SyncGroup | 4 | 5 | It checks and returns the protocol. |
| LeaveGroup, InitProducerId | 4 | 5 | Nothing. InitProducerId 6 is marked as unstable, and is left out. |
| DescribeGroups | 5 | 6 | An unknown group is an error. |
| DeleteGroups | 2 | 3 | Nothing. Its new message stays null. |
| ApiVersions | 4 | 5 | It checks the ids of the cluster and the node. A restored cluster also answers to its first id. |
| CreateTopics | 4 | 7 | It describes the new topic. |
| DeleteTopics | 5 | 6 | Topic ids. From format 22 the controller is given the stream's space, so that a newer topic of that name is spared. Before that, one that is created again between the node's look-up and the edit is not. |
| DescribeLogDirs | 4 | 5 | Nothing. No directory is cordoned. |

**Tests.** `crates/tagline/tests/kafka/versions.rs`, of which one test fails when the protocol's library learns a version that is not served, and `a_topics_id_gives_no_more_rights_than_its_name`.
`tests/kafka-clients/test_pinned.py` pins franz-go, Sarama and kafka-python to four releases each. The other tested libraries cannot be pinned to a release that has format v2.

**Cost.** A client that negotiates now sends the newer versions too, so it names topics by id wherever it does so with Kafka 4.4.
