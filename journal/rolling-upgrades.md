# A cluster keeps its format until the operator raises it

**Decision.** The format in use is part of the topology. A new release stores and sends only what that format allows, so any process can go back to the old release.
`tagline upgrade finish` raises it once every node and worker knows the new one. Billing stayed right through such an upgrade at 1,000,000 events/s,
but **restarts of log nodes missed the limit of 300 ms** for a charge.

## The problem

A change of format meant stopping the whole cluster, and the only way back was a copy of its folders.

## The options

| when the format changes | |
| --- | --- |
| As each process starts | Its peers cannot read what it sends, and it cannot go back. |
| When the last process has been replaced | The way back closes just as the new release first carries the whole load. |
| **When the operator says so** | It is one more command, which can be forgotten, so `tagline status` mentions it. |

A node records the raised format in its WAL before it stores anything that needs it. So an old release refuses that folder, and cannot misread it. Each shard switches by itself, and an interrupted `finish` can be repeated.
A message in a new encoding is marked as such, so that connections need not agree again when the format rises.

The first version was tested with a made-up format that existed only for rehearsals. That proved little, and would have left code in the product that no user needs.
It was replaced by a real change. Format 20 packs the items of a publish: 5 bytes for a merged batch instead of 22, and 11 for another instead of 41.
`TAGLINE_NEWEST_FORMAT=19` makes this release play the one before, so that CI needs only one build.

## What was run

The simulator crashes nodes at every step of an upgrade, and 300 seeds of `simulate upgrade` passed. It has log nodes only. The real controller and workers are in `chaos --upgrade`, of which one run of 45 s kept every promise.

Two real builds were timed: `54eda366` of format 19, and `537f4cf9` of format 20. [Benchmarks](earlier-benchmarks.md#upgrades-and-lookups) has the figures.
Workers' restarts and the switch itself kept a charge for at most 62 ms. A node's restart kept one for 788 to 1,372 ms.

The likely cause is in the process that stops. A producer follows a leader's hint for one partition at a time, and for those that it has not written to before the node is gone it must wait for metadata.
A node now stays until no producer has come for a second, and then resets its connections (`farewell.rs`). In an earlier trial at 300,000 events/s that took the longest wait from 1,187 to 222 ms.
`54eda366` is from before this cure, so the runs above do not test it. One run with it, at 100,000 events/s and a load average of 130, settled nothing: 482 to 1,035 ms for nodes, but up to 2,121 for workers.

## What is left

Time `bench/upgrade --steps tagline` on a quiet machine, in which the nodes that stop have the cure. An upgrade by Helm has not been run.
Nor has the refusal of a feature that needs a newer format.
