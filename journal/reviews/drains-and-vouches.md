# Review of drains and removals against vouching, and of seven small fixes

Three ways were found in which a vouch lost acknowledged records that were on a sound disk. All three are fixed. [A later review](vouches.md) broke one of those fixes, and mended it.

## Drains, removals and vouches

| what the operator does | result |
| --- | --- |
| Vouches for both wiped replicas, as `status` advises. The third is silent for a moment during the copy. | **Every record was lost.** [Fixed](../bugs/vouch-outlasts-its-poll.md). |
| Vouches for a node whose wiped replica is being mended and needs no vouch. | **Records were lost** after a later fault. The same fix covers it. |
| Vouches for a stranded shard, while another of that node's shards waits for a peer that is slow to start. | **Records were lost,** on real processes. [Fixed](../bugs/vouch-for-one-shard-costs-another-its-records.md). |
| Undoes a drain, and vouches for the drained node while two voters are down and the third lags. | **Records were lost.** [Fixed](../bugs/vouched-newcomer-elects-a-laggard.md). |
| Vouches for sound disks at random, whoever is silent, while shards move more often. | A temporary change to `simulate log` found the row above in 3 of 7,500 seeds. With the fix, none of 10,000 lost a record. |
| Drains the only sound replica of a stranded shard, vouches for the others, and restarts it at 15 moments of the copy. | With the first fix, nothing was lost. |
| Vouches after two of four holders are wiped, at 20 moments of a drain. | Of 480 runs, 22 lost a record with the only two disks that had it. In five the shard [stayed stopped](../bugs/vouch-does-not-restart-a-moved-shard.md), which is open. |
| Vouches after every disk of a shard that has left its founders is lost. | The shard [stays stopped](../bugs/vouch-does-not-restart-a-moved-shard.md), which is open. |
| Removes a node that is running or still holds a replica, or starts a removed one. | By reading, each is refused. A node is a holder until a leader that knows of the move reports the new voters. |
| Leaves `--force-join` in a node's options. | By reading, its empty folder then counts as an old disk, and it still waits for its peers. Two such folders of one shard follow a laggard without a word, as the flag's help warns. |

One of those 10,000 seeds failed in another way, and no vouch had taken effect in it. A shard's first leader had a clock that was two hours behind, and only one other replica was up.
Producers were refused from then on. The guarantees assume that the clocks are right when a shard is created, so nothing was changed. The seed depends on the temporary change, and is not kept.

## Seven fixes

None was found to lose a record or give a wrong answer. The runs were temporary tests, and are not kept.

| fix | what was tried |
| --- | --- |
| A standby reports again (`b90fd23`) | In 128 runs it was taken away or promoted, and given back, twice, with hangs of up to 0.5 s. It always ended as following. |
| A sick follower is passed over (`9bd5066`) | Each of the three replicas was wiped, at six moments of a trim beside one hung and one full follower. The audit passed in all 18 runs. |
| A slow disk is not a hung one (`3eb5128`) | Two of five were dead or cut off from the leader, and a third took 3 to 20 s for each disk job. The audit passed in all 12 runs. The stated cost begins at between 5 and 8 s a job: with two dead, 53 of 60 records were saved in two minutes at the one, and 1 at the other. |
| A move's patience doubles (`ce96401`) | By reading. Only the length of an attempt changes, and each step could be repeated before. |
| Silent shards pause together (`11082fe`) | By reading. A commit that was not checked is never saved. Only a shard that is not paused can lengthen the pauses, so they end. |
| The metric of unconfirmed lag (`eebbff1`) | By reading. It shows the figure that `status` has, and counts every task if the log does not answer. The test still demands the stall, the lag and the waiting time. |
| A chaos run's last reading (`a6c3204`) | By reading. It is stricter: a reading is excused only if a partition now starts beyond the reader. Outputs that are trimmed before their second reading are still reported. |

## Two open bugs

No small and safe fix was seen for either, and none was tried.

- **[A replica that has diverged serves](../bugs/diverged-replica-serves.md).** A restarted replica could serve nothing until its first digest had agreed. That would pass the test, which damages a checkpoint, but not cover bad memory in a running process, which is the bug.
- **[A forced skip loses later records](../bugs/forced-skip-loses-later-records.md).** A halted follower could stop acknowledging. But it halts only when it applies the entry, and later ones may have committed by then. To refuse the skip would lose the whole shard instead.
