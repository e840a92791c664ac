# Key groups are computed from keys, and stored nowhere

A stage's keys are cut into fixed groups, and a shuffle sends each key to its group's task. A group is a function of the key's hash that refines the released routing, so no key moves and no stored byte changes.
The earlier design, with stores for each group, wrote 1.8% more bytes for billing and up to 42% more for other jobs. [rescaling.md](rescaling.md) says how groups are handed over, and what became of the list at the end of this page.

## The problem

`Stage::task_for` derived a key's task from the numbers of partitions and tasks. A rescale needs a unit that stays the same while those tasks change, and that unit has to be settled before any layout of columns.

## The layout

- **In the first stage a group is a partition.** Each has had its own operators, watermarks and stores all along, so it can move whole. Billing's impressions, which are nearly all of its state, are there.
- **After a shuffle a group is `(hash % partitions, hash / partitions % n)`.** With `s` the tasks for each partition at the start, rounded down and at least 1, `n` is `12 * s * (s + 1)`.
  Both numbers of tasks that a partition can have divide `n`, so each group lies in the one task where format 18 put its keys. A test in `plan/layout.rs` checks that.
  Billing on 200 partitions has 4,800 groups. A group writes one partition, so a key's output keeps its partition when the group moves.
- **Neither entries nor shuffled events name their group.** Whoever needs it hashes the key.

## The options

Only the last was built now. The figures for the first are from `4107e49`, and the rest is reasoning.

| option | for | against |
| --- | --- | --- |
| Operators and stores for each group | Any state can move, whatever its keys. | A ledger task had about 30 groups, and a marker paid 14 bytes for each that changed. A turn [already waits mostly for memory](cost-of-an-event.md), and would touch more. Released state would have to be split once anyway. |
| A group's number in each entry and event | Any state can move. | It adds two bytes to each, and released entries have none. |
| **Computing it** | It costs a job that never rescales nothing. | State must have a key from which the group follows. |

## What a rescale must add

- `n` follows from the first number of tasks. So the first rescale must store it in the plan, with each group's task.
- Windows, timers, `scan` and joins are keyed by the event's key, so a new task can replay its parent's changelog and keep its own groups. That reads all of the parent's state after the shuffle.
- A process may keep a table under any other key. It must then be `Movable`, or its stage cannot be split.
- The sorter ranks the senders of later stages by task, and is left out for a lone sender. Both must follow groups, or a rescale could change answers.
- Records without a key go to a task's first partition, and would change partition in a rescale.
