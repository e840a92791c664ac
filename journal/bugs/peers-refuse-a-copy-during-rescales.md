# A replica takes over 30 s to catch up during rescales (open)

**Found by** a sweep of `simulate rescale` on 2027-01-09, in which 3 of 700 fresh seeds failed. Seeds 118946836709403 and 118946836709555 fail at d5ec315b and 6a6e6908.

**How it shows.** The cluster has not recovered 30 s after the last fault, because a replica is still copying. No record is lost.

**Cause.** It is traced only in part. In the second seed, both peers refuse 976 of 1,033 requests for a page over twenty seconds, so one round of the copy takes 23 s.
The pages that they do serve are slices of 2 MiB, and a simulated node may serve only 4 MiB a second, where a real one may serve 600. The job had written 339 MB. So the copy runs at its limit, and the question is why the job wrote so much.

**What was tried.** A node refuses such requests while replays have used up its allowance. Reserving half of that for copies did not make either seed pass, and was taken out again.
