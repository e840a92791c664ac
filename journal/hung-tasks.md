# A worker watches its threads, and the controller replaces the tasks of one that hangs

Each task thread bumps a counter at every turn, and notes whose turn it is. The thread that sends beats looks five times a second, and reports
a thread that has been stuck for 600 ms. The controller waits 450 ms more, and then gives that thread's tasks to their standbys or to any
worker, under new claims. The worker abandons the thread and starts another.

## The problem

Beats come from a thread that runs no job code, so that a busy worker is not taken for dead. A task thread that hung was therefore never
replaced, even with a standby ready, and every other task on that thread stopped with it.

## Options

They were compared by reasoning, and only the last was built.

| who judges | verdict |
| --- | --- |
| The controller, by the log, as [status does](lag-from-the-log.md) | It needs no trust in the worker. But a limit of a second means asking about every task every second, for ever. It cannot tell the culprit from its neighbours, nor a hung task from a slow shard. |
| The worker, which exits | The simplest. A record that hangs everywhere would end every worker in turn. |
| The worker, which restarts the tasks on a new thread | It needs no controller. But it cannot use standbys, or compare itself with other workers. |
| **The worker reports, and the controller decides** | Chosen. It costs a few plain stores a turn, and nothing on the network while all is well. |

## What does not count as a hang

- **Waiting for the log.** The watchdog gives a quiet thread's runtime a trivial thing to do. A thread that waits for sockets does it.
- **Waiting for a core.** While the kernel calls a thread runnable, only the processor time that it gains counts. So a thread that spins on a
  crowded machine is found later than one that sleeps. `schedstat` looked like the way to know, but it counts a wait only once it is over.
- **A paused process.** The watchdog counts its own samples, and not the clock.
- **Most workers at once,** as when a service that the job calls is down. That is what the controller's 450 ms are for: the first report must not be
  acted on before the others have come. It then waits a minute, and not for ever, since two bad records can stop two workers of two.

## A record that hangs everywhere

The catalog counts each task's hangs, so the count outlasts a controller. After one hang, a standby takes over on the thread where it is, because
state cannot change threads and most hangs do not come back. Any other successor, and every one after two hangs, gets a thread to itself. So such a
record interrupts the tasks of two threads at most. Each further attempt is given four times as long, which lets a turn that is merely slow finish,
and abandons about ten threads in a day. Ten minutes without a hang clear the count.

The first version let balancing move such a task, which gave it an attempt ahead of its time. The controller's test of the backoff showed that. And each
attempt made its new worker look overloaded, so that a healthy task was moved away. The simulator showed that, and a task that keeps hanging now weighs nothing.

## A long turn is not a hang

One impression can release 200,000 waiting clicks, and that turn takes over a second. The first version abandoned the thread twice before an attempt was
given long enough, so the outcomes came after 7 s, which `audit/test_avalanches.py` caught. Now each event that a process emits, and each item of a queue that
it visits, counts as progress. That holds for the first minute of a turn, so a process which emits for ever, or cycles a queue for ever, is taken for hung after that.

## What was checked

`tagline chaos --healing` stops a worker's task threads as a debugger would. In four such faults, on a busy machine with little state and one standby each, all of its tasks ran again
after 1,237 to 1,387 ms, which includes polling `status`. The simulator hangs threads in its random runs of the job, under the real supervisor, and `tests/simulator/large_cluster.rs`
plays out both kinds of hang under the real controller.

## What is left

- An abandoned thread keeps its memory and its connections until it wakes or the worker restarts. If it spins, it does so at the lowest priority.
- Progress is counted in turns. Job code that takes over a second for one turn's records is treated as hung, until its allowance has grown.
- A task that turns and commits nothing, for a cause other than its thread, is [replaced only after a minute](bugs/stalled-task-is-never-replaced.md).
