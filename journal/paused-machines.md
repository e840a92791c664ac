# A process that is often paused loses its work

**Decision.** Nodes and workers measure how late their own timers fire (`log/src/pauses.rs`). One that loses a quarter of its time in pauses of 25 ms or more, and five times as much as most of its peers,
gives up its leads and tasks. It gets them back after 10 s of health, and three times as long with each relapse.

## The problem

About 2/N of all charges pass any one machine, so the worst machine sets the p99 in clusters of up to 200. With one of eight stopped for 80 ms of every 100, as a CPU quota does,
23% of charges had a p99 of about 90 ms, and the others of 14. At `746943f5`:

- The node gave up its leads after 2 to 9 s, blaming its disk. Tasks sit out a slow disk, so they stayed 15 s more.
- A slow worker beside a healthy node kept its tasks throughout.
- A worker that was stopped for 800 ms of every second got its tasks back three times in 28 s. Its false alarms doubled everybody's patience, until it passed for healthy.

## What to measure

| option | verdict |
| --- | --- |
| The lateness of beats, at the controller | It needs no new field. But each beat is prompted 100 ms after the last, so by reasoning beats fall into step with a quota's period. |
| The latency of commits or markers | It would cover a slow link too. But it also rises with a hot key or a slow follower, which moving does not cure, and [it failed before](starved-machines.md#the-symptom). An idle machine has none, so only trying it shows that it has recovered. |
| The kernel's counts of throttling, steal and waits for a core | Each covers one cause. |
| **A timer's lateness** | A node uses its ticks, less its thread's CPU time. A worker wakes every 25 ms while its tasks have work, or while it still finds pauses. |

## Against misfiring

- A pause counts for at most 250 ms, so one or two never suffice.
- Most peers must be five times better, so nothing moves when all are slow. Idle workers take no reading, and do not count as healthy.
- At most a quarter are relieved.
- Pauses on a machine of one or two cores are excused while it is full. We had left that out, and [among 250 such machines](no-mesh.md#on-250-machines) each controller in turn gave up its lead for its own load.
- False alarms lengthen the controller's patience only if they are of different workers. A second one of the same worker puts that worker aside instead.

## Result

Eight network namespaces ran billing at 5,000 events/s, on one machine that other work kept at a load of 55 to 60 on 32 cores. `status` was read once a second for 25 s, in one run each. Every answer was right.

| stopped | before | last seen with a lead | with a task |
| --- | --- | --- | --- |
| Node and worker, for 80 ms of 100 | 17 s or more | after 1 s | after 1 s |
| The worker alone | never relieved | | after 1 s |
| Both, for 800 ms of 1,000 | got tasks back | never | never |

## What is left

A slow link [has since been given a measure of its own](slow-links.md). Short waits for a core are not noticed, however many. A task without a standby stays on the slow machine until another has loaded its state.
