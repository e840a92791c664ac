# A rescale copies small state ahead of time, and leaves large state where it is

A rescale makes a new generation of tasks. Each follows its parents' changelogs while they run, and commits a copy of its share of their entries. State that expires and is fetched on demand is not copied:
it stays in the old changelogs. A parent ends with a closing marker, and its children go on from there in one commit. What settled it was size. Billing at a million events a second holds 168 million impressions,
and writing those again on three replicas within 30 s would take about 1 GB/s. A job that is never rescaled stores and sends exactly the bytes that it did before.

## The problem

The only way to change a job's tasks was to remove the job, and with it the ledgers. Four things make it hard to do live.

- State is large, and a click may wait for no more than 150 ms.
- State is opaque. A process may keep a table under any key.
- Jobs that the last release started must work too, so nothing can be asked of the stored form.
- Events are on their way between tasks at every moment, and there is no barrier.

## The options

Only the last row of each table was built now, and the other figures are estimates, except those for `4107e49`.

| state | for | against |
| --- | --- | --- |
| Stores for each key group, as in `4107e49` | Any state can move. | It cost 1.8% to 42% more bytes all day, and released state has no groups. It took 44 s from 100 to 400 tasks, with a p99 of 183 ms. Its only scale-down at full state stalled for 20 s. |
| Copy everything after the parents have closed | It is the simplest. | Clicks wait for the whole copy. |
| Copy nothing, and have a takeover replay the ancestors first | Nothing is written. | Deltas name slots and blocks, so two parents' stores cannot be merged. Every reader of a changelog, lookups included, would have to follow a graph of them. |
| **Copy while the parents run, except what expires** | The handover is one small commit. A task's own changelog has all of its tables. | A new task commits before it has taken over, so its successor must delete a partial copy. |

| events on their way | for | against |
| --- | --- | --- |
| All old tasks drain, and then the new ones start | No cursor is inherited. | It is a barrier: one slow task stops the job. |
| Senders switch to finer tags first | Tags move whole, as partitions do. | Running tasks must change their reads and their writes, in three rounds. |
| **A new task reads its parents' tags, and filters** | No running task changes, and tasks may close in any order. | The receiver must find each event's hash again. |

## Why the parts are as they are

**A generation is another job in the catalog.** Placement, standbys, fences and the deletion of writers, holds and tags then needed no change. Only the age clock keeps its first space.

**Watermarks need no word that a sender has closed.** A receiver keeps one for each new sender, which counts as the least of its parents' until it speaks. The closing slices only tell when the old tags can be deleted.

**Old changelogs are trimmed as they expire.** In `4107e49` they stayed whole for an attribution, which doubled the disk and was the suspected cause of its stall. Now each inherited store has a hold of its own.

**A process has to promise that its state is under its keys.** Guessing from the types was considered. But a process keyed by advertiser may keep a set of click ids, both strings, and a split by the set's keys would
silently lose entries. Copying such a table to every child does not work either, since a later merge cannot tell a stale copy from a live one. Without the promise, the stage keeps its tasks.
A new task still checks each entry's key against its parent, and stops the rescale if the promise is seen to be false.

**Two kinds of last stage drain first.** An event that is relayed by its sender's partition does not say which new task it is for. And a lone sender's events raise the receiver's watermark at once, so a merged task that
took one old tag after the other would fire timers early. For those, the old receivers wait for their senders' closing slices.

**Key groups are not stored after all.** Each generation derives a key's task from its own number of tasks, and a copy filters by that. The sorter's ranks are kept by holding a stage that sends to a sorter at its size.

**Another partitioner pauses the job.** A key's state then changes partition, so nothing can be inherited whole. The new tasks use the phases that the upgrade to forwarding already had. Moving keys while
clicks flow would need each lookup to ask two partitions, and was not built. A stream gains its partitions only after the handover: the old tasks would otherwise let a click's grace pass while its impression lay unread in a new one.

## What was wrong at first

Running every job of `stream/tests/jobs/outages` through one rescale after another, and comparing with a live run, found the first three. It failed 39 of those tests at first.

- The commit that takes over an arena planned its index, and then renewed blocks, so the index covered a block that was not saved. It is now planned after the renewals.
- A removal is never logged if its block is forgotten first. A replay does not notice, because it forgets the same blocks. A copy kept the removed entry.
- At first any lane that moved whole left its blocks behind. A later rescale that split that stage copied from the parent's changelog alone, and lost them. Only the first stage leaves blocks behind now, and a copy checks that it has seen every live block.
- A task does not log that age has moved a cutoff, since a successor works that out again. A merged task has the least of its parents' ages, and could bring an impression back. That was found by reading, and no test shows it. A closing marker now has every cutoff.
- Three jobs whose timers follow one side gave other rows after a rescale. They also do with another number of tasks from the start, because a sorter shows each side the least watermark of the events that wait in that task.

