# The backlogs of several shards, arriving together, filled a follower's disk, and trims could not commit

**How it showed.** One of 1,000 fresh seeds of `simulate room` failed, 229911066575348 at `cf11b6a`. With one node down, commits needed a follower that was short of room. It accepted a snapshot of each of three shards,
and the leader then sent it all the entries that followed. Its disk had no byte left, and producers were still refused after 30 seconds of trims. No record was lost.

**Cause.** A follower drops committed records once its space is critical. It asked its store, which learns of entries only at the end of the node's turn. So all the messages of one turn were judged by the room that there was before the first.

**Fix.** The node counts the entries that it has taken in this turn as written (`drop_backlog_if_full` in `node/src/replica/disk_full/admission.rs`). The first message of a turn is judged as before, so no entry waits for ever.

**Test.** `a_follower_that_takes_the_backlogs_of_many_shards_at_once_does_not_fill_its_disk` in `sim/tests/simulator/full_disks.rs`. The seed passes too.

**Cost.** None while a disk has room.

**Afterwards.** With 16 to 32 shards the simulator's disk could still fill, and stay full. That had two other causes: [unsynced writes](unsynced-writes-not-counted-against-room.md) and
[copied pages](pages-of-many-copies-fill-a-follower.md). It can still be full for a moment, since a rewrite may use the reserve, and gives it back if that is not enough.
