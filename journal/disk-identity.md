# Clusters and disks are declared

**Decision.** Only `tagline init` creates a cluster. Every data folder has a random id, and each shard's own log names the one disk that counts
for each node. The number that settled it: two missed mounts in a rolling reboot used to lose 200 of 200 acknowledged clicks without a
word. Now the shard stops and says why, and 1,500 simulated runs with 30 random faults each, half of them changes of disk, lose nothing.

## The problem

A node guessed from the look of its folder. If all founders' folders were empty, the cluster was new. If one was empty and its peers listed
the node, a disk had been lost. If a voter that was no founder had an empty log, a disk had been mounted late. Each review found a
sequence of mounts that the last guess got wrong, and each fix was another guess. Two of these needed no lost disk and no override:

- After a power cut, all three founders started before their volumes were mounted. They created a second cluster, which took 200 clicks that the real one never saw.
- Two nodes missed their mounts in turn, and each caught up on the bare mount point. The third was down while 200 clicks were charged. After the next
  boot all had their volumes, two of which were now old. The clicks were gone, and 50 ledger numbers were used again.

There are two questions, and one mechanism answers each.

## Is this disk this node's?

A folder's manifest names its cluster, its node and its disk id. The first two are checked [before the store is opened](cluster-identity.md).
The disk id is drawn when the folder is formatted, and again if damage is so bad that the store cannot tell what it has lost.

A shard is created on named disks: by `init`, by a restore, or by the controller from the ids that nodes have reported. Any other disk asks
the leader to *enrol* it, which takes one log entry. It makes no difference whether that disk is empty, superseded, or new to the shard.
`node/src/replica/rejoin/enrolment.rs` has three rules:

1. A disk takes no part in Raft until its enrolment has committed. It does answer polls, or its peers could not elect the leader that enrols it.
2. A disk never accepts the entry that supersedes it, nor a later entry or snapshot.
3. A candidate counts a vote only from the disk that its own log names.

**Why that is safe.** By the first two rules, an entry commits on a majority of the disks that the log before it names. Suppose that a candidate
lacks a committed entry, and take the first such entry. The candidate has all the entries before it, so by the third rule it needs the votes of a
majority of those same disks, or of disks whose enrolment is in its uncommitted tail. By the first rule those do not vote. So one of its voters
has the entry, and refuses. That holds for any choice of present and absent disks. If most of the named disks are absent, nobody is elected, nobody
is enrolled, and the shard stops until they are back.

That takes disks which keep their entries, and a node that leaves a shard deletes them. So an empty replica on a node that has left the shard before [waits for a leader](reviews/disk-identity-and-recovery.md).
At first the placement said only whether *any* node had left. One seed of the simulator's `growth` (191381486698568, at 7732d005) showed what that costs: a founder had received
nothing yet, another replica moved, two of five disks were wiped, and the three sound replicas elected nobody. The placement now lists the nodes that have left.

A leader proposes one enrolment at a time. So after a power cut, when nobody remembers what had committed, at most one disk is in doubt, and the others can decide.

## Is its history current?

