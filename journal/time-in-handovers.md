# Time in handovers

A rescale that changed a job's partitions lost three things: the floors of earlier moves, the watermarks that new partitions should start with, and the ages of waiting clicks.
That [charged old input again](bugs/second-repartition-charges-old-input-again.md) and [wrote windows twice](bugs/window-is-written-twice-after-more-partitions.md).

## Watermarks of new partitions

Lateness is judged in each partition, so a new partition must start at or above the watermark of every receiver.

| Option | Outcome |
| --- | --- |
| Keep only the receivers' watermarks. | A straggler still counts as punctual at its sender, and reopens its window. |
| Start at the least watermark of all old partitions. | Every new task would have to follow every old one. |
| Store the watermark in an input position at offset 0. | The checks for a restored log and for a trimmed start take any position as proof of a record that was read. |
| **Start at the least that the task's parents had in the same stream.** | Chosen. Receivers take the least of all partitions, so none has passed it. |

A task saves its partitions' watermarks as it closes, which covers those that an idle timeout raised. If an input had fewer partitions than the job, a task's parents may have read none of it.
That task also follows the old task that had partition 0, its *donor*, and hands over in the same group.

## Billing's floors

A floor says something only of the ids that its partition had. Billing used to apply the greatest floor of all partitions to every id after a move. That never charged twice, but could refuse an
old impression that rule 6 says to hold. Each floor is now kept with its partitioner, its number of partitions and its partition, and an impression is hashed once for each earlier placement.
An impression that is later than all floors needs no hash. `an_old_impression_is_judged_only_by_the_partitions_that_were_its_own` got 32 of 82 charges before, and gets all now.

The three numbers are packed into the `u32` that named the partition, because another type would change the job's fingerprint and stop running jobs. That leaves room for 16,383 partitions.
Beyond that, and before format 21, the greatest floor still counts for all, which can miss a charge but cannot double one.

Each partition keeps one small entry for each partition of each earlier placement, and these are never deleted.

## Not done

A moved impression gets a new birth, so it is held for up to one more `attribution + grace`. That costs disk space and changes no promised result.
Its old partition still raises its floor when it would have dropped that impression.
