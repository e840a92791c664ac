# `stream read --follow` missed partitions that were added later

**How it showed.** In `stream-read-misses-new-partitions`, a job's start grew `charges` from one partition to eight, and the command went on printing only the first.

**Cause.** It looked the stream up once.

**Fix.** It looks again every two seconds, and reads new partitions from their start. It fails if the stream is deleted.

**Test.** `a_follower_reads_the_partitions_that_its_stream_gains` in `tagline/tests/control/printing.rs`.

**Cost.** A follower fetches the catalog every two seconds. Records of added partitions are in order within each, but not against those of the earlier ones.
