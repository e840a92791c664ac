# When a Java producer's batch expired, the unanswered batches behind it were stored twice

**How it showed.** In `java-doubles-behind-an-expired-batch`, the Java client 4.4.0 stored 18 of 21 records twice, and reported each of those as delivered.

**Cause.** When a batch expires or fails, Java takes a new epoch and numbers that partition's unanswered batches from zero (`TransactionManager.handleFailedBatch`).
Its batches had no checksum, so nothing showed that these were retries.

**Fix.** Java changes only the header of such a batch, as franz-go does. So its batches get [the same checksum](new-epoch-doubles-a-retry.md), and one that begins an epoch and equals
one of the last five is refused with `UNKNOWN_SERVER_ERROR`. Java fails that batch, takes another epoch and goes on with the next. Nothing is acknowledged that was not stored.

**Tests.** `the_batches_behind_one_that_java_lets_expire_are_not_stored_again_under_a_new_epoch`, and the case, which holds without compression and with each of the four codecs.
Its control shows that an ordinary retry still has the checksum of the first try.

**Cost.** Those records fail with an unknown outcome although they are stored. Each batch of Java takes one more CRC, and about five more bytes in the log. This was not timed.
A producer whose batches are all equal, timestamps included, can have [some of them refused after a new epoch](equal-batches-are-refused-after-a-new-epoch.md). So can a summarised one whose timestamps are
[no later than one that it has stored](future-timestamps-shut-producers-out.md).

**What is left.** [A retry with five stored batches behind it](other-libraries-double-under-a-new-epoch.md) needed a fix of its own.
