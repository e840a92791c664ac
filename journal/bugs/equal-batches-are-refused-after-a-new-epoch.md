# A producer whose batches are all equal is refused from its next epoch on

**How it showed.** An application sends the same value with the same timestamp, such as a tick stamped with the start of the day. Then any one of its records fails, on any partition.
From then on each tick fails with `UNKNOWN_SERVER_ERROR`, until the application sends that partition something else or is restarted. Nothing is lost in silence or doubled.
Timestamps from the clock do not meet this. Java did not either, before its batches [got a checksum](java-doubles-behind-an-expired-batch.md).

**Cause.** The failure makes the client take a new epoch. The next tick begins that epoch and equals a stored batch, so it is [taken for a possible retry](new-epoch-doubles-a-retry.md).
The refusal makes the client take another epoch, and leaves the window as it was.

**Fix.** One such batch is, byte for byte, a retry. But Java and franz-go give up on an answer only by closing its connection. While that is open, they are done with each batch
that was acknowledged or refused for good on it. The door keeps track of that for each connection (`compat/acknowledged_batches.rs`). With a batch that begins an epoch, it tells the log up to which epoch and
sequence number the producer is done (`Part::settled`). The log compares no checksums if it has stored nothing beyond that, so a batch that came through another node meanwhile is still recognised.

- If the connection has acknowledged the whole of the last epoch, nothing is refused.
- Otherwise as many batches are refused as can have been unanswered, and the next is stored. That is five for franz-go and for unnamed clients, and five for each node for Java. A producer sends its oldest batch first, so no retry is left by then.

Counting alone would not do. With two such partitions, the refusals on each would keep forcing new epochs on the other.

**Tests.** `a_producer_of_equal_batches_goes_on_once_all_that_could_be_retries_have_been_refused` in `crates/tagline/tests/kafka/renumbering.rs`,
`an_equal_batch_begins_an_epoch_only_if_its_producer_is_done_with_all_that_is_stored`, and those in `compat/acknowledged_batches.rs`.
By hand, the Java client sent ticks to two partitions of one node, and a record that was too large between them. Before the fix all later ticks failed. After it none did, or five on each partition if the node had been restarted.

**Cost.** After a reconnection, such a producer's next epoch still fails that many batches on each partition, with an error. A part takes one more byte in the log, which changed format 17.
A connection keeps about 50 bytes for each partition that it writes, up to 20,000. This was not timed.

**What remains, and why no fix is possible.** librdkafka is refused as before. With `socket.max.fails=0` it lets a request time out, ignores its answer, and sends the records again on the same connection,
under a new epoch if another record has timed out. We saw 2.16 send one record under three epochs on one connection. It can do so any number of times, and nothing on the wire shows that setting. So take two runs. In one, each answer arrives and a new tick follows.
In the other the answers are held up, and the same stored tick comes again. The node sees the same requests in both. To store one would double it in the second run, and to acknowledge one would lose it in the first.
See `known_issue_a_librdkafka_producer_of_equal_batches_is_refused_from_its_next_epoch_on`.
