# Kafka Streams counted twice after a restore

**Found by** the independent test of operations at release 0.6.0. Its case is `kafka-streams-counts-twice-after-a-restore`.

**How it showed.** Streams 4.4 with `exactly_once_v2` was stopped for a restore, and started again on its state directory. It counted 31 for 21 records. With an empty directory it counted 21.

**Cause.** A clean stop leaves a checkpoint of the changelog's offset. After the restore that lies in the gap, so Streams kept a store with the lost updates, while its input offsets had gone back.

**Fix.** Streams empties a store and rebuilds it if its fetch of the changelog is out of range. An offset strictly inside a gap can only come from records that are gone, so its restore consumer is told that there (`kafka/src/compat/streams_state.rs`).
That alone does not reach it, since it fetches only if the changelog ends beyond its checkpoint. So its admin client is told the far side of a changelog's last gap, and an empty batch takes the restore consumer there.
Both clients are known by the ids that Streams gives them. Other consumers still get the next record, since that error would send them to the end.

**Tests.** The case, which no longer takes a warning in the manual for a pass, and `a_store_that_is_ahead_of_its_changelog_is_out_of_range_and_can_be_rebuilt`.

**Cost.** Each fetch of a restore consumer asks the shard once more. To skip that where the tail's cache knew of no gap was tried, and missed a gap that was newer than the cache.

**What remains.** A global store, and a table that uses its source topic as its changelog, keep the lost rows until those are sent again. Without exactly-once, Streams rebuilds over the old store, so a key that only lost records had stays.
