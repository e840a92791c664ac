# Noticing that a worker is gone

## The problem

Fifty tasks must commit again within a second of their worker's death, so detection may take about a third of that. A wrong
suspicion is safe, because the successor fences. It is not free: it restores state, and a burst of them loads the machines that
were already too slow. And it must work for 1,000 workers with the controller under one core.

## The options

1. **Each task's home shard watches it**, and tells the controller of changes. This was the starting design. It was not built. An
   idle task appends nothing, so it would need beats anyway, for each task instead of each worker; a standby or an empty worker has no
   home shard; and when a rack takes a shard's leader and its workers together, the watcher must be replaced before it can watch.
2. **Each worker beats at the controller.** Built. The doubt was cost, so beats are spaced out to 5,000 a second in all: every 100 ms
   up to 500 workers, every 200 ms at 1,000.

The controller keeps each beat until the next is due. That one choice gives three things: it sets the pace; new duties go out at
once, in the answer; and a killed worker shows as a closed connection on an open question, with no timeout to wait for.

Silence counts only while the controller could have heard. A gap in its own ticks, or hearing from nobody at all, restarts every
deadline. Log nodes' silence is counted in rounds for the same reason.

## What it measured

`bench/control.py`, on one 32-core machine that was busy with other work throughout (load average 50 to 100). The job is idle, so
there is next to no state to restore. Times run from the signal until `tagline status` shows all the tasks running, so they include
up to 100 ms for the report, and `status` itself, which takes 350 ms while a log node is paused.

| 400 tasks on 8 workers, one standby each | 50 tasks running again, each run | other tasks moved |
| --- | --- | --- |
| a worker killed | 172, 164, 168 ms | 0 |
| a worker paused | 476, 430, 472 ms | 0 |
| a worker and the controller's node killed | 757, 746 ms | 0 |
| a worker and the controller's node paused | 1,653, 1,646 ms | 0 |
| the controller paused for 0.2, 0.5 and 3 s, or killed; all log nodes killed | | 0 |

The last timed row is over a second. It was not broken down, but includes an election by timeout and the 600 ms that a new controller
gives workers to call.

With 1,000 workers on real sockets whose tasks do nothing (a program since removed, at `c32575b`: ten processes, 4,000 tasks with standbys, 64 shards; one run),
the controller's thread used 0.07 cores and its whole node 0.38. The job was placed in 580 ms, and the loss of 100 workers settled in 635 ms.

## What failed

**1,000 real worker processes** are in [a-thousand-machines.md](a-thousand-machines.md). The first four tries never had the machine: twice it was
saturated by other work and `up` did not get ready in the time allowed; twice, at the lowest priority and so with about four cores, `up`
got ready (in 6.7 s, the time it was taken) but the job did not start. In the one of those that was watched, the starved log lost
its leaders and had not won them back when the run was stopped. Whether that collapse needs starvation is not known.

The first of those runs logged 10,383 suspicions of workers that were all alive, and led to three changes:

- **Patience adapts.** A worker heard again within a second of being given up doubles everyone's allowance, up to 4 s. It halves after
  each ten quiet seconds. The 40 ms that a closed connection is given grew by as much. Both rules have since been
  [replaced](a-starved-crowd.md).
- **Searching does not poll.** A worker without a controller asked four nodes every 50 ms, which for 1,000 workers would be 80,000 questions
  a second at the nodes that are trying to hold an election. Now each replica of the control shard keeps the beat, and hands it to the
  controller if it becomes that.
- **Quiet threads wake every 50 ms**, not every 10. The wrong guess was that beats would be the cost of an idle worker; it was the
  timer. Eight workers with no job went from 0.19 to 0.06 cores, and with 400 idle tasks from 0.19 to 0.09. The three log nodes use
  0.18 more, so an idle job costs 0.27 cores in all, against a target of 0.2.
