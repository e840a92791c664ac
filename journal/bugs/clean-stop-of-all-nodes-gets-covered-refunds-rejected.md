# Each election put stamps two seconds further ahead, and refunds were misjudged

**Found by** a checker of recorded runs under faults. The cases are `clean-stop-of-all-nodes-gets-covered-refunds-rejected`, `refund-of-a-logged-click-is-rejected` and `refund-is-covered-by-a-much-later-click`.

**How it showed.** After SIGTERM to all nodes at once, leaders changed about 400 times, and stamps were 36 to 42 s ahead. Billing rejected all of over 430 covered refunds, and its replay rejected none.
A few freezes of half a second put two shards 3.3 s apart, so that refunds of logged clicks were rejected, or were covered by clicks that came 6 s later.

**Cause.** Billing assumes that two shards' stamps are at most 2 s apart, and nothing enforced that. A leader put its ceiling 2 s above its highest promise. The next leader started at the ceiling, a reader asked for that stamp, and the next ceiling was 2 s higher.
The elections came because a stopping leader hands over to a replica of any fitness, including one that is stopping too.

**Fix.** The ceiling is 1.8 s ahead of the *clock*, or a millisecond above a promise that is further ahead (`Proposer::promise`). That leaves 0.2 s of `MAX_STAMP_LEAD` for the differences between clocks, and for a backup's cut.
A cut that was tried again went up to 0.8 s ahead, and now waits for all but 0.1 s of that. [Users' readers](user-without-rights-pushes-stamps.md) keep to the same bound.
From format 23 a node also tells its peers that it is stopping, and is then handed no lead. Before that the lead still goes round, but does no harm.

**Tests.** `crates/sim/tests/simulator/order_after_failover.rs`. The simulator's checker of time now bounds every acknowledged record's stamp, in the scripted tests and the runs of `log` whose clocks are good. At first it overlooked that the workload's own reads ask for stamps half a second ahead, and blamed the log in one seed of a thousand.

**Cost.** A shard with a reader in the total order commits a ceiling every 0.9 s, where it did every second. While stamps are over 1.8 s ahead of a leader's clock and still moving, as when another shard's clocks are wrong, each of its readers' requests waits for a commit.
