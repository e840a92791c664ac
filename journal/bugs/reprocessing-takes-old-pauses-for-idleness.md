# Reprocessing inherited the old job's sense of time

**Found by** the review of SQL and of replacing jobs, also in `reprocessing-a-jobs-output-closes-no-window`.

**How it showed.** A new job counted 90 sales, and one that reprocessed them counted 30. Over another job's output, a new job wrote 10 windows, and one that reprocessed wrote none.

**Cause.** Positions and watermarks were inherited only if the replacement kept them, but the progress in a writer's announcements always was. The new job also read the old one's ticks among the old records, and so saw pauses that a new job cannot see.

**Fix.** `Inheritance` (`dataflow/src/task/handover/source_watermarks.rs`) says for each input what a new task takes over, and positions, watermarks and announcements all go by it. From format 23 on, a partition that is read afresh saves the stamp of the handover, and no earlier tick moves its watermark.

**Options that were not taken.** A new space of ticks for `--reprocess` would not help an input that a replacement adds. That space also names the job to its readers, and holds its returned rejects.

**Tests.** Both cases.
