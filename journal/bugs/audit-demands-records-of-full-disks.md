# The audit demanded records of a shard whose disks it kept full

**How it showed.** Run 910 of [the audit](../audit.md#the-fourteenth-round) failed at `b90fd23`. Three producers of `street` each waited 120 s in vain, during the second `fill_uneven_disks`. Nothing was lost or stored twice.

**Cause.** The test was wrong. Nodes 3, 4 and 5 had the small disks, and were full within 20 s. That left four of the five shards with no majority that had room, so they refused producers, as is documented.
Shard 5 is on nodes 1, 2 and 3, and rightly went on. The fault pours until no partition takes ballast, in rounds of 2 MiB for each partition, and each round waits 2 s for the refused records to time out.
So shard 5 got 1 MiB/s, and took two minutes to fill the large disks. All that time the ballast kept the small disks full.

The sizes are drawn after the strikes of the first fill, whose number depends on timing, so the seed does not fix them. Two runs with the failed run's sizes and a trace of every round both failed in the same way.

- In most rounds, shard 5 took all 16 of its records, the other shards took none, and `status` called nodes 3, 4 and 5 full. So the trickle was steady, and was not a shard that refused on and off.
- The partitions in which `street` was waiting were on shards 1 and 4. Its partition on shard 5 was never among them.
- The writes were left waiting, and all were acknowledged about 2 s after the ballast was deleted. They had waited 129 to 148 s.

Nodes at the edge did have room [now and then](refuses-producers-before-it-reclaims.md), until the ballast took it. That added up to 20 s to the end of a fill.

**Fix.** The fault, its seed and the patience of 120 s are unchanged. A write now outlasts that patience only if, within the last 15 s, the ballast existed and every partition that it waits for had a majority of full replicas.
A node that calls itself full with a third of its quota free does not count. The rule is `lack_room` in `audit/uneven.py`.
[A review](../reviews/changed-tests.md#the-audits-tenants-on-full-disks) agreed that the old test was wrong, and closed two gaps in the new one.

**Test.** With those sizes the new check passed twice. It failed when the ballast was secretly kept for 20 s longer. With a scripted cluster and clock, it failed at 120 s if only a minority was full,
if a partition with room waited too, if nodes were wrong to call themselves full, or if the ballast had gone a minute before. These were tried by hand, and are not in CI. **Cost.** None.

Run 910 itself was then right, although its third fill lasted about four minutes. A traced run with the same sizes had the same steady trickle, after replicas had moved so that one shard had both large disks.
A fill of over five minutes would still fail that run, since the producers' own timeout would then end their records.
