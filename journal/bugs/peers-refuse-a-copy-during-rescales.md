# A replica took over 30 s to catch up during rescales

**Found by** a sweep of `simulate rescale` on 2027-01-09, in which 3 of 700 fresh seeds failed. Seeds 118946836709403 and 118946836709555 fail at d5ec315b and 6a6e6908.

**How it shows.** The cluster has not recovered 30 s after the last fault, because a replica is still copying. No record is lost.

**Cause.** In the second seed, both peers refuse 976 of 1,033 requests for a page over twenty seconds, so one round of the copy takes 23 s.
The pages that they do serve are slices of 2 MiB, and a simulated node may serve only 4 MiB a second, where a real one may serve 600. The job had written 339 MB. The shard grew by about 35 MB a second while the job worked off a backlog.
The node that copies [allows itself twice the growth](../copy-pacing.md), but its sources had a fixed limit, so the copy could not gain.

**What was tried.** A node refused such requests while replays had used up its allowance. Reserving half of that for copies did not make either seed pass, and was taken out again.

**Fix.** A source no longer limits copies, and no longer charges them to its readers' allowance (`serve_copy` in `node/src/replica/read/mod.rs`). The node that copies sets the pace alone, and still slows down when its source's commits do.

**Tests.** `a_copy_gains_on_a_shard_that_grows_faster_than_its_peers_may_serve_readers`, in `crates/sim/tests/simulator/lagging.rs`, and seed 118946836709555. Both fail without the fix.

**Cost.** Several nodes that copy from one source can together take more than 600 MiB a second from it.

**What remained.** With the fix, the cluster of seed 118946836709403 recovered, but its rescale then took over 30 s. That was [the simulator's own limit](rescale-waits-for-the-simulators-read-limit.md).
