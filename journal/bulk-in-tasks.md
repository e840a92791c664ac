# Bulk input in tasks

We built a second feed for input that only feeds windows (`02b3591`). It let that input gather for up to 500 ms, and processed it in
short turns when no task on the thread had anything else to do. **It gave wrong answers, and we removed it.** The smaller changes to a turn have stayed.

## Why it went

`audit/test_avalanches.py` logs 500,000 bids, many of them behind their own partition's watermark, and then one heartbeat in every partition.
Each window is due one row. The job gave 288,307 rows for 250,000 windows: the heartbeats of the other streams overtook bids that had been
logged before them, and closed windows that those bids belonged to. The sums were right, since the overtaken bids went into further rows, but the job promises one.

**Our wrong guess** was that order makes no difference to a window. It makes none to a sum, but it decides whether an event is late. The simulator
missed this because its second input is never behind its own watermark, and we ran the audit's modules only after the change had been merged.

To keep the feed, a window could close only once both feeds had been read through the stamp that made it due. That needs a read that reports
its frontier when it has no slices, and a gate in each direction. We did not think a tenth of the workers' CPU worth a further mechanism in the path of event time.
Figures in other documents that name a commit from `02b3591` up to the removal were taken with the feed. The rest of this file describes it as it was.

## The problem

Seven in ten of billing's events are bids, which nobody needs for a minute. They shared one ordered feed with clicks, so every slice of
bids woke its task, and a click waited for the bids before it. A task has 9,000 counters and a thread has dozens of tasks, so a few dozen
bids at a time found little in the cache: `TimeQueue::entry` and `Slots::key` were 12% of the workers' samples. The counters that they
changed then rode in the next click's marker.

## The design

- **The feed follows from the graph, and the waiting from the priority.** A cursor is one stamp for all the tags of a feed, so to move an
  input to another feed would skip records. The feed is therefore part of a release's shape. `Source::priority` only decides whether the
  feed may wait, and an upgrade may change it.
- **Slices gather in the session.** The first one sets an alarm. The task hears of the others only if they come to 192 KiB, which keeps
  the read within its window, so the node goes on pushing from memory.
- **The wait ends when a window should close.** A fixed wait would add to the latency of every job that has nothing but windows. The task
  knows how far its watermark is from a window's end, and assumes that event time keeps pace with the clock. If it does not, results are
  at most 500 ms later than they were.
- **One turn of 512 events, then the network.** A thread that always has urgent work still gives a turn each millisecond, and eight once a
  task has waited a second. A task that is catching up keeps its bulk input within a minute of the rest, since each minute is another
  open window in memory.
- **A large batch ends with a marker of its own**, so no click waits while a thousand counters are encoded.

Impressions are still counted as they come. They share a cursor with the join, so counts that were not committed with it could only be
restored from a second cursor and a second decoding of every impression.

## What else changed in a turn

- Events are folded into panes 32 at a time. All their buckets are read first and then all their slots, so that the cache misses overlap.
- A saved marker no longer costs its task a turn, and a task takes only from reads that have said that they have something.
- Billing's quick JSON reader gives strings and numbers instead of their text, and lz4's checksum is checked only at the door.
- A job with few partitions sends a closed pane in larger pieces, 16,384 rows for all of them together. From 32 partitions on nothing changes.

## What it gained

About a tenth of the workers' CPU, and 1.2 to 3.4 bytes an event. We had hoped for a third of the CPU.

`1cbf7d5` and this change ran at the same moment on one machine, each with one worker thread, 50 tasks, 25 partitions and 250,000 events/s
from `bench/fleet`, data in memory, and an attribution of 10 s. CPU and the bytes that the worker sent were counted for 13 s. Every answer was right.
The later build also had that day's changes to the door and the log. The machine's 32 cores had a load of 50 to 60 from other work, so the
latencies say only that nothing grew plainly worse, and both builds made fewer and larger markers than they would on a quiet machine.

| producers | CPU, ns an event | bytes an event | p50, ms |
| --- | --- | --- | --- |
| 6 | 1,855 → 1,742 | 19.8 → 16.4 | 49 → 43 |
| 6, while a window closed | 2,000 → 1,792 | 19.2 → 17.2 | 29 → 25 |
| 25 | 1,785 → 1,571 | 18.1 → 16.9 | 106 → 89 |
| 25, while a window closed | 2,055 → 1,796 | 18.9 → 17.3 | 46 → 41 |

One more pair is left out: the machine stalled, both had a p50 of over a second, and the count of bytes failed.

**Our wrong guess** was that batches of bids would cure the counters' cache misses. With batches alone `TimeQueue::entry` was still 12% of the
samples, three quarters of that at two loads: the bucket and the slot. A Zipf law has a long tail, and impressions are not batched.
Overlapping the misses took the lookups to 8%, and the whole from 2,144 to 2,080 ns in one pair of runs.

**What is left is flat.** The largest item was the one cache miss with which each impression looks for itself in the join's index, at 7%.
It could be overlapped in the same way, but a process would have to keep each waiting event's watermarks. Decoding and lz4 are 11%, and the
kernel 10 to 20%, mostly for waking and being woken. Not waking a task for impressions until a click comes would spare it nearly half of its
turns. We did not build that, because it delays every click that overtakes its impression.
