# The pages of several snapshots, arriving together, filled a follower's disk, and trims could not commit

**How it showed.** As for [unsynced writes](unsynced-writes-not-counted-against-room.md). With only that bug fixed, 17 of the 864 variations still left the disk full for good.

**Cause.** A replica looked at the room when it asked for a page, and not when the page came. So every shard of a node could ask while there was room for one page. A real page has 1 to 8 MiB, and a
copy that commits need may go on until a sixth of the reserve is left. With the default reserve, that takes over twenty shards with the largest pages on one node. A small quota is overdrawn sooner.

**Fix.** A page is dropped if the replica would not ask for it now (`handle_copied` in `node/src/replica/repair/catch_up.rs`). It is asked for again when there is room.

**Test.** `a_follower_that_copies_many_shards_at_once_keeps_the_room_that_trims_need` in `sim/tests/simulator/full_disks.rs`.

**Cost.** A follower that is short of room may fetch a page again.

**What remains.** A page that repairs damage is counted only once the store has looked up which of its slices are lacking. Such pages are never enlarged, so it would take some 170 damaged shards on one node to use the last sixth of the default reserve.
