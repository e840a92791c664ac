# Recovery: a plan that is shown and confirmed

**Decision.** `tagline recover` replaces `tagline node vouch`. It surveys the nodes, prints each stopped shard's best log and what may be lost, and acts only on that very plan. The act is one write on one node for each shard.
In 3,000 simulated disasters, with wrong claims and with crashes between the steps, no acknowledged record was lost that a plan had not warned of. [Disk identity](disk-identity.md) is the other half of the design.

## The problem

A vouch told one node to stop doubting its disk. That meant five things: do without a silent peer, forget damage, count an empty disk, serve a shard that was rolled back, and give up records that every replica had lost.
It acted on all of that node's shards, and showed nothing. The peers that it overruled kept their votes, so each fix had to guess what the operator had meant. Eleven pages in [bugs](bugs/README.md) are about such guesses.

## The design

1. **Survey.** Each node gives, for each replica, its disk, its incarnation, the end of its log, the groups of voters that the log names, and what it knows that it lacks.
2. **Plan** (`log/src/recovery/plan.rs`, a pure function). The plan's id is a checksum of the survivors and of each loss.
3. **Hold.** Each survivor leaves Raft and answers no peer for ten seconds, if it is as it was surveyed. The one with the best log, the *source*, goes first. Nothing is stored.
4. **Rewrite.** The source applies its whole log, and stores the result as a snapshot. Its term is 1,000 later, its voters and disks are the survivors', its offsets jump, and it holds the record of the recovery.
5. **Spread.** Every message between nodes carries a digest of the recoveries that its sender knows of, and nothing else passes between two nodes until their digests agree. That costs one byte a message, and about nine once there has been a recovery.
   A survivor then polls until it hears from a recovered replica, and copies the snapshot. A node exits if its disk is banned, or if it has any other log from before the recovery.

## Why it is safe

- **A plan that warns of no loss keeps every committed entry.** It says so only if, in every group of voters that the best log names, each majority includes a survivor that is on its enrolled disk, is not empty and knows of no loss.
  Each commit of such a group is then in a survivor's log, and so in the best one. That includes the commit of any later group. The exception is an old copy of the right disk, which [no node can tell](bugs/one-replica-gone-and-another-crashed.md), and which every plan names.
  A disk that one shard shows to be old is trusted in none.
- **The plan still holds at the rewrite.** The source has been silent since before the others were checked. One that restarts must poll, and a poll ends without the source only if the lost nodes could have committed by themselves, or one of them witnessed a clean stop.
  The plan warns of what lost nodes acknowledge. A survivor whose log has grown beyond the plan exits, so it is never overwritten.
- **A crash leaves all or nothing of a shard's recovery.** Nobody hears of the snapshot before it is synced. A survivor that restarts afterwards polls as usual, which at worst leaves the shard stopped for another plan.
- **It cannot act twice.** An incarnation is a random number in memory, and a recovery, the end of a hold and a restart each draw a new one. So a plan is void even for the same disks, restored.
- **Only one incarnation skips the poll.** It is the one that follows the hold, and it has done nothing in the new group that it could have forgotten.
- **The histories never mix.** Digests keep them apart from the first message. The snapshot's term also has two entries, so the check of lineages finds any other log that reaches that term.
- **A ban needs no disk id.** The best log may be too old to name a lost node's disk. So the rule lists who may go on, and not who may not. Of two recoveries that ban each other's disks, the later prevails.

## Options

| option | why not |
| --- | --- |
| Append the new voters as a Raft entry | It would have to commit in the group that it creates, so Raft's configuration needs an override in memory and again at each start. A snapshot is one write, and followers already know how to install one. |
| Make the source the only voter, as etcd does | After a mere power cut, records would be acknowledged from one disk, and stay so while the third node is gone. |
| Keep the lost nodes as voters, and only ban their disks | One survivor of three could not go on, and two would need an operator after every power cut. As the only voters, two restart by themselves. |
| Store the holds | A command that dies would leave replicas out of Raft until someone released them. The poll gives the same safety with nothing stored. |
| Keep the bans in the catalog | The control shard is often the one that has stopped. |
| Jump offsets only if the plan warns of a loss | An operator who is wrong about a disk would then make consumers skip records. |
| `--yes` | It would be `--force-join` again. `--lost` names the nodes, and confirms only a plan that loses nothing. |

These were ruled out by reasoning, and not built.

## What failed, and wrong guesses

- **"Offset gaps make jobs stop by themselves."** A running task whose offset lay inside the gap crossed it like a consumer, and went on without a word. It now stops (`nor_does_it_cross_over_to_the_records_that_follow_a_recovery`).
- **"The ban makes the witness's watch needless."** That mechanism was deleted, and `stale-witness-after-a-recovery` then failed: a frozen witness woke beside a rolled-back survivor, and the two acknowledged 50 records. The watch is back.
- **"No offset ever stands for two records."** 11 of 2,000 seeds said otherwise. The source was a deposed leader, whose last entries the lost majority had replaced. The recovery keeps them, since they look just like acknowledged ones.
  To move them beyond the gap would show every consumer the acknowledged ones twice. So the plan warns of it, and the checker now demands only that no record *sent after* a plan shares an offset.
- **Lost nodes that woke stopped a lone survivor.** They named its earlier process, so it polled again, and nobody was left to answer. The audit found that.
- **A source could wait for many seconds to campaign,** with a timeout that earlier elections had doubled. One of 3,000 seeds of `simulate log` found that.
- **A source in the middle of a copy** has slices and trims that its log does not account for. The rewrite gives up those slices, and keeps the trims.

## Deleted

- `tagline node vouch`, its `--force`, and its wait for silent peers (`silent_peers.rs`). `--force-join` went with [the guesses about empty folders](disk-identity.md).
- The inquiries `Vouch`, `VouchIfSafe` and `ForgetStop`.
- The waiver of a poll, and the flags `is_vouched` and `is_taken_for_current`, with their exceptions in voting, in polls, in enrolment and in the check of milestones.
- The four rules for when a vouch was ignored or refused: `heeds_vouch`, `awaits_only_copy`, `endangered_by_vouch`, and the count of peers in conflict.

`tagline shard skip --force` stays. It names one entry of one shard, so it cannot act twice, and without the flag the command says what would be lost.

## Tests

`simulate recovery` draws disasters, claims and crashes. `crates/sim/tests/simulator/recoveries.rs` has the scripted scenes, among them a crash at every event of a recovery.
`simulate job-recovery` recovers shards under a job, with moves, new shards and backups. It has no compaction, and no real controller.
`crates/tagline/tests/control/recoveries.rs` and `audit/test_recover.py` use real processes.

## What remains

- A lone survivor needs another recovery if it restarts before the lost nodes are replaced. It cannot tell that from an old copy of its disk.
