# Repairs after failed reads fill a node's disk, and producers are then refused (open)

**How it showed.** In audit run 652, one node's reads failed for some seconds and some of its tables were damaged. It then held 513 MiB, beside peers with 121 and 135 and a quota of 256.
Producers were refused and billing stalled for the remaining seven minutes, with no fault left. Nothing was lost. Run 812 and the case `repairs-fill-the-disk` show it with failed reads alone, at `76aff74` too.

**Cause.** Not looked into. The room is taken by tables that were written during and after the repairs, and [operations.md](../../docs/operations.md#when-something-is-lost) admits that a repair can leave second copies of records.

**What remains.** All of it: no fix has been tried. The documented way out, which we did not try here, is to give the node an empty disk.
