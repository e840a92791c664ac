# Old librdkafka stopped following leaders once the log's time was put back

**How it showed.** [A review](../reviews/rising-epochs-and-the-next-second.md) found that librdkafka 2.1 to 2.7 ignored new leaders after `clock accept` had put the time back.
By reading, it also found that a consumer would be refused once its partition's epoch had saturated, after up to 1,024 moves.

**Cause.** Those clients were told epochs that rose with the shard's clock, and were refused until they had seen a rise.

**Fix.** Both rules were deleted in `b783e573`. A leader's epoch now depends on no reading of the log's time, and no fetch waits for one to rise. The advice to restart such clients was left over, and is gone too.
In one run, the time was put back by two hours and each node was then stopped in turn. Consumers with 2.1, 2.3 and 2.6 read every record.

An epoch still saturates after 1,024 moves of one partition. It then stays level and never falls. Clients drop only metadata with a lower epoch, so they should still follow leaders, without the help of hints.
That is by reading, and was not run.
