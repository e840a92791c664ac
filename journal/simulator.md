# The simulator

## The problem

The promises are about what happens when several things go wrong within the same few milliseconds. Tests on real processes get
there by luck, take seconds each, and cannot be run again the same way. The log had passed its tests on real sockets when the
simulator first ran it: 89 of the first 1,000 seeds failed, 4 of them through the simulator's own fault.

## The choices

**What is simulated.** The cores (`Node`, `Session`, `Worker`) take input and give output, so the simulator is one more driver: a
queue of timed events in one thread. An async runtime on simulated time would also have covered the real drivers, but every crate
would have had to be built against it. So the drivers and the Kafka door are *not* simulated; `tagline chaos` covers
them on real processes. For jobs the simulator plays the controller itself, and plays it worse than the real one on purpose.
`simulate restore` restores all nodes from a backup amid the faults, and then brings back one disk of the undone history.
`simulate retention` runs the real controller and the real retention.

**What the checkers see.** Only what clients sent and got. They cannot be fooled by a node that is wrong about itself, and they
survive any rewrite of its insides. Trims destroy evidence, so truth is what was acknowledged or read by anyone, and every run ends
with an audit that reads every tag from every replica.

**How much goes wrong.** Each seed switches some faults off and makes others frequent. Processes, wires and clocks may all fail at
once. Disks are the exception: at most a minority of a group may be wiped, rolled back, rotten or gone, counted until the node has
caught up and synced. A node with a flipped bit counts until it is wiped, because nobody can know that scrubbing has found all.

**Marks.** The product's log lines are counted as its marks of rare branches, and a test asserts that the fixed sample reaches
them. That needs no hooks in the product, and a replay prints the same lines as a story.

**Planted bugs.** A layer between a correct node and the world makes it look wrong in one way for each checker (`--bug`). There are
no switches in the product.

**The job.** `tally`, not `billing`: it is a page long, uses every kind of state, and has exactly one right answer up to
interleaving, so its checker is short too. It signs each row with the worker that made it, which lets P4 be checked directly
against the fences that the nodes granted. Commits large enough to be staged are out of its reach.

## What it found

A seed replays a run only on the commit that it was found on. Each fix names its seed.

| seed | what went wrong | the rule now |
| --- | --- | --- |
| 6, 105, 903 | **Data loss.** A shard moved away and back. Its founders, now empty, knew only themselves as voters, answered each other's polls and elected a leader. | Without a leader's answer, a poll covers any group that the shard's holders could form. |
| 4090 | **Data loss.** Of five replicas, two were wiped and two lagged. They were four answers, and the one with the record was silent. | A peer that is returning itself counts only once all have answered. |
| 8288 | **Data loss.** Vouching for a node also cleared a new, empty replica on it, which elected a stale peer over one that had just reported more. | Vouching ends the wait for silent peers only. |
| 15483, 44623, 76693, 89197 | **A silent hole in one replica.** Copy requests were numbered from 1 in each life, and a late page for an earlier life was taken for the answer. Four seeds in 100,000. | Requests are numbered on from the life. |
| 402, 10653 | **Wrong time, for good.** With one replica dead, its unheard clock counted as agreeing with a leader that was hours off. | Only heard clocks count, learners' too, and the last logged time breaks a tie. |
| 58 | A learner that caught up by snapshot on a quiet shard was never promoted. | Having everything counts as keeping up. |
| 151 | After a power cut, followers waited for a copy from a leader that would not serve one before its first commit. | A new leader serves copies. |
| 151 again | Followers clung to an earlier leader's snapshot, which nobody had applied as far as. | A later leader's offer replaces it. |
| 2911 | A restarted leader's store had trimmed further than its state, so every copy failed. | Copies start at the store's trim point. |
| 224 | A restart forgot that a voter's removal had committed, and waited for the deleted replica. By the same cause a replica could count majorities in a group two changes old. | A change in the log proves the one before it, and a voter leaves in two steps. |
| 428 | Only a learner had the end of a lost log, so no voter could match it. | A learner reports only what it has applied. |
| 106, 551 | The one replica with the best log asked for ever for a term that the others were sitting out. | They tell it so. |
| 506 | An heir that was sitting out the next term ignored every handover. | It ends the present term. |
| 1507 | A replica would not campaign until it got back a damaged entry that only it had ever had. | What no undamaged peer has was never committed. |
| 2891 | A replica waited for a log that only a destroyed peer had, and `status` did not say what to do. | It advises vouching then too. |
| a scenario | A spare that polled before the election never heard who won. Brought in by the first fix above. | An open poll keeps asking everyone. |
| 4418 | Three vouched replicas waited for a doubtful one with the best log, and it for them. Brought in by the fixes for 4090 and 8288. | A vouched replica's answer counts. |
| 18622 | A candidate needed the vote of a replica that had lost it, and that ignored it instead of saying so. | A shorter log is refused aloud, with what has committed. |
| job 107, 121, 290 | A zombie whose successor had trimmed its input reported that data was lost. | It fences again first, and learns that it was replaced. |
| job 100186 | A successor reported that its changelog was lost. Its predecessor's last trim had overtaken its replay twice, on two followers that had yet to apply it. One seed in 5,000. | A replay that is overtaken starts again. Only one that has ended can show a loss. |

