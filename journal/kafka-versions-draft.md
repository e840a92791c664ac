# A draft that serves the API versions of Kafka 4.4

A client that is told which Kafka it talks to asks for no versions, and a node hangs up on one that it does not serve. The cure is to serve every version of each served API.
[kafka-versions-draft.patch](kafka-versions-draft.patch) is a start on that. **It has never been compiled, formatted or run.** It applies to `746943f5`, which is release 0.5.0.

| API | Newest version in 0.5.0 | In the draft |
| --- | --- | --- |
| Produce | 10 | 13, with topic ids |
| Fetch | 16 | 18 |
| Metadata | 12 | 13 |
| OffsetCommit | 8 | 10, with topic ids |
| OffsetFetch | 7 | 10, with several groups and topic ids |
| JoinGroup | 6 | 9 |
| SyncGroup, LeaveGroup, InitProducerId | 4 | 5 |
| DescribeGroups | 5 | 6 |
| DeleteGroups | 2 | 3 |
| ApiVersions | 4 | 5, which checks the cluster's and the node's ids |
| CreateTopics | 4 | 7, which describes the new topic |
| DeleteTopics | 5 | 6, with topic ids |
| DescribeLogDirs | 4 | 5 |

Its changes to topics' settings [have been carried over](bugs/setting-that-equals-its-default-is-forgotten.md). Leave those out when you apply it to a later commit, and check which versions that commit serves already.

## What it lacks

- DeleteTopics by id uses `Edit::DeleteStreamInSpace`, which does not exist. That edit is to spare a new topic of the same name, and needs a new format.
- For several APIs it only raises the announced version. Nobody has checked each one's new fields and errors against Kafka's.
- It has no new tests. `fuzz.rs` demands a request in each API's newest version, so it needs ones that name topics by id. Rights must be tested for those too.
- Each library must be tested both pinned and negotiating. The newer versions change what a negotiating client sends, and `crates/kafka/src/compat` tells some libraries by their versions.
- OffsetFetch 8 must take `turn_to_copy` once for all its groups.
- Produce 13 may change what franz-go does when a topic is deleted and created again.
- The table of versions in `docs/kafka.md` is unchanged.
