# Review of three fixes to vouching

The fixes are `daf8b12`, `b56e61e` and `2ad57dd`, taken together with the loss notes of spare nodes (`a61cbcd`).

**Verdict.** Keep all three. `b56e61e` left a way to lose acknowledged records by taking the advice of `status`, which is now fixed. That fix has [a review of its own](#a-second-review-of-e735f54).

## What was tried

A temporary test in the simulator had one of five nodes lag, and wiped others at random, so that each shard kept one complete copy. It then stopped, started and cut off nodes, slowed their reads, and moved a shard.
Its operator vouched for stranded nodes whenever the command's check allowed that, and for sound disks that waited for a stopped peer. It is not kept.

| what the operator does | result |
| --- | --- |
| Vouches as soon as `status` advises it. | None of some 1,350 runs lost a record. |
| Vouches some time after the advice, when the node may have restarted. | **Records were lost** in 11 of some 1,350 runs, and on real nodes. [Fixed](../bugs/vouch-for-one-shard-costs-another-its-records.md). With the fix, none of 1,500 runs lost one. |
| Vouches for a shard that was rolled back, while another shard on that disk waits for a peer. | By reading, the command went ahead. The same fix refuses it. |
| Undoes a drain and vouches, after the two current voters have stopped just as the node began to copy. | The vouch was refused in all 96 runs, half of them with a crash of that node. A newcomer starts from a snapshot, so it cannot hold only an old part of the log. |
| Replaces the drained node's disk first, so that it has a loss note. | By reading, `2ad57dd` does not cover a replica that knows of a loss. The command now refuses it without `--force`. |
| Waits, after two wiped followers have come back under a leader that stayed in office. | They [never count as in sync](../bugs/wiped-majority-under-a-leader.md), and `status` advises nothing. One random run ended so. It is open, and loses nothing. |

## Documented procedures

The eight scripts in `tests/cases` that use or mention a vouch held, before the new fix and after it.

Since `2ad57dd`, an empty newcomer can refuse a vouch while a peer that answers has most of the shard, or all of it. `status` still said that the silent node had the only copy, and that the shard's records were lost with its disk. It now says that the node may have the only copy of some.

## The two shards that a vouch does not restart

No fix was tried for [either](../bugs/vouch-does-not-restart-a-moved-shard.md).

- **A learner has the newest log.** The small change is to leave a learner's log out of the floor after a vouch. That would give up acknowledged records that are on a sound, running node, which is worse than the wait.
- **Every disk is lost, away from the founders.** The empty replicas would have to agree on new first voters from topologies that may differ. Two such groups could each found the shard.

## A second review, of `e735f54`

**Verdict.** Keep it. It left two ways to lose acknowledged records without `--force`. One is fixed, and that fix is [reviewed below](#a-third-review-of-ec135ca). The other was fixed later.
The scenes are in `crates/sim/tests/simulator/refused_vouches.rs`. No random runs were made.

| scene | result |
| --- | --- |
| The leader has the only complete copy, and falls silent just as the command checks a wiped replica. The vouch arrives a second later. | **A record was lost.** [Fixed](../bugs/vouch-for-one-shard-costs-another-its-records.md): the node now checks as it acts. |
| A wiped replica's poll lacks the answer of the node that it still takes for its leader. | The vouch was taken, which ends the wait for that leader. The same fix refuses it until the leader has answered. |
| Late mounts stop a shard (`f6272f6`), and another shard on such a disk waits for a silent peer. | The vouch is refused. |
| The same, but the nodes are restarted before the vouch, and one of the stopped shard's stays off. | **The other shard goes on without a record**, because the node has forgotten its loss. It has since been [fixed](../bugs/vouch-for-one-shard-costs-another-its-records.md#a-loss-that-only-the-peers-answers-show). |
| Late mounts stop a shard, the nodes restart, and both emptied voters are vouched for while the only copy is off. | The shard stays stopped, and nothing is lost. |
| One replica is gone for good, and another crashes. | The vouch works without `--force`, in the simulator and on real nodes (`status_names_the_command_that_frees_a_node_waiting_for_a_lost_peer`). |

**The replaced test.** The unit test in `silent_peers.rs` went with the function that it called, and its replacement is at least as strict. Its three assertions are all kept: the refusal names the other shard and its silent peer,
there is none once every peer has answered, and there is none for a disk that may be current. They now rest on the statuses of simulated nodes, and the first two end with the audit of all records.
Neither the old test nor the new ones run the command's own loop and message.

## A third review, of `ec135ca`

**Verdict.** Keep it. No way was found past the node's check while the node knows of its loss. This review was by reading, apart from the last row. No random runs were made, and none on real processes.

| attempt | result |
| --- | --- |
| A replica that the check excuses for having a leader takes the vouch. | It does not. It is excused only if it knows of no loss, and then `heeds_vouch` passes it over. |
| The vouch arrives between two polls, when nobody is waited for, and the best peer has fallen silent. | The replica keeps the best log of the last poll as its floor, and the vouch does not waive the next poll. |
| The command takes an accepted vouch for a refusal, or the reverse, since both get a status. | A refusal's status comes from the same state as the check. An accepted vouch opens no poll and adds no loss, so its status names no replica. |
| A user without the right sends the new inquiry. | It is screened as `Vouch` is. |
| The node refuses after the command has told the witnesses. | They have forgotten a clean stop for nothing, which can cost a wait but no record. |
| A shard is rolled back, and its leader restarts before the vouch. | **Another shard goes on without a record**, as the bug's page says. That now has an expected failure of its own. |

**The changed test helper.** `try_to_vouch` is at least as strict as before. It returns the same refusal from the same status, and no assertion was changed. It used to hold the vouch back itself, and now always sends it,
so the tests also rest on the node's refusal. What it returns is still a prediction and not the node's reply, so only the assertions and audits after it show what the node did.
With the node's check switched off, four tests in the file fail. `a_vouch_for_a_stranded_shard_does_not_give_up_what_another_shards_silent_peer_has` still passes, so it checks the prediction and not the node's refusal, as it did before.
