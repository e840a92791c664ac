# State as of a position, and the marker behind an output

**The problem.** `job state` and `log explain` should come from the total order, and add nothing to markers, which are the hot path.

**State.** The command could ask the workers, but what they hold is ahead of what is committed, differs in time from task to task, and
is gone when the job is stopped. So it does what a takeover does, in its own process: builds the tasks, and replays each changelog
through one position. A marker is stamped above all that it has read, so that is a consistent cut. The check that a takeover makes, that
the replay began early enough, is also the test for "no longer retained".

It reads every task of the stage, even for one key. The key's hash names one task, but a job may keep state under other keys than it
shuffles by, and a quiet wrong answer is worse than a slow one. With 400 tasks at 30,000 events/s, on a busy machine and a debug build,
the ledger's 48 took 0.1 s and the join's 352 took 1.1 s.

**Explain.** An output has the position of its marker, so the task is the one whose changelog has a slice with that stamp. The inputs
are the difference in the task's offsets across that marker. They are the first store of every commit, so they can be followed without the
job's code, and a node can answer for any job.

Only the instance was missing. A record of its own would be trimmed away, and an entry in the task's state would need renewing and an
extra marker at each takeover. It went into the number that a changelog slice starts with, of which the kind used three bits: no byte
more until a task's 16th instance, and one more until its 2,048th.

**The wrong guess** was that "retained" would be long enough. A changelog is trimmed to a small multiple of its live state. In the run
above, a position two minutes old was already gone from one of the ledger's tasks. Hence the parameter `history`, which delays only the
trimming of changelogs. It is off by default, because a takeover without a standby starts at the oldest retained marker, and so
would read the history too. Starting at the place that the last marker names would remove that cost, and is not done.
