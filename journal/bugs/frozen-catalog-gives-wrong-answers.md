# A node with a frozen catalog gave wrong answers

**Found by** the case `frozen-catalog-gives-wrong-answers`, which was written to look for [one mistake](cut-off-node-answers-404-for-a-new-job.md) everywhere.

**How it showed.** A node was cut off while the others confirmed edits. Its DescribeConfigs gave an old retention and described a deleted topic, and its validate-only edits were judged wrongly.
Commands that reached only that node said that there was no such stream or partition, and showed old lists as if they were current. So did the console's list of streams.

**Cause.** All of these answered from a copy of the catalog that nothing had confirmed. IncrementalAlterConfigs even made its edit of `cleanup.policy` from such a copy.

**Fix.** Those Kafka requests and the console's list use a confirmed catalog, or give a retriable error. A command denies a name only by the controller's catalog. If it gets none in two seconds,
it goes on with another that has the names which it needs, and says that this may be out of date. Produce, Fetch and the requests for offsets still answer `UNKNOWN_TOPIC_OR_PARTITION`, at which clients ask for metadata and retry.
A request for the metadata of all topics lists those that the node knows, since consumers must work without the control shard.

**Test.** The case.

**Cost.** A topic's settings cannot be read through Kafka's API while the control shard is down, and each such request takes a round of that shard.
