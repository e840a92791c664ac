# A replica never caught up if its shard's state took a while to cross the link

**How it showed.** It was found by reading, and shown with a modelled link. One follower was dead, and the other needed a snapshot that took 140 ms to arrive.
After a minute and 114 snapshots it had not caught up, so the shard committed nothing. A state of 10 MB takes about that long on a link of 600 Mbit/s.

**Cause.** A leader sent its whole state again every half second until the follower accepted it, which a follower does only once it has copied all slices.
The follower asked the dead replica for the first page. Any frame that took over 50 ms on any bulk connection renewed its wait of half a second, in case that was the page.
So the repeated snapshots kept the request alive for ever. Where a state took longer than half a second, the repeats also filled the leader's queue, and its pages waited behind them or were dropped.

**Fix.** A follower that has the snapshot tells its leader so every 100 ms, and is not sent another meanwhile. Only a frame from the peer that was asked prolongs the wait for a page,
and only for 30 s, since it may be for another shard. That time doubles while no page comes, up to eight minutes.

**Tests.** All four in `crates/server/tests/cluster/slow_copies.rs` failed before.

**Cost.** Format 17 has one more message between replicas. Until the first snapshot has arrived, repeats are still queued behind it, up to the connection's limit of 64 MiB.
A page that takes over 30 s to arrive is asked for again.
