# Pacing keeps the log's order between events that could match

Pacing has since been removed: see [age.md](age.md).

A task goes on reading a paced partition in the log's order, and notes the times of its late events. A record of the other partition
overtakes the waiting ones only if it can have no late partner among them.

A test from outside held over 64 MiB of impressions, and sent one `impressions` heartbeat two minutes ahead. The next 200 impressions were
left in the log, their clicks overtook them, and all 200 became `no_impression`. With less state all were charged. Our own comparison of paced
and unpaced jobs had sent only events that were on time, and for those the order makes no difference.

The options:

- **Make outcomes independent of order.** Rule 2 gives up on a click once the watermark has passed it, so the only such rule is that a late
  impression is never charged. The 200 clicks would be lost whatever the memory.
- **Never overtake.** This is exact and simple, but the first click after an hour's silence would bring the whole hour into memory.
- **Always pace.** The order would no longer depend on memory, but the 200 clicks would again be lost.
- **Have the join put off its verdicts**, until the waiting partition has been read up to each click's position. Every paced job would need
  that logic, in both directions.
- **Overtake only where it cannot matter.** Chosen, and the only one that was built. A paced partition is read and decoded twice while it
  waits, so its second feed is now closed when the two are in step again.

Three details were needed. A record that must wait raises its watermark first, so that after a leap in time the backlog expires as it is read.
On `impressions` that only fires timers, and no further than the earliest late click. And entries expire by the watermark as of each
record. Before, that depended on where a turn had ended, even with no pacing.

`billing/tests/pacing.rs` compares paced and unpaced jobs on random input with late, early and repeated events, heartbeats ahead and crashes.
The old code failed it at the first seed.

One limit remains: an event that is an hour late brings an hour of backlog into memory. An id that is used again long after its
attribution is [judged as of its place in the log](bugs/reused-impression-id-depends-on-pacing.md).
