# A disk with no byte left cannot free what was written since its last cut

**How it showed.** About one seed of `simulate room` in a few thousand ends with a node that stays full although everything is trimmed, so that a move or a commit that needs it waits. No record is lost.
Which seeds do changes with every change to the store. Seeds 373 and 3397 each have.
At `27585ac`, seeds [373](wiped-follower-has-no-room-for-its-copy.md) and [9373274](room-run-ends-on-full-disks.md) fail for other reasons.

**Cause.** Segments are released when a cut is saved, and a cut waits until the write-ahead log is synced up to it. If the disk refuses that write, trims free only what an earlier cut covers.
The test shows this. No seed has been confirmed to fail because of it.

**What was tried.** Two ways to use up the reserve are closed: [unsynced writes](unsynced-writes-not-counted-against-room.md) and [copied pages](pages-of-many-copies-fill-a-follower.md).
A third was found later. In seed 226340694720610 at `c26822c9`, a lone node with a disk of 300 KiB restarts over thirty times. Each restart takes about 4 KiB, until its shards cannot commit the first entry of a term.
Each start begins a segment, and wrote 64 pages of zeros ahead in it to make syncs faster. A full disk now does without them, so a restart takes only the pages that it writes:
128 bytes in place of 4,096 in `restarts_on_a_full_disk_do_not_use_up_the_reserve`.
With real sizes the simulator came nowhere near the end of the reserve, but another program can take it. Making room on the disk ends the wait.
A cure would be a cut at the last synced batch, which needs the shards' state as of that batch. It has not been tried.

**Test.** An expected failure in `store/tests/store/space.rs`.

**On 2027-01-09,** [a ballast file](../ballast.md) cured this, unless the disk is filled before the node has made that file, or the file is used up.

**The ballast is now always there.** Another program could take over 8 GiB at one stroke, before the node had made one. So a node on a roomy disk keeps one too, of about an eighth of its files, and at least 256 KiB.
The expected failure is now `so_it_does_if_a_roomy_disk_is_filled_at_one_stroke`, with the same body. [What remains](../ballast.md) is a program that goes on taking all that the node frees.
