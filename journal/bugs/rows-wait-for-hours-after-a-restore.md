# A quiet partition held SQL's rows for as long as the backup was old

Fixed. A test of the operator's tools found it. The case is [`rows-wait-for-hours-after-a-restore`](../../tests/cases/rows-wait-for-hours-after-a-restore): two hours after its backup, a restored deduplication wrote none of 64 rows in 76 s.

Records carry a watermark over a leap once that has lasted, but a quiet partition followed its ticks only by the steady time, which catches up at double speed.
A tick now starts the same wait, and then counts by its logged time. A tick from another shard than the partition's still counts by the steady time, since two shards' logged times can be far apart after a leap.

The first attempt changed only sources that follow the log's clock without an idle timeout. The case still failed, because these queries have a timeout of zero. [`rows-of-several-shards-wait-after-a-restore`](../../tests/cases/rows-of-several-shards-wait-after-a-restore) has three shards.
