# What goes in a marker, and when

## When

A task marks as soon as it has output, unless two markers are in flight; then the next one grows. Progress without output waits half a
second. A fixed interval is the parameter `marker-interval`. The model in [ordering.md](ordering.md) is why marking on output is the
default, and [marking-on-output.md](marking-on-output.md) has the race. Two in flight is mostly a guess: one makes a click wait half a round trip on average at each stage, and each
further one buys less and costs more markers.

## Cursors are offsets

The first sketch kept one stamp for each shard. That can only commit between records, and a Kafka batch may unpack to 32 MiB of empty
values, each of which gives a reject of 100 bytes: no marker could hold that, and the task would be stuck for good. So a task keeps the
next *offset* of each tag on each shard, resumes just before its last record, and skips what it has had. The same check finds a gap, and
lets a job start on streams whose partitions were trimmed to different points.

## Commits that do not fit

One step can still be enormous: an impression that arrives after 60,000 clicks on it releases them all. We could have asked jobs never
to do that, but then input could wedge a job that looks right. Such a commit is staged instead: all of it goes to the changelog in
pieces, it counts when the last piece is saved, and its outputs are then delivered a slice to a marker, by whichever instance runs.
Readers still see only committed records. They do not see those outputs all at one position, as they do for every other commit.

## Closing a window

Every minute, each partition has up to 9,000 partial rows at the same moment. They have their own tags and their own read, served after
charges, and go out in pieces of at least 512 rows, one every 125 ms. A piece is a sixteenth of the backlog if that is more, so a job
that is catching up is never limited by the pace. The cost is delay: the last `spend` row was read 0.7 to 2.2 s after its window closed
with 352 partitions, and 2.3 s with two, against the 5 s allowed (on a busy machine, at 200,000 to 1,000,000 events/s).

## Watermarks only where they matter

Each operator tells the clocks before it how finely it reads them. Any process may ask for its watermark, so the ledger's shuffle carries one when it moves, at most ten times a second;
the windows' shuffle carries one a minute from each task. An idle task has no alarm set and is never polled. Eight idle workers with 400
tasks took 0.12 cores together (busy machine); they have 24 threads, each of which wakes for its session's 10 ms tick.
