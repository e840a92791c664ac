# A shard that is added on two nodes that are still making up for lost disks does not start

**This is open.** `known_issue_a_shard_starts_once_two_wiped_founders_have_caught_up`, in `crates/sim/tests/simulator/doubtful_founders.rs`, shows it. No record is lost.

**How it shows.** Two nodes that share no shard are wiped. Before they have caught up, a shard is added on them and a third. Their old shards heal, but the new one has no leader until an operator vouches.
Had it been added after they had caught up, it would have started.

**Cause.** While a folder has its [note of a loss](unmounted-disks-of-one-shard.md), every replica that is made in it starts out as having lost anything. Two such replicas of three stop their shard.
The note goes only when no replica has a loss, so the new shard keeps both notes in place.

**What is left to try.** A founder in its first life could drop its doubt once its node's older replicas have all caught up. Or `tagline shard add` could wait for such nodes. Neither was tried.
Until then, run `tagline wait` after replacing disks and before adding shards.
