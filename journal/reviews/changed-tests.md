# An independent review of changed tests, and of three small fixes

The reviewer wrote none of these changes. Each was judged by reading it beside the output of the failure, unless a run is named. Two were looser than they had to be, and have been tightened.

## Tests that were changed after they failed

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| [A chaos run's last reading](../bugs/last-reading-races-retention.md) (`ac1c79b`) | Yes. A reader that starts at the oldest offset can rightly be overtaken, and any number of times. That this caused the failure is not proven. | **It was looser, and has been tightened.** Each failed try waited 20 s, so ten tries outlasted the inputs' two minutes. A partition that could not be read was then empty, and passed. A trim of another partition also earned the excuse. Now a try is excused only if a partition starts beyond its own reader, and it ends at once. In a run that was slowed on purpose, three overtaken tries took under 0.1 s each, and the fourth read all that was left. |
| `control/stalls.rs` (`70c2c94`) | Yes for the command line and the JSON, which say when a lag is unconfirmed, as the guide does. **For the metrics, the system was wrong**: they showed a stalled job as well, with no such mark. | As strict where it judges the first confirmed view. For the metrics it was looser, since it asked again whenever it saw a wrong answer. [The metrics now have the mark](../bugs/metrics-hide-an-unconfirmed-lag.md), and the first confirmed page is final. |
| `kafka/renumbering.rs` (`70c2c94`) | Yes. After an election a gap is excused five times on each connection, by design, and the test never stayed for a sixth answer. | As strict. Every verdict is unchanged, and a sixth excuse on every connection still fails it. A client that reconnected after each `NOT_ENOUGH_REPLICAS` would retry until its own timeout, and would lose nothing in silence. |
| `kafka/idle.rs` (`70c2c94`) | Yes. It could ask the frozen node who leads, and it took a retriable error from a new leader for a failure. | As strict. Another node must lead before any write can wake the shard, within the same time. The record must get offset 1 while the old leader is frozen, so a retry that was stored twice would fail. |
| [The fault `fill`](../bugs/chaos-fills-a-disk-in-vain.md) (`31fa781`) | Yes. No promise says that a node stays full once it has freed its waste. | As strict. The node must still say that it is full within 60 s, which now include the restarts, and the fault lasts as long from then on. A node that is over its quota and does not say so gets no second try. As before, nothing makes the node stay full for the whole fault. |
| `Process` (`863efe7`) | The helper was wrong to know a process by its id alone. That this caused the failure in `failover.rs` is not proven: its last error was `REQUEST_TIMED_OUT`, and no logs were kept. | As strict. No demand changed, and a zombie keeps its start time, so it is still waited for. That failure should be taken as unexplained if it comes again. |
| The audit's short run (`7673f23`) and its stable group (`e82d5f8`) | Yes. [The deadlock is the client's](librdkafka-deadlock-in-tests.md), and happens against Kafka too. | As strict in faults, limits and judges, and nothing is excused. The workload is narrower: these consumers never bootstrap again. The nodes keep their addresses, so that hides no fault in finding them. The long runs and `tests/kafka-clients` still cover it. |
| The checker of time (`37a31f7`) | It was too lenient. | Stricter. The new excuse needs all that the old one did, and lapses for good once the record's time has been shown. So it can only reject more. |
| Two cases about forgotten producers (`10f81e2`) | Yes. Their jumps had come to count as pauses, so they passed without ageing anything. | Stricter, with the same loads, times and verdicts. [Their author found](pauses-and-acceptances.md) that they also pass on a node that forgets idle producers, so they guard little. |

## Three small fixes

No attempt broke one.

| fix | what was tried |
| --- | --- |
| [An inspection that a trim overtakes](../bugs/inspection-overtaken-by-a-trim.md) (`423bd29`) | Each read starts with a new task or trail, so nothing is applied twice. A second read is the same as a command that was given later, and is judged for completeness in the same way. After three overtaken reads, or any other failure of the reader, it still says "no longer retained", which can be untrue. |
| [The middle of a batch in a tail](../bugs/tail-drops-the-batch-being-read.md) (`9baa8a7`) | Offsets before the buffer, at its end and beyond it are left as they are, and so is any offset of an empty buffer. A reader that never moves on counts as stuck, so what retention has removed is served no longer than for any other reader. The limits on bytes are applied elsewhere. |
| [A read-only store is not full](../bugs/lone-node-says-its-disk-is-full.md) (`0fc5be6`) | A read-only node that really is full still says so. `/readyz` still fails for replicas that wait for their peers. `up` no longer excuses such a node from catching up, which is right. The simulator takes `disk_full` for a sign of unsynced writes, but never opens a store read-only. |

