# A replica that had fallen behind never caught up with a shard of many partitions

**How it showed.** In `replica-never-catches-up`, a shard of 40,000 partitions took 14 MB a second, and syncs took 10 ms. A replica that was paused for eight seconds began one copy after another, and stayed out of sync.

**Cause.** A request named 64 tags, and two pages could wait for a sync. With little to copy of each tag, a round took one sync for every 128 tags, however few bytes that was. By its end the leader had dropped the entries that followed.
Full pages lose the same race wherever a shard grows by more than two of them in a sync, or by one in a round trip.

**Fix.** A request names as many tags as fill eight pages. Whenever the shard has grown by over two thirds of what the last eight pages brought, they are doubled, up to eight times their size.
The pacer now counts a shard's growth as it counts pages, with 64 bytes for each slice, so that it also gains on a shard of small slices.

**Tests.** The two that begin with `a_copy_gains_on_a_shard` in `sim/tests/simulator/lagging.rs`.

**What failed next.** A shard that grew by more than the largest page in each round trip still outran its copy. Once the largest pages were too small, a copy was allowed as many unsynced bytes as a follower is, 64 MiB by default. The expected failure still failed, and so it did with pages two and four times as large.
In that test the source's reads are as slow as the syncs, and only one request is out at a time, so the limit is one page in each round trip. With only the copying node's disk slow, the two larger sizes caught up, and the test's own did not.
So the change would only raise one of two limits, and put four times as much in front of the node's other commits. It was not kept.

**The second fix.** Once pages are at their largest, their number is doubled instead, up to half of what a follower may have waiting for its disk (`node/src/replica/repair/catch_up/window.rs`). Requests that are out together name different tags.
The window is also kept from one snapshot to the next, where each round used to begin with small pages again. `a_copy_gains_on_a_shard_that_outgrows_its_largest_pages` was the expected failure, and passes. The two parts were not measured apart.

Random seeds seldom need a second request, so they were also run with four requests forced on every copy. Then 14 of 500 stalled: requests that failed together each moved on to the next peer, and so came round to the same one.
They now count once, which `a_copy_with_many_requests_out_turns_to_another_peer_when_its_source_is_cut_off` checks.

**Cost, and what remains.** A replica that hardly gains can put 64 MiB in front of its node's commits, where one that gains easily puts 2 MiB. By default that is four pages of 8 MiB in each round trip, so the limit is four times as high, and is not gone.

**One busy partition.** A tag is copied a page at a time, so more requests did nothing for a shard whose growth is in one tag. The window is now shared among as many requests as the tags allow,
and a single tag gets all of it in one page. `a_copy_gains_on_that_shard_although_all_its_writes_go_to_one_tag` shows it. A first try capped a page at 32 times its usual size, and that test still failed.
Fetching ranges of one tag side by side was not built: a restart takes a tag's newest slice for how far it is complete.

**The race is gone in format 22.** A replica now [follows first](../following-first.md), so what it has to copy only shrinks. The expected failure became
`a_replica_catches_up_with_a_shard_that_grows_faster_than_it_can_be_copied`. The window and the floor remain for halted replicas, and for clusters in format 21.

**Halted and emptied replicas** were long listed as still racing, by reading. They copy their first snapshot before they follow, but that copy has a fixed end, and at the second they follow first like any other.
`so_does_a_voter_that_has_lost_its_disks_contents` in `lagging.rs` and `a_halted_replica_catches_up_with_a_shard_that_grows_faster_than_it_can_be_copied` in `server/tests/cluster/halts.rs` show that, with no change to the code.
One race is left for every replica. If the shard's *state* takes longer to cross the link than the leader keeps its entries, which is for 64 MiB of growth, it takes one snapshot after another.
