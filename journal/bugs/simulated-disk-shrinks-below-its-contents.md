# The simulator shrank a disk below what it held

**Found by** sweeps of `simulate room` on 2027-01-09. Seeds 5001642 and 5002493 failed at d5ec315b.

**How it showed.** The cluster did not recover, because a node had no free byte after everything was trimmed.

**Cause.** The fault was the simulator's. A machine that took over a node's address got a disk without the node's limit. In seed 5002493 that came to hold 784,512 bytes.
The next fault that filled a disk then put the limit of 256,000 back, for good. No real disk does that.

**Fix.** The new machine's disk has the node's limit from the start. More nodes now run on small disks.

**Test.** CI runs `simulate room`.