A copy of a disk has the same id, so ids cannot show that a disk has been rolled back. For that, every replica still [polls its peers](returning-replicas.md)
when it starts. The poll now treats the answer of a disk that does not count like that of a damaged one. Logs from before a restore are told apart by the
[ids of their terms](bugs/old-disk-from-before-a-restore.md), and a shard that is rolled back whole by the [catalog's milestone](bugs/shard-rolled-back-whole.md).

## Creating a cluster

`init` first needs an answer from every founder, none of which may have a used folder or `--cluster-id`. Each founder then stores a disk id. Last, the
founder with the lowest node id stores the cluster's id and its shards, with those disks, in one write of the manifest. The others join because it names their disks.
A prepared folder names no cluster, so an attempt that is interrupted, or that races another, leaves nothing to disagree about.

## Options

Only the last was built. The others were weighed by reasoning.

| where the ids live | why not, or why |
| --- | --- |
| Nowhere: an empty disk never rejoins without an operator | It is safe, but a replaced disk should heal by itself. |
| In Raft's member ids, so that a new disk is a learner and then a voter | Each replacement takes four entries and a joint configuration, and every table that is keyed by node must hold two disks of one node. |
| In the catalog | A data shard could then not heal while the control shard is down. The catalog and a shard can also be on different nodes, so a shard's majority need not have heard of a change. |
| In each shard's log | The majority that commits an enrolment is one that every later election meets. It costs one entry for each shard, one byte in each Raft message, and a comparison of each entry's length. |

## What each rule is worth

`sim/tests/simulator/swapped_disks.rs` boots nodes on any disk that they have ever had, between any two steps of the simulator. Each rule was switched off in turn.

| switched off | first failure in 1,500 seeds |
| --- | --- |
| nothing | none |
| rule 1, so that a disk counts once its enrolment is in the best log | seed 727 loses an acknowledged record |
| rule 2, along with the new poll that a disk starts when its vote is refused | seed 28 stops, and no node says why |
| rule 3 | the same seed, and the scripted `a_superseded_disk_that_only_empty_peers_have_answered_elects_no_laggard` |

## Wrong guesses

- **That the poll alone could keep a superseded disk out.** It cannot if its peers are on empty folders when it asks. It would later vote for a laggard. That is why candidates check too.
- **That a candidate could ignore such a vote in silence.** Seed 28 then had three replicas that each took itself for a sound follower, and no leader. The candidate now tells the voter, which polls again.
- **That a new shard should be created on whatever disks its nodes run on.** Two seeds of the simulator's fixed sample created one on the mount points of an unmounted majority, and it stopped when the disks came back.
  A node now reports its disk only once all its shards have enrolled it, and `shard add` passes over nodes whose report is out of date.
- **That only the leader need be asked.** A new disk that could reach every replica but the leader never joined. Followers now pass the request on.
- **That two copies make a first manifest safe to overwrite.** In one of 1,000 seeds a power cut tore one copy and took the other's name with it, and the founder lost the id that the cluster had named.

## Mechanisms that were deleted

- Creating a cluster because all founders' folders are empty, with its three steps inside the node's start.
- The reading of `/etc/fstab`.
- `--force-join`, and the flag by which a node remembered that it had begun empty and listed.
- The note of loss in an empty folder, and the guess that a node is new if its peers do not list it.
- The rule that a voter which is no founder and has an empty log has lost its disk.
- The trust in shards that are younger than the process, and the doubt in spare nodes that hold no replica.
- The special case for moving a shard's only replica to an empty node.
- The wait for the next second at every restart. `tagline restore` sets its epochs ahead instead, and `restore-within-a-second` holds without the wait.

## What it costs

- A leader that stays in office can no longer refill a majority of empty replicas. The shard stops, since the leader cannot commit their enrolment alone.
- If most of the disks on which a shard is being created are lost at that moment, the empty shard needs `tagline recover`.
- A new disk in a group of three needs both of its peers to write one entry, where it used to need only their answers.

## What no node can tell

**Missed mounts on all founders, and a second `init`.** In one run the cluster is new. In the other it exists on volumes that are not mounted. Without `--cluster-id`,
every folder, command line and message is the same. So `init` must not be in a boot script, and `deploy/cluster` gives its nodes the id.

**One replica is rolled back while another runs without its disk.** In one run, node 1 is wiped, power fails, and nodes 2 and 3 have the same log. They must go on by themselves.
In the other, nodes 1 and 2 had one more record, node 2 was rolled back to before it, and node 1 merely missed its mount. The three folders are the same in both.
So a disk counts as lost for as long as its node runs on another.

**Two folders of one node, both of format 18.** Neither has an id that a shard has recorded. The first to take part is enrolled, and from then on the other is superseded.
