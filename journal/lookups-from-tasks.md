# The task that has a key answers its lookups

**Decision.** A node passes a lookup to the key's task, which answers from committed state through an undo log. The node's [own copy](lookups.md) stays only for when no task runs.
With 100 million keys, 50,000 lookups a second were all right, but their p99 was 12 and 13 ms on a quiet host. So **the target of 5 ms is missed**.

## The problem

A new user counted impressions by user and campaign. Lookups worked at a million keys, and gave 501 from 1.5 million on, because each node copied the whole table.
Billing's explanation of an impression could not be served by a copy at all: it needs the job's code, and state that is cold or archived.

The first design had turned down asking tasks, for four reasons. Each needed an answer.

## A task's memory is ahead of its commits

| option | |
| --- | --- |
| Hold each answer until the next commit is saved | Right for any state, and so it is what a process's own answers do. But a lookup then waits for an fsync on a majority, which alone is over the target. |
| Hold it only if the key has an unsaved change | Busy keys always have one, and they are the ones that bidders ask for. |
| Ask a standby | Most jobs have none, and one gets its markers only every 50 ms. |
| **Keep the values that unsaved changes have replaced** | Chosen. A table does so only for a minute after a lookup. It costs one encoding for each key that a commit changes, and otherwise one branch on a key's first change in a commit. |

Only the first and the last were built. An entry moves between a table's decoded part and its overflow, and such a move looks like an insertion. So the value is noted as it leaves the overflow, and a key's first note wins.

## A task may have been replaced without knowing

The node finds where the task's changelog ends, by the read index that the copy already used. The task answers only once it has heard that this marker is saved, which a replaced instance never does.
A leader defers that word until it has something else to send, so a task that is behind sends it an empty question.

The two steps are in series. They could run side by side if the read index gave the writer's instance, and a task would then not wait for word of its markers either. That would save about one round trip of three. It was not built.

## Workers have no port

| option | |
| --- | --- |
| Give them one | Every firewall and chart would have to change. |
| Each thread polls every node | Connections would grow with threads times nodes, even where nobody makes lookups. |
| Each thread polls its tasks' leaders, and other nodes forward | Each lookup would pass a log thread four times instead of twice. |
| **Each thread polls its tasks' leaders, and other nodes summon it through those** | Chosen. An idle thread costs one message in four seconds for each leader. The first lookup at another node took about 30 ms. |

Polls are opaque questions on the log's own connections, so TLS, relays and rights needed nothing new. They go from the log's thread straight to the lookups' thread, and never wake the controller's.

A node cannot always tell which task has a key: that takes the job's code, or depends on where producers put the events. So it guesses by the key's text, and the task says whether it is sure, knows the owner, or cannot tell.
In the last case all tasks are asked. Their answers come at different times, and an entry could move between two of them, so each names how keys were placed, and only equal ones add up.

## A stopped job has no tasks

Nor has a job whose workers are all down, and workers of release 0.5.0 do not answer. The copy is clearly better there, so it stays, **with its limits**. It is also tried when a task has been silent for a second.
With all workers killed, the first lookup for each task thus waits a second, and later ones 20 ms.

A copy without limits would start as a standby does, from the sealed indexes, and fetch blocks on demand. That was not built.

## Figures

`bench/upgrade --steps lookups --accounts 100000000 --warmup 12` ran three times at `b4c30538`, on one machine with 32 virtual cores. Billing took 1,000,000 events/s on 400 tasks.
Half of the lookups went evenly to the idle accounts, and half to those of the latest charges. Opening the accounts took 44 to 47 s.

| run | cores' wait for their host | lookups: p50 / p99 | billing's p99 before, meanwhile, after | longest of 200 explanations |
| --- | --- | --- | --- | --- |
| 1 | 6 s | 5.0 / 13.4 | 32, 31, 27 | 21 |
| 2 | 90 s | 36 / 887 | 24, 52, 26 | 29 |
| 3 | 30 s | 4.4 / 11.6 | 23, 25, 21 | 16 |

The copy had reached a p99 of 10.1 ms at best, with 9,000 accounts. The two were not timed side by side.
During the lookups the machine was 70 to 75% busy. A lookup passes about a dozen threads, and probably queues at each, but there is no profile. In the second run the client fell behind its schedule, and that counts as waiting.

Reading the code afterwards showed that an answer of over 16 MiB would have made the node hang up on the connection that also carries its worker's markers. So an answer may have 8 MiB.

## Whether the simulator would notice

`simulate lookups` passed 720 seeds. Five faults were then planted, one at a time, and each failed within the first five seeds: answering without the changelog's end, without the undo log,
before the undo log is complete, before a process's answer is committed, and while a rescale has paused the task. The simulated nodes find ends by a query that commits, so the read index is not in those runs.
