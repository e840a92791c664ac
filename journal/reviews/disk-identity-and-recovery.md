# Disk identity and recovery

A review of [disk ids](../disk-identity.md), [recovery](../recovery.md) and the [upgrade from format 18](../formats.md), by a model that wrote none of them.
It looked for a lost acknowledged record, or a silent skip, within the [assumptions](../../docs/guarantees.md#what-is-assumed). It found four. Two are fixed, one is open, and one is now an assumption.

## A node that was asked back started its shard afresh (fixed)

The argument for disk ids takes it that a named disk still has its entries. But a node that leaves a shard deletes its replica, and the shard's old entries go on naming its disk.
If it was asked back while the real voters missed their mounts, it took part in the group of the past. That group elected an empty or old log and reported the move as done, and the real disks then deleted their replicas.

On real processes, with one copy of each shard, one missed mount during a drain lost 2,966 of 9,000 records for good. The catalog's commit point stopped the shard, but not the deletion. Now all 9,000 are left.
The simulator showed the same election with three copies, both for two founders and for one former voter beside a laggard (`sim/tests/simulator/asked_back.rs`).

A shard's placement now records that a move has ended, and an empty replica of such a shard ends its poll only on a leader's answer. It was given its vote with entries, so no healthy group needs it to elect one.
Format 18 did not record moves, so for its shards the rule holds from their next move on. If the voters' disks are really gone, `tagline recover` says what is lost.

| other fix | why not |
| --- | --- |
| Apply the rule only while some holder is not a known voter | This was built first. Random moves and swaps of disks then lost records in 91 of about 2,400 seeds: a node can come back on a mount point, and have its emptied disk mounted later. Without that condition, none of 1,800 did. |
| Apply it to every empty replica | No new shard could elect its first leader. |
| Keep a note of the deleted log's end in the store | It is as safe, but every removed shard would stay in the store. |

`swapped_disks.rs` had never moved a shard, and the random runs do not move one onto a majority of unmounted nodes. It now has a run that does both.

## A recovery can lose a move, and hide later records (open)

[Its page](../bugs/recovery-loses-a-move.md) has the numbers. `status` called that cluster healthy, and now warns.

## One clock of two set the jump in offsets (fixed)

The median of two survivors' clocks was the later one. With that one eight hours ahead, a restore after the recovery went on 118 billion offsets *below* those that a consumer had read.
librdkafka noticed by the leader epoch, but a library that checks none would skip. A recovery now goes by the earlier clock, and still by no less than the log's time. A lone survivor's clock must be right.

## Banned disks can revive the old history (assumed)

Node 1 is recovered alone, acknowledges 50 records, and stops before the others are replaced. Nodes 2 and 3 then boot on their banned disks. Only node 1's disk knows of the ban.

- If node 1 stays off, `tagline recover --lost 1` says that nothing may be lost, and loses those 50.
- If node 1 misses its mount, the old group goes on by itself. It acknowledged 50 more, which were lost when the mount came.

No node can tell these runs from those without the first recovery, since every folder that runs is the same. The plan and the assumptions now say that a banned folder must be emptied before its node starts.

## What held

- Folders of the released build, killed with one replica behind, then upgraded. All records were left after `recover --lost` (800), after two missed mounts at once (600), and after two in turn (800).
  The banned folder of format 18 exited. `--lost` refused a plan that rested on a superseded disk.
- 1,800 simulated runs of 50 faults each, with one, three and five copies: swaps of disks, power cuts, partitions and moves of replicas. In half of them, 1,260 plans that promised no loss were confirmed. No leader lacked a committed record.
- Billing, after each of its two shards was recovered from a laggard: the tasks that had read lost records stopped, and said why.
- By reading only: a disk that is enrolled a second time, an enrolment in an uncommitted tail that a plan relies on, and a late request to enrol an earlier disk.

Not tried: `init` and new shards beyond their own tests, a secured cluster, and a recovery of the control shard whose catalog no node remembers.

## Are the assumptions allowed?

One is allowed if it takes a majority of a shard's disks, rewound or corrupted memory, most clocks at a wrong rate, a loss that an operator confirmed, or two runs that no node can tell apart.

| assumption | verdict |
| --- | --- |
| A minority of disks; folders that are all copied back | Allowed: a majority. That a missed mount counts as lost beside a rollback has its two runs in the journal. |
| Memory is neither rewound nor corrupted; most clocks run at the right rate | Allowed. |
| A retry can be told from a new batch | Allowed: two runs. |
| `init` only for a new cluster; no majority on another cluster's folders | Allowed: two runs, and a majority. The first holds only while no node of the old cluster runs. If nodes that joined later do, founders could in principle hear of it. |
| A confirmed recovery, and `shard skip --force` | Allowed, but it does not cover records that are acknowledged after a lost move. |
| Clocks that look right are right, and the right clock for a restore | A wrong setting is not a wrong rate, and a restore trusts one machine. They pass only as two runs that no node can tell apart. |
| fsync works, and members are honest | On neither list. They are Raft's own model of faults. |