Reading the code for the fourth also showed a fault that has nothing to do with rescaling. An `expiring_once` map with no entries kept no delta from being trimmed, so a takeover could lose its floor, and an old impression that was sent again was charged twice.

Billing's model passes with rescales on seeds 105 to 207. Seed 104 failed, also without its rescales. It has neither attribution nor grace, and the engine then let an impression go at an age of zero,
where rule 6 wants more than zero. An entry had no birth whenever its least age was zero, which is right only for a map that the watermark alone empties. That is mended.

## An input is never without a hold

`simulate rescale` lost unread input on about one fresh seed in 70. A task's holds follow its commits by two sweeps, and the rescale ended sooner than that. The old generation's holds were then released, and the
simulator's producer trimmed the partition. Real retention waits for a job that has yet to hold its input, but the log did not enforce that. CI ran only fixed seeds, which passed.

| option | |
| --- | --- |
| Have the simulator wait as retention does | It weakens the test, and leaves the gap to any other trim. |
| Release an old hold only beside a new one | Every caller of `Release` would have to know which job succeeded a deleted one. |
| Have each new task hold everything from its start | On a partition's earlier home, the task might never raise that hold. |
| **A new task copies the old holds, and reports that it has settled only when it sees its own** | It costs two questions and one command for each partition, and no event waits for them. |

Only the last was built. The four known seeds pass with it, and CI runs them. A scripted test fails without it.
Of 3,600 fresh seeds, one then failed, by [a fault of the age clock](age.md#wrong-guesses) before its first rescale. The last 1,200 ran with that mended. `upgrade` passed 1,600 fresh seeds, and `releases` 1,200.

## A walk over keys always ends

A `Movable` process that wrote an entry for each key that it was shown kept the end of its store ahead of the walk, so a move of state never ended. Stopping where the store ended at first would lose keys,
since renewals and collisions carry unchanged entries beyond that. Remembering the keys that have come would not stop a process that writes new ones. So the walk follows the end four times, and then takes all remaining keys at once.

## What it costs

At first all new tasks read their parents' changelogs at once, and the first seconds of a rescale were its worst. With ten minutes of impressions and io_uring, the disk's queue went from 2 to 28, and the p99 to 2,261 ms.
The markers are small and scattered, so even at 200,000 events/s the nodes read about 1.5 GB of pages for them.

The reads now start over 25 ms for each task, and 10 s at most. These are runs in turn from 400 tasks to 100, at 1,000,000 events/s with 20 s of impressions.

| | took, in s | worst second's p99, in ms | longest wait of a charge, in ms |
| --- | --- | --- | --- |
| all at once | 4.5, 4.0, 4.8 | 313, 113, 371 | 536, 206, 633 |
| **one after another** | 13.9, 13.8, 19.1 | 41, 29, 30 | 75, 46, 58 |

A limit on the reads of each thread was considered instead. But 32 threads would still keep the nodes' 12 reading threads full, and the tasks of a thread would have to know of each other.

Part of the gain may be particular to this load, whose clicks come within 6 s of their impressions. A task that has followed its parent for longer than that fetches few blocks after the handover. Later clicks would wait for theirs, as after any takeover.

## Not done

- **A rescale can fail to end.** One of 200 further seeds, 74818206761089, waited 30 s for it in vain. Trims of the parents' changelogs overtook the new tasks 55 times, and each time one began its copy again, so no group was started.
  Nothing holds a running parent's changelog for its children. The likely cause of their slowness is that a simulated node serves history at 4 MiB/s, where a real one allows 600. That was not confirmed.
  The seed passes on later commits, but none of them addresses this. The cure to try is that a parent does not trim its changelog during a rescale, which costs disk for as long as that lasts.
- The spread reads were not timed on the way up, or with ten minutes of impressions. The spread does not grow with the state.
- A rescale replaces every task, also for a small change, and does not spread a job over more shards by itself.
- A stage with `expiring_once` after a shuffle keeps its tasks. A merge would have to keep a floor for each parent's keys.
- The controller deletes an old generation on its tasks' word, which they [check again](bugs/frozen-worker-ends-an-undone-rescale.md) after any lost connection.
- The simulator's job has no movable state, so another partitioner and more partitions are tested only with crashes in memory, and on real processes without faults.
- The test driver's `Scheduler` can let a trim overtake a task that is still copying. `Rehearsal::run` used to panic at that, and now starts the task again, as a worker would.