## Earlier changes that had no verdict

We listed every commit since `76aff74` that removes a line from a test, the simulator, the audit or CI, and read those whose titles or sizes suggested a loosening. Most have a verdict in another review.
These had none that we could find. The most doubtful come first. Small edits that accompany a fix were not all read.

| change | verdict |
| --- | --- |
| `test_mixed_restore` left CI (`91afe0c`) | **A loss of coverage.** The test was new, and wrongly wanted one of two right ways to stop. It has accepted both since `bb97958`, so the stated reason is gone, but it has not returned. CI does run a mixed restore in `control/restores.rs`. |
| The expected failure for a batch with five stored behind it (`db79eae`) | The scene changed: it sent seven batches through one node, and its successor sends five through each of three. By reading, the old scene would still store a batch twice. It was wrong, since Java has at most five unanswered batches at a node. What remains has an expected failure. |
| The audit's `phoenix` (`382b4f4`) | Looser, and rightly. librdkafka refuses a topic by itself once it has seen it deleted. Only that error is tried again, for a limited time and under a new label, so a refused record that was stored still fails the run. |
| The audit's skips (`6e327ac`) | As strict. `--force` is used in one fault, in which the leader acknowledged nothing, and the judge of losses is unchanged. |
| A stored batch that comes second under a new epoch (`d15ea3e`) | As strict. It expects a retriable error in one place, then sends the batch again, and still demands that it is never called refused. |
| A read beside an unheard follower (`264225d`) | The load before the read lasts 5 s, and not 0.5 s. It is stricter, because only then has the follower fallen behind. The demand is the same. |
| A task on a shard that a restore undid (`f9852aa`) | Stricter. It takes away a second sign of the restore, and ends with the same checks. |
| A follower that never heard its leader (`7a6681d`) | Stricter. The old scene did not reach the wait, and the new one asserts that it does. |
| `simulate minority` kept a full disk and cut links apart (`3dd426f`) | It was looser, beside an expected failure. `24611cb` fixed the bug and restored the draw. |
| The end of time (`8d377d7`), and a position that a restore has undone (`9498db6`) | Expected failures became plain tests of the new rules. The second now restarts every node, as a restore does, and keeps an expected failure for commits with no epoch. |
| `outages.rs` (`2a57908`), retention's model (`4cc527c`), and `vm_rollbacks.rs` (`aede734`) | Stricter or the same. The first keeps its seeds and adds a schedule. The second adds holds and two assertions, and one of its random draws now raises a hold. The third only renames a wait. |

## The rest, up to `b90fd23`

Another reviewer, who wrote none of them, read every hunk since `76aff74` that removes or changes a line in an existing file of tests, of the audit or of CI. A file that only gained tests was not read, and nor were tests inside other source files.
No limit, timing, workload or seed was found loosened without a right reason. This table has the changes for which we found no verdict above or in another review.

