# Tasks weigh what they are measured to take, in processor time and in memory separately

Workers report each task's share of a core and its memory. The controller gives each task a weight of three parts: one for being a task, one for
processor time and one for memory, the last two relative to the mean task. A task moves if that clearly lowers the sum of the squares of the workers' loads.

## The problem

Every task weighed 1, so a join and a ledger were interchangeable. With 24 of each on three workers, at 150,000 events/s, the workers were restarted in turn
with SIGTERM. One run of each, on a busy machine; these are counts, and every answer was right.

| joins on each worker | at first | after one restart | two | three | takeovers in the three |
| --- | --- | --- | --- | --- | --- |
| each task weighs 1 | 8/8/8 | 16/4/4 | 10/14/0 | 2/6/16 | 96 |
| measured | 8/8/8 | 8/8/8 | 8/8/8 | 8/7/9 | 95 |

In the second run the workers' tasks ended up taking 255, 268 and 262 thousandths of a core. The worker with seven joins had ten ledgers, and the one with nine had six.

## Options

They were compared by reasoning, and only the last was built.

1. **Even counts of each stage.** It needs no measuring, and cannot see a hot task, or that two jobs differ.
2. **One number for each task.** A worker with all the memory and none of the work then looks as well loaded as the reverse, and no single move improves on that.
3. **A part for each resource.** Squares make the largest excess in any part count most, and a state that is even only in its sum is not a resting point.

Tasks that have lost their worker are still placed by the sum of the parts, heaviest first, since that must be quick.

## Not moving for nothing

- A task within half again of its stage's median counts as the median. That hides noise, and the fact that a task costs more on a lightly loaded worker, where its batches are smaller.
- Weights are relative, so a load that rises everywhere changes none. They are kept until one is off by a quarter.
- That counts only if the task's own measurement has changed by half again since the weights were set. A task near the limit of being unusual
  otherwise leaps between the median and its own figure, and a Zipf law always puts some there. With scripted workers, 48 tasks, skewed ledgers and noise
  of 15%, a steady load moved 56, 34 and 10 tasks in ten minutes on 3, 8 and 12 workers. It now moves none.
- Weights must be off for 15 s before they change, unless the task had not been measured. In the same setting, a third of the tasks catching up for a few seconds
  moved up to 12 tasks, and now moves none. A task that really becomes hot gets its room that much later.
- A move must gain more than a quarter of the square of the task's own weight.
- A task keeps its last measurement while it moves, and its first three seconds, in which it catches up, are not measured.
- A new controller has the weights from the first beats, before it may balance anything.
- Under a hundredth of a core and 16 MiB for the mean task, a resource fades out, so an idle job is balanced by count.

## Measuring

Reading a thread's processor time is a system call, too dear for each turn. So turns are timed by the ordinary clock, and once a second the thread's true time is shared out
in those proportions. That also charges tasks for their part of the network's work.

## What is left

- All workers are taken to be of one size, and no placement is refused for want of memory. Each worker's own budget is what keeps it from running out.
- A standby counts only against other standbys, although it holds the state too.

## Each stage is spread by itself

Weights did not keep an idle job even. Its tasks all weigh the same, so restarting three workers in turn left each with 16 tasks, and took billing's join from 8, 8 and 8 to 2, 6 and 16.
The next load then found one worker with two thirds of the state.

The sum of squares that a move must lower now has one more term: each worker's load from the task's stage. It counts twice. With a factor of one, 9 and 7 joins beside 7 and 9 ledgers would stay,
because the first move of a trade costs the totals as much as it gains the stage. A separate step that swaps two tasks was the other option. It was not built, since it would have needed its own rules for locality and for warming up.
