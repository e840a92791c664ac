# Overload

**Decision.** A job's bulk input goes at its own recent rate, divided by how far one measured delay is above 60 ms. That delay covers both commits and the job's tasks.
One worker thread that can take 1.2M events/s was offered 1.6M. It took every impression and click and half of the bids, with a p50 of 84 ms and a p99 of 182.

Normal streams are [no longer held back](bugs/copy-of-billing-holds-impressions-past-the-grace.md), since that lost charges. What follows describes the design before that.

**The target is missed.** It is a p99 under 150 ms at twice the highest rate. When workers are the limit, twice the impressions are too much for them with no bids at all.

## The problem

The old throttle was a window that shrank when commits were slow. Busy workers do not slow commits, so nothing pushed back, and lag grew by a second each second.
One open request from a producer that also sent something urgent, such as a heartbeat beside budgets, turned the throttle off for all producers of that stream.

## The signal

Only the last of these was built.

| option | verdict |
| --- | --- |
| The credit that a task's subscription has left | It is in bytes, and a window is anything from milliseconds to seconds of work. |
| How long slices wait in the worker | Lag beyond the window stays in the log, where the worker does not see it. |
| The worker's clock less a slice's logged time, above the least seen | A task that starts behind takes its lag for the least, and never drains it. |
| **From an input's stamp to that of the marker with its output** | Tasks measure it already, and no worker's clock is involved. |

A thread tells only the leaders of its tasks' homes, at most 50 times a second each, and only above 25 ms. A lagging task's delay falls slowly, so a cut for each slow commit would overshoot.
The rate is therefore proportional to the recent rate (`kafka/src/pace.rs`). The window, its mean of commits and the count of mixed producers are deleted.

Holding impressions back while clicks go on could leave clicks unbilled, which lag in the log never does. So a slow job does that for 30 s at most, and only if its grace is five minutes or more. Slow commits had neither limit, until [a review](reviews/promises-after-the-redesigns.md) lost clicks that way.
The runs below have shorter graces. That path is tested only against a model (`accumulator/overload_tests.rs`), since the simulator does not run the broker.

## Figures

These are single runs of `bench/overload` for 10 s, with 24 tasks, small state and franz-go, soon after `7769f7a2`. Every answer was right, and no lead moved.

| limit | offered | taken | of bids | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| one worker thread | 1.2M | 1.2M | 100% | 55 / 136 |
| | 1.6M | 1.01M | 48% | 84 / 182 |
| | 2.4M | 0.72M | 0% | 2,212 / 2,998 |
| the same, with a tolerance of 30 ms | 2.4M | 0.72M | 0% | 1,942 / 2,703 |
| the same, with nothing held back | 2.4M | 2.4M | 100% | 8,782 / 12,714 |
| the cluster on four cores | 1M | 1M | 100% | 17 / 37 |
| | 2M | 1.72M | 80% | 88 / 260 |
| | 4M | 1.2M | 0% | 2,474 / 4,080 |

Where holding bids is enough, the p99 is three or four times the tolerance. A lower one may meet the target there, and would hold bids back sooner on noisy machines. Its one run was at a rate where it could not matter.
With the disks held to two thirds at 300,000 events/s, on a very busy machine, each second's p50 was 81 to 176 ms, against 161 to 380 with the old throttle. The bids fell further behind, and had not caught up 10 s later. They had after 6 s before.

## Wrong guesses

- We expected bids, which are 70% of the events, to be most of the work. They are less than half of the workers'.
- The floor was first 250 KB/s on each shard. As columns that was 50,000 bids a second in all, which kept a worker with a fifth of a core up to a second behind. It is now 50 KB/s.
- On one shared core, nodes take 0.8 of it at any rate, since their rounds only get smaller. Holding bids back frees little for the workers there.

## Background work

These are medians of each second's p99 at 1M events/s, over 7 s, from one run of each. The backup went to memory.

| beside | its speed | alone, ms | beside it, ms |
| --- | --- | --- | --- |
| a backup | 112 MB/s | 16.6 | 19.2 |
| a backup that yields at a quarter more latency (not kept) | 38 MB/s | 15.1 | 15.4 |
| filling a topic | 130 MB/s | 15.5 | 22.8 |
| the same, with a written byte counted as four (removed) | 60 MB/s | 16.6 | 28.8 |
| eight readers of a backlog | 1,109 MB/s | 17.9 | 28.5 |
| a replay of billing, with its start | | 17.5 | 46.6 |

The backup is just within a fifth. The stricter rule is shared with replicas that catch up, and would slow those too. Counting writes four times halved the fill and gained nothing, although its run had the noisier host.
A request's large batches now go one at a time, and a task that reads history gets only the time that other jobs leave on its thread. Neither was measured by itself. Nodes still serve a replay's reads at full speed.
