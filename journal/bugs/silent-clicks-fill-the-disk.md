# After an outage of clicks, full disks refused the one record that would have freed them

**How it showed.** In the cases `silent-clicks-fill-the-disk` and `silent-clicks-partition-locks-out-its-producers`, billing leaves impressions in the log while
clicks are silent, until the disks are full. When the clicks came back they were refused for ever.

**Cause.** A full disk refused all producers alike, although the job reads the impressions only once a click or a heartbeat has moved its watermark.

**Fix.** While space is low, a leader still takes the batches of a partition that is a job's input and that a job has read to its end, as its hold shows (`node/src/replica/disk_full/awaited_input.rs`).
The other batches of the same command are refused one by one. Each stream has an allowance on each shard, of a 32nd of the room that is kept in reserve, and each partition has a 16th of that for itself, so no busy input uses up a silent one's.
When half of the room for markers is gone, on the leader or on a follower that it counts on, only the partitions' own allowances are left, up to an eighth of the reserve for the whole node.

Earlier versions looked only at the leader's disk, so input could fill followers until markers were refused; ended the exception once markers had used half of their room; and refused a whole command for one unread partition.

**Test.** `crates/sim/tests/simulator/awaited_input.rs`.

**Cost.** On a full disk, producers of a job's input may use most of the room that was kept for markers. Nodes tell each other of one more level of fullness, `DiskSpace::VeryLow`.

**Limits.** The room is finite. Once markers are refused too, or a partition has spent its allowances before the watermark has moved far enough, an operator must make room. A new leader starts with fresh allowances.

**Why no fix is possible for the rest** (`known_issue_a_silent_partition_is_refused_again_once_it_has_spent_its_room`). A producer that comes back sends its backlog in order, and no state may go until that has moved the watermark.
Each record that is acknowledged must be kept for its stream's retention, since other consumers may need it. So for any room there is a backlog that does not fit. Deleting read input early would trade this stop for a loss of acknowledged records.

**The cases' workloads.** For a while both had a grace of 2 s and paused between bursts, so that young state never filled the disks. They now have no pauses, and a grace of 30 s.
Their first workloads had short ids and large unused fields. Those were run again, and no longer fill a disk, because billing now reads on beside a silent partition.

The fix that gave clicks more room [was taken out again](young-state-fills-the-disk-for-good.md#the-fix-was-taken-out-again). Both cases keep the harder workloads, and have the easier ones with `--aged`.
With the harder ones, `silent-clicks-fill-the-disk` held. In `silent-clicks-partition-locks-out-its-producers` the click was charged, but impressions stayed refused, which is that open bug.

**Traced.** In that case the clicks are taken and charged, so the fix above works. What then fills the disks is state that is at most 22 s old, of a promised 32 s, which no job may drop by default.
`silent-clicks-fill-the-disk` ends with the same full disks, and by reading it holds only if its last ten impressions fit in what was left of their partition's allowance.
Both now start billing with [`when-full=shorten`](../room-for-state.md), and their workloads are unchanged. With `--aged` they use the default.