| change | verdict |
| --- | --- |
| The producer table after idle producers are forgotten (`bc8e0c7`) | It was at most 20% full, and is now 60 to 75%. That follows the fix, which forgets as few as it can, and the new test bounds it on both sides. |
| `a_batch_that_was_never_stored_is_not_called_stored` (`bc8e0c7`) | Stricter. The old one let a forgotten producer start anywhere, which was the bug. |
| Offsets that lapse after a week, in `groups/tests.rs` | As strict. They now age by the log's uptime, and the bound is still exact to the second. |
| The files that the store's model may leave (`85d02f3`) | As strict. The new files that name the owner are left out, and the limit of four is the same. Each opening now has its own salt, which takes no random draw. |
| The replacement of a dead voter, in `shard/tests.rs` | Stricter. It follows joint consensus, and also demands that nothing moves before the newcomer has caught up. |
| `billing/tests/pacing.rs` | As strict. The old test has the same 300 seeds and the same traffic. |
| `three_nodes.rs`, `halts.rs`, `hostile.rs` and `forged.rs` of the log's cluster tests | As strict. They share helpers or follow an encoding. `read` still demands dense offsets. |
| The controller's `world.rs` and `worker_session.rs`, `startup.rs`, and the simulator's `stage.rs`, `clocks.rs` and `sample.rs` | As strict. The harnesses gained options, and the sample must reach three more branches. |
| The audit's excuse for a halted replica (`96c3a3a`) | It applies only to the new runs that spoil entries or memory on purpose. In those, a halt with another cause would go unreported, though its wrong answers would not. |
| The audit's `run.py`, `clients.py`, `network.py`, `doctor.py` and `wire.py` | As strict. They gained hooks for new runs, and one more forgery. No line of `runs.txt` that was there at `76aff74` has changed. |
| `.ci/suites`, and the choice of ports | Stricter. The simulator keeps its seeds and counts, and has five more subjects. Every module of the audit that CI ran at `76aff74` still runs. |
| New fields and arguments in the other tests of the store, the accumulator, moves, planning and security, and the store's format number | No demand changed. |

**`test_mixed_restore` is back in CI.** At `b90fd23` it passed 54 times of 54 on a busy machine, in about 24 s each. In 24 of those, three copies shared two cores. The shard stopped first in the 30 whose logs were read.

## The audit's tenants on full disks

This is a verdict on `64e467e`, which [lets a tenant's write wait](../bugs/audit-demands-records-of-full-disks.md) for over 120 s while the run's own ballast fills its shards. The reviewer did not write it.

**The old test was wrong.** A shard is promised to take records only while a majority of its replicas has room. The fault pours until no partition takes any, with no limit in time, so it can keep one shard full for as long as another has room.
We did not run the old test, and rely on the author's traces for the claim that this is what happened in run 910.

**The new one was looser in two ways, and has been tightened.** The fault, the seed and the 120 s were unchanged, and the excuse was narrow: it needs the ballast, and a full majority for every partition that waits.
We ran the writer against a scripted cluster and producer, by hand and not in CI.

| scene | at `64e467e` | now |
| --- | --- | --- |
| There is room, and the answer comes after 118 s | passes | passes |
| The disks are full for 148 s, and the answer comes after 150 | passes | passes |
| The disks are full for 130 s, and the answer comes after 150 | fails | fails |
| There is room, and the answer comes after 150 s | fails | fails |
| The same, but the question about room takes a minute | **passes**, since the deadline was not watched meanwhile | fails at 120 s. The question has its own thread. |
| The same, but only a record of an earlier write is waiting | **passes**, since "every partition that waits" was true of none | fails at 120 s |

With the tightened check, run 910 was made once on a build of `b90fd23`. It drew the same three small disks, its writes waited for over 105 s and were granted the excuse, and it was right.

Two allowances remain, and we accept both. The excuse trusts `status` to say which disks are full, if their bytes are over two thirds of the quota. And it looks only from the 105th second on, so it does not ask why a write waited before that.
A write that a bug holds up for good still fails the run within 15 s of the ballast's deletion.

## Three late changes, each read by a model that did not write it

| change | verdict |
| --- | --- |
| `230b570`: the audit of `simulate room` trims once more for a follower that kept records have filled | Accepted. No promise has a full follower catch up without a trim. The seed, the workload and the 30 s are unchanged, a follower that lags with room still fails, and after the trim every replica must catch up and serve every tag. |
| `1179674`: `halts.rs` and `audit/halts.py` follow the new advice to force a skip after a restart | Accepted. `halts.rs` only gains a check. The audit forces just the skip that it used to run unforced, where every replica has halted at the entry, and its checks for lost records are unchanged. |
| `a_disk_may_be_vouched_for_beside_a_silent_peer_unless_one_of_its_shards_was_rolled_back` makes its rolled-back replica a leader | Accepted. Its hand-made status had a returning replica stand for a leader. The assertions are unchanged. |
