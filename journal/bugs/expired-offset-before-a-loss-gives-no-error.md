# A consumer at an expired offset gets no error while records that were given up follow the trim

This is open. It is a cost of [another fix](job-starts-after-lost-records.md), without which such a consumer could be reset past every sound record.

**How it shows.** An operator gives up the oldest retained records of a partition. A consumer at an offset that expired before those is then moved to the oldest sound record, and is not told `OFFSET_OUT_OF_RANGE`.
It misses only records that are gone, but [the guarantees](../../docs/guarantees.md) promise an error.

**Cause.** A trim point is a stamp, and the offsets of the lost records went with them. So no node knows at which offset the expired records end and the lost ones begin.

**A fix is left to try.** A trim could record the first offset that it keeps. That changes the format, and has not been built.

**Test.** The case `expired-offset-before-a-loss-gives-no-error`, which is expected to fail.
