# Writes that waited for a sync stopped counting against a node's room

**How it showed.** A follower with a small disk came back and caught up on 32 shards at once. In 51 of 864 variations of that scene in the simulator, its disk filled to the last byte and stayed so.
Trims could not free it, since a full write-ahead log holds up the cut that would release its segments. With another node down, nothing committed. No record was lost.

**Cause.** The store took the bytes that it had queued, less those that it had synced, for what it had yet to write. The first count left out the roll call that starts each batch, and the second included it.
So the difference shrank with every sync, and was soon zero whatever was queued. This does not depend on the simulator's sizes: a real node got there after some thousands of syncs for each megabyte queued.
It then judged its room without what waited for the write-ahead log. That matters most under a small quota, or with a slow disk.

**Fix.** Each log counts whole pages when it closes a batch, and the same pages when it has synced it (`unsynced_bytes` in `store/src/wal.rs`).
All 864 variations recover with this and [the fix for copied pages](pages-of-many-copies-fill-a-follower.md). Neither is enough alone.

**Test.** `writes_that_wait_for_a_sync_count_against_the_room_however_many_syncs_came_before` in `store/tests/store/space.rs`, with real pages.

**Cost.** A nearly full node refuses producers earlier by what it has queued, as was always intended.