Nearly all are in the rule for returning replicas, in catching up, or where those meet a change of members. None was in the store or
the client, and no seed made a job give a wrong answer. The last two bugs came only after a run of 40,000 seeds had passed, so a
clean sweep shows that what is left is rare, not that nothing is.

## Where the simulator was wrong

- The audit could start on a replica that had yet to apply a trim, and was then rightly refused (seeds 21 and 123). It now waits
  until every replica has applied what its leader has.
- Its operator vouched only for replicas shown as returning, and missed those that poll again (seed 2891). Then it vouched too
  freely, which hid the spare's bug until a scenario met it. It now vouches only for shards that have no leader.
- It stopped restarting nodes the moment that all looked well, and left one down that exited just then (seeds 3917 and 8855).
  The recovery now has to last.
- A lying fsync seldom got as far as the durability checker: the store notices and refuses to start. That test was scripted
  for a while. Now such a node starts, but its shard stops if a majority noticed, so the checker saw a loss in one seed of 300, and in
  none after an unrelated change of timing. The random test now plants a lie that leaves no trace, `volatile-cache`, which is seen in 19.

## Would it notice?

Planted bugs test the checkers, not the faults. So ten rules were taken out of the product by hand, one at a time, and the quick
tests run.

| rule taken out | first failing seed of the sample | a scenario fails |
| --- | --- | --- |
| no frontier before an entry of the leader's own term | log 3 | only after it was sharpened |
| a new leader stamps above the ceiling | log 25 | |
| a joining shard stamps above its admission | log 10 | yes |
| acknowledge only after the sync | log 6, job 6 | |
| back no log behind the best one reported | log 1, job 9 | yes |
| sit out a term that may have been voted in | not tried in full | one was written for it |
| refuse an overtaken claim | log 0 | yes |
| restore exactly through the last marker | job 0 | yes |
| trim input only once the marker is saved | none of 25 | one was written for it |
| a watermark comes after the events of its record | none of 25 | yes |

Two scenarios passed without the rule that they were named for. A scenario that has never been seen to fail proves little.

## Cost

A seed is 2 to 7 simulated seconds of faults, and then recovery and the audit. These are the last sweeps, at commit `a6837a4`, on a
32-core machine that was also doing other work. When it was very busy, a seed took over 100 ms.

| | seeds | failed | threads | time | for each seed |
| --- | --- | --- | --- | --- | --- |
| the log | 0 to 99,999 | 0 | 12 | 326 s | 39 ms |
| the job | 0 to 9,999 | 0 | 12 | 52 s | 62 ms |

The log's sweep saved 66 million records through 81,369 wiped and 40,235 rolled-back disks, 384,554 catch-ups by snapshot and
80,893 reports of damaged slices. Those seeds had found the bugs above. So 40,000 log seeds and 4,000 job seeds that had never been
run were tried as well, a few commits earlier, and none failed.

```sh
cargo run --release -p tagline-sim -- log --count 100000            # fresh seeds, on every core
cargo run --release -p tagline-sim -- job --seed 107 --show story   # or --show messages
```
