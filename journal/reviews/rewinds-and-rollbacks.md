# An independent review of the fixes for rewinds, rollbacks and foreign folders

## What was attacked

| attack | result |
| --- | --- |
| One snapshot of a machine's memory, restored twice | The second restore [was not noticed](../bugs/machine-restored-with-its-memory.md). Fixed. |
| A slow live connection beside a quick bulk one | Pages of a copy made all live letters look old, and they were dropped. Fixed. |
| Reordering, restarts and rebuilt replicas, taken for a rewind | None, by reading. An echo is of one life, whose count never falls. |
| A shard that is rolled back with the control shard | Records were gone and nothing said so, although two nodes remembered. [Fixed](../bugs/shard-rolled-back-whole.md). |
| Every used folder opened read-only, throughout the simulator's tests | All pass, with full and damaged disks and with vouches. |
| `/etc/fstab` | By reading: a tmpfs in a container's image kept a node from starting. Fixed. A bind mount of a folder on a missing disk passes for mounted, and a dead NFS server may hold up a start on an empty folder. |
| The controller's call to a node that beats | By reading, it needs only the advertised address, which peers need too. Not tried behind a proxy. |
| The three tests of trims and copies in `histories.rs` | Each fails once its part of the fix is undone. |

The arguments that no fix exists hold for a restored machine that nobody has heard since, a stale witness, founders on empty folders, a later disk that starts with the
restored nodes, and a shard's last ten seconds. Each gives two runs that no node can tell apart, one of which must go on. That for a rolled-back control shard did not hold.

## Tests that were changed

| test | verdict |
| --- | --- |
| The check of time, for an [acceptance at a new leader](../bugs/acceptance-at-a-new-leader.md) | The checker was wrong: an operator confirms the wall clocks, and the shard verifies those. But an unknown start also excused short steps back. It no longer does. |
| The check of time lets no excused step hide another | Stricter. It only adds a condition to an excuse. |
| The expected failure of `simulate restore --seed 176052644156344` is gone | Rightly. A seed's course changes, and the scripted test that replaces it fails without the fix. |
| The tests of a foreign folder and of a restored machine, which were expected to fail | As strict. The first now also waits for the refusal. The second has only been moved and renamed. |
