# A stopped job could miss the last watermark of the job before it

**Found by** reading, during the work on chained jobs, and listed as KI-58. It was not seen on real processes.

**How it shows.** A reader stops after a stream's last record, but before the announcement that brings that row's copy. The idle writer goes on announcing, and the copy is trimmed once it is older than the retention and not in the last MiB. The reader's last windows then stay open.

**Cause.** Announcements were kept for the records that a job had yet to read, and this job had read them all.

**Fix.** Those that follow the stream's last record now stay until every job that reads the stream has released its ticks beyond them (`controller/src/retention/round/announcements.rs`).
To have the writer repeat its last copy would need that to be stored, and a hold on each shard that announces would need more calls.

**Test.** `a_reader_that_stopped_just_after_the_last_record_keeps_the_announcements_that_follow_that`.

**Cost.** While a reader is stopped and the writer is idle, the announcements grow without a limit, as that reader's ticks do.
