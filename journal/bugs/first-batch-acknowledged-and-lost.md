# Once a shard had forgotten a producer, others could begin a partition with their second batch, and the first was lost

**How it showed.** A producer's first batch was refused for now, and its second was stored. librdkafka takes that for an acknowledgement of both.
The cases are `first-batch-acknowledged-and-lost`, `forgotten-producer-loses-batch` and `forgetting-one-producer-unorders-others`.

**Cause.** The table could not tell a forgotten producer from a new one, so it let every id below the highest forgotten one start at any sequence.
It also forgot every summarised producer after 15 minutes, however much room it had.

**Fix.** A producer always begins a partition at sequence 0. One that may have been forgotten, and sends another, gets `UnknownProducer`, and
[the door](producer-dies-when-topic-is-made-again.md) has the client take a new epoch. Idle producers are forgotten only when the table is 75% full,
the idlest first and down to 60%.

**Tests.** The three cases no longer make the table forget, so they are weak evidence. These do make it forget:
`forgetting_some_producers_lets_no_other_begin_a_partition_with_its_second_batch`, `simulate producers`, whose tables hold twelve producers, and the
scene `idle` of the case `three-clients-outlive-their-numbering`, with 200,000 producers and all three client libraries.

**Cost.** A shard with many short-lived producers now stays 60% to 75% full, so its checkpoints are larger, by estimate up to 35 MiB. The table's encoding changed.
A forgotten producer needs one more round trip, and with librdkafka it may have one batch fail.
