# A long search by time gave a wrong offset, or froze the node's Kafka clients

**How it showed.** In `time-search-stops-short`, a record from the future had been trimmed, and ListOffsets gave whichever record lay 16 MiB into the partition.
In `search-by-time-freezes-the-kafka-door`, one user declared a false time for a batch, wrote batches that unpack to 32 MiB each, and held the Kafka thread with one request.

**Cause.** The log knows only the greatest timestamp so far, so a search may have to read on from where the index points. That reading was limited by stored
bytes, returned a guess at the limit, and unpacked on the only Kafka thread. The time in a native publish was not checked.

**Fix.** `kafka/src/partitions/time_search.rs` reads until it has the answer. It unpacks on a blocking thread, and a node's searches take turns of about 1 MiB
with one buffer. On a secured cluster, the time of a user's batch is taken from its records.

Our copy of that case now also has a record from the future trimmed, so that it still reaches the long search.

**Tests.** `a_search_by_time_goes_as_far_as_it_must_after_a_late_record_was_trimmed` in `tagline/tests/kafka/fetch.rs`, the two in `time_search.rs`, and
`a_batch_is_indexed_by_the_times_of_its_records_whatever_its_writer_declares` in `tagline/tests/security/native.rs`.

**Cost, and what remains.** Such a search takes as long as reading the partition up to the answer. On a very large partition a client may time out first. The node remembers how far it has come,
so the next attempt for that time or a later one goes on from there (`a_search_goes_on_from_where_one_for_no_later_time_has_found_nothing`). A search for the greatest timestamp still starts again. A user's native publish is validated twice.
