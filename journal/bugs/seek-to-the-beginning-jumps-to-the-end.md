# A seek to the beginning went to the end

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `seek-to-the-beginning-jumps-to-the-end`.

**How it showed.** librdkafka did so 10 times of 10, on a busy topic that had reached its retention.

**Cause.** It seeks by the log start of its last fetch, which was up to 5 s old, while retention trims every second.

**Fix.** A fetch gives -1 as the log start for 10 s after the start has moved, so the client asks ListOffsets.

**Test.** `fetches_do_not_name_a_start_that_is_on_the_move`.

A trim could still come [between that ListOffsets and the fetch](seek-that-races-a-trim-jumps-to-the-end.md).

**Cost.** Fetched partitions are described every second, where it was every five.
