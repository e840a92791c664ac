# One large record stopped a partition's compaction

**Found by** the independent test of compaction on 2027-01-08. Its case is `one-large-record-stops-compaction`.

**How it showed.** A record of 9.8 MB, which its producer had packed below the limit, failed every pass.

**Cause.** The cleaner packed it again with a smaller window, and the chunk no longer fitted a record of the log.

**Fix.** What the fastest level leaves too large is compressed again with a window that spans the batch.

**Test.** `a_large_record_that_its_producer_packed_well_does_not_stop_compaction`. It was not seen to fail without the fix; the case was.
