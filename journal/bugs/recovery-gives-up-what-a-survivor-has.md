# A recovery gave up records that a survivor had

**Found by** reading, before any release had it. It needs most of a shard's disks to be lost while a replica [follows first](../following-first.md).

**How it showed.** The best log was that of a voter which was still copying. Another survivor had all 400 old records but the newest, and was leaving the shard. After two runs of `tagline recover`, 16 were left.

**Causes.** There were four ways to the same loss.

- A survivor that was leaving got no entries after the recovery. Asked for a range that ended beyond its state, it said that it lacked the whole range.
- It was no member either, so the move could end, and it then deleted its replica.
- A lone survivor's gaps were given up as the plan named them. But a gap is only a bound: it is narrowed once a second, and after a restart it may be damage with intact slices in it.
- "Lone" meant that the others had no log. A voter that copies before it follows has none, and may have most of the records.

**Fix.** There is now one way to give slices up, which is the proof that damage needs: each holder has searched its store and says that it lacks them.

- A leaving survivor becomes a learner, and stays one until the leader is whole. It gets a snapshot like any other, applies the entries that its own log has, and notes its gaps.
- A replica that is behind serves a copy as far as it can.
- A banned disk is no holder, so the proof does not wait for the lost nodes.
- The command waits for the proof, and gives up only proven parts of the ranges that its plan named.

Serving the beginning and refusing only the rest would have cured the first cause alone. After a restart the survivor's last entries are not applied, and it would have denied having those.

**Tests.** `crates/sim/tests/simulator/salvage.rs`. The test of a survivor without a log passed before the fix too, because the copy happened to outrun the command.

**Cost.** A lone survivor's recovery takes one search for each range, at most a hundred a second.
