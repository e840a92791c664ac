# Under lasting overload, a node's memory grew with the number of its producers

**How it showed.** In `memory-under-lasting-overload`, syncs hung for nine tenths of each second while connections sent produce requests as fast as they could. Memory stopped growing with time, but the busiest node held 2.0 GiB with 100 connections in all, and 3.7 GiB with 300.

**Cause.** The accumulator limits the batches that wait. But each connection could keep 1,024 requests open, each with the makings of its answer, even if its batches had been refused.

**Fix.** All open produce requests share 128 MiB. Beyond that, a connection with over 16 KiB open is not read until some are answered. With 300 connections, that node now holds 1.0 GiB.

**Tests.** `many_connections_together_open_only_so_many_produce_requests` in `kafka/src/request_budget.rs`. The case depends on real time, so CI does not run it.

**Cost, and what remains.** While the limit is reached, producers of sound shards also have fewer requests open. Each connection may still have one request of any size. Overload by the log's own protocol has [a page of its own](native-queries-take-all-memory.md).
