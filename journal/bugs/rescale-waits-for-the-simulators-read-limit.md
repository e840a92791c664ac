# A simulated rescale did not end in 30 s (a fault of the simulator)

**Found by** sweeps at 0.5.0, in about one seed of 500: `repartition` 9100000792, 9100000869 and 9100001374, and `rescale` 85602181972014, 85602181972079 and 118946836709403. Two of them also lacked output, because their runs ended with the rescale.

**Trace.** We logged every page that a node served to a reader that was behind. No read looped or stalled. Each new task read its parent's changelog from end to end, and again whenever the simulator damaged its cache or replaced it.

| seed | read, MiB | of which distinct | most readings of one slice | last event with the fix, s |
| --- | --- | --- | --- | --- |
| 9100000792 | 133 | 14 | 17 | 10 |
| 9100000869 | 254 | 47 | 15 | 7 |
| 9100001374 | 255 | 28 | 32 | 8 |
| 85602181972014 | 293 | 84 | 30 | 21 |
| 85602181972079 | 349 | 33 | 40 | 29 |
| 118946836709403 | 650 | 119 | 51 | 27 |

**Cause.** A simulated node serves such readers 4 MiB a second, so that a light load meets the limit. A real one serves 600. Three replicas could thus serve 360 MiB in the 30 s that the check allows, and nearly all reads were of one tag.

**Fix.** Once the faults have ended and a rescale is still under way, nodes get a real node's limit. The deadline, the workload and the limit during faults are as they were. All six seeds then pass.

**What it shows about the product.** A rescale from one task to twelve reads the parent's changelog twelve times. That costs time, and no result.
