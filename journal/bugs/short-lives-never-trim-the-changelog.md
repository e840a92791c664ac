# A task that kept restarting never trimmed its changelog, so each restore was longer

**How it showed.** Seed 53002929 of `simulate state` waited in vain for the job to finish, at `414251b`. It was the only one of 19,800 seeds that ended this way.
The job was slow, not stuck. Given more time as an experiment, it finished 34.4 s after the wait began, where 30 s are allowed, and its output was right.

**Cause.** A replay should be [a small multiple of live state](../state.md). That rests on trims, because a full replay starts at the oldest marker that is retained (`worker/src/changelog_reader.rs`).
But an instance asked for its first trim only at its second sweep, after one to two seconds of running. One that ended sooner added to the changelog and removed nothing.
With the parameter `history` there was a second cause: the clock by which trims wait moved only from one sweep to the next, so short lives did not count.

In this seed, a worker's cache goes on being damaged after the other faults have ended. Three instances in a row each worked off some backlog for under a second, and then met damage. The state is at most 3 MB.

| restore began at | it replayed | the last commit needed |
| --- | --- | --- |
| 6.7 s | 26 MB | 10 MB |
| 13.1 s | 49 MB | 17 MB |
| 24.6 s | 81 MB | 7 MB |

A simulated node serves history at 4 MiB/s, so the last restore alone took about 20 s. The default for a real node is 600 MiB/s.

**Fix.** When its replay ends, an instance notes how far the commit that it restored lets the changelog be trimmed. It sends that trim as soon as the first marker of its own is saved, without waiting for a sweep
(`dataflow/src/task/holds.rs`). So a life that commits also trims what its predecessor left. With `history`, it takes the last saved trim that has waited long enough instead,
and in a task's first second the clock is also read between sweeps, so that at least half of each life counts. No format changes.

**Why the trim is safe.**

- It is no new kind of trim. The point comes from the same `Markers::trim_point` that a sweep uses, and is no later than the one that this instance's first sweep would have sent.
- It is worked out before the instance processes anything, from the reach that is written in the last complete commit before its fence. No unsaved marker enters into it, nor do the pieces of a staged commit that was never finished.
  A commit's reach includes its own first marker, so outputs that are still to be delivered are kept.
- Every later instance fences later, and so restores that commit or a later one. The place from which a commit needs the changelog never goes back (`Changelog::write_commit`), and neither its recent markers
  nor the blocks that it fetches lie before that place. So the trim is safe whoever runs the task next, however late it arrives.
- A restore from a backup could undo the commit. But the log saves the instance's marker only if it has had no cold start since the fence. A connection that breaks after that withholds the trim until
  another marker is saved, and ends the call if it is under way. These are the rules for every other trim.
- A reader that is overtaken gets no wrong state. Its read fails as trimmed, and `Markers::resume` refuses a replay that began too late. A standby then starts again, and a replaced instance finds that it is fenced.
- The clock for `history` is only read more often. It still never counts more than the task has run, and a jump of the worker's clock still counts for at most three seconds.

**Tests.** In `crates/sim/tests/simulator/state.rs`: `a_task_trims_its_changelog_however_short_its_lives_are` and `short_lives_neither_cut_a_jobs_history_short_nor_keep_it_for_ever`. Both fail without the fix.
With lives of one second, replays used to grow by 50 markers with each restart, and now stay at about 35. The seed passes. There is no case.

**Cost.** One more call at each takeover. That trim does not wait a second for standbys, so one that at the takeover is further behind than the last commit reaches back must build its state again.
Holds on input and trims of shuffles still wait for the second sweep, so a task's input is kept until one of its lives lasts, as it is for a task that is down. That does not lengthen a restore.
