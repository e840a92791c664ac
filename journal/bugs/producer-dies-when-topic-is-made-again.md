# A librdkafka producer died when its topic was made again, or the cluster was restored

**How it showed.** In `producer-dies-when-topic-is-made-again` it retried for 75 s, and then had a fatal error for all its topics.

**Cause.** Its numbering went on where the partition had none. After 100 excuses it got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for its oldest batch.

**Fix.** Kafka takes any sequence here, which [loses first batches](first-batch-acknowledged-and-lost.md). So the client has to take a new epoch. Java and franz-go do at
that error. For librdkafka the door (`compat/sequence_errors.rs`) excuses the batch nine times and then has it fail alone, after which librdkafka takes a new epoch too.

**What was tried first.** librdkafka also takes a new epoch at `UNKNOWN_PRODUCER_ID`, and then no batch fails. But it dies unless that is the first error that the batch meets.
The door sent it where a first try seemed certain: after a stored batch on the same connection, or once the node had led for six minutes. The audit's runs 804 and 810 ended their
producer all the same, under changes of leader. Forgetting what a connection had stored at each such change left stale metadata, moves and broken connections. A node cannot know
what a batch has met elsewhere, so librdkafka is no longer sent that error at all.

**Tests.** `librdkafka_that_was_forgotten_or_whose_topic_was_made_again_gets_no_fatal_error`, and the scenes of `three-clients-outlive-their-numbering`.
A connection that wrote over 20,000 partitions used to lose its count of tries, and be excused until its records timed out:
`a_gap_of_librdkafka_ends_although_it_writes_more_partitions_than_are_remembered`.

**Sparing the batch.** librdkafka also takes a new epoch if a batch *behind* its oldest is called out of order, and then sends both again. So at the oldest's ninth try, the door says that of any batch behind it.
In `busy-producer-outlives-its-numbering` a record failed without this, and none does with it. The test is `a_gap_of_librdkafka_is_excused_although_nothing_has_changed_but_not_for_ever`.
It helps only if some partition's oldest batch has fewer than five records, because librdkafka counts records against its limit of five requests in flight.

**Cost.** Otherwise, a librdkafka producer that was forgotten, or whose topic was made again or restored, reports one batch as failed after about seven seconds. That batch is not stored.
The new epoch needed [a fix of its own](new-epoch-doubles-a-retry.md).
