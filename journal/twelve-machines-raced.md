# Twelve machines, raced against 0.6.0

## The questions that one machine cannot answer

The target is a p50 under 30 ms, and a p99 under 150 ms in every minute, at 2,000,000 events/s on 400 tasks with default parameters. One machine has one disk, no network and one host, so it cannot say:

1. What sets the p50 and the tail on twelve machines of eight cores, once their clocks agree well enough to time the phases that span two of them?
2. Does [one rule for absences](one-absence.md) cut handovers and moves on real hosts, and does the tail gain or lose by that?
3. What do this release's changes gain together, in turn with 0.6.0 on the same machines?
