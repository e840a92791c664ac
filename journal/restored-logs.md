# A cursor names its last slice by stamp, and the log must agree

A task's cursor already held the stamp of the last slice that it had consumed, beside the offset. The two are now checked against each
other on every slice, and against the log whenever a read resumes. If they disagree, the task stops and says why. Markers are no larger,
and a takeover sends no more messages.

## The problem

Four nodes were restored, three from one backup and the fourth from a later one. So some shards were older than others, and a task's
cursor lay past the end of its input. New records got the lost ones' offsets, and the task skipped them as repeats: 100 of 150
acknowledged clicks were never charged, and lag showed as 0. The same happens behind a shuffle, where the older sender produces its
events again, and the newer receiver would drop some and double others.

## Options

None of these was measured, since they differ in what they can see and not in speed.

| option | verdict |
| --- | --- |
| Compare the cursor with the input's end when resuming | Blind once the input has grown past the cursor. It is kept, only to stop a task whose input stays silent, and rides on the question that measures lag. |
| Ask each shard for the slice at the cursor (`Query::Seek`) before running | Sound, but adds a commit to every takeover, and makes a ledger wait for its sickest shard. |
| A list of leader epochs in each shard, as in Kafka | Raft terms repeat after a restore, so epochs would need random names, and the list would need pruning in step with every cursor. |
| A hash of the input in each marker | Costs bytes in each marker and work on each record, and trimming makes it uncheckable. |
| **Check what the read delivers anyway** | Chosen. |

## Why it is enough

A read resumes just before the last record that was touched, because a commit may fall in the middle of a slice. The task's hold keeps
that record from being trimmed. So the first record from each shard must have exactly the cursor's stamp, and a shard that has that
record has all before it. Stamps are nanoseconds, so a new history does not repeat one. Moves change nothing, since a cursor is kept for
each shard. If the record was trimmed after all (a paced partition's hold can be ahead of its cursor), the check on each slice remains:
one that is newer by stamp must not be older by offset.

In the reverse case, the receiver is the older one. It reads its events again, which is right, because its outputs were lost with its
cursor. If they have been trimmed, it meets a gap, which was always an error.

A stopped task does not retry on a timer, because it would show as running for a second or two each time. Only another restore can mend
it, and a restore breaks connections, so that is when it tries again.

## What is left

- A shard that is restored within the two seconds by which a leader may promise ahead, or on clocks that are behind, stamps by counting,
  and could repeat a stamp at the same offset.
- A task that has never read a partition takes its oldest retained record as the start, so it cannot tell that it had once read more.
- There is no command to accept the loss and go on with the job's state.
