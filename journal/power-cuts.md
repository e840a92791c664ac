# Power cuts for real processes

A test preloads a small C library into each node. It keeps a second copy of the node's folder, and moves bytes and names there only when
the node syncs them. At a "power cut" the nodes are killed, and each folder is replaced by its copy (`crates/tagline/tests/durability`).

[On three separate machines](#on-separate-machines), 14 cuts under load lost no click and charged none twice.

## The problem

The only test of durability on real processes killed them. The kernel keeps what a killed process wrote, so it would have passed with no
sync at all. The simulator has power cuts, but on a disk in memory, so nothing checked the code that calls the real `fdatasync`.

## Options

| option | verdict |
| --- | --- |
| A device mapper target, a FUSE file system or a virtual machine | The most faithful, but `cargo test` would need root or more than a C compiler. Not tried. |
| A flag in the product that drops unsynced writes | It tests the flag, and could be left on. |
| A preloaded library that logs unsynced writes, to undo them at the cut | A write that it does not see survives, so the test would pass in silence once the store bypassed libc. |
| **A preloaded library that copies what is synced** | Chosen. A write or sync that it does not see is lost, so the test fails. |

That matters because `rustix` makes raw system calls. Today the store writes and syncs through the standard library, and so through libc. Only
`fallocate`, `fadvise` and `fstatvfs` go around it, and a sync copies the file's length whoever set it. The library also knows `writev`,
`pwritev`, `pwritev2`, `ftruncate`, `O_DSYNC` and `RWF_DSYNC`. It does not know `mmap`, `io_uring`, `O_TRUNC`, punched holes or subfolders.

## It can fail

A second test has the library ignore syncs, and demands that the same check finds records lost. Three faults were also put into the product by
hand, one at a time, with records of 4 KB and 5,000 or so acknowledged before the first cut:

| fault | the test that only kills | the power cut |
| --- | --- | --- |
| Files are not synced | passes | 5,086 records lost |
| The folder is not synced | passes | 5,028 lost |
| A replica acknowledges without waiting for its sync | passes | 303 lost |

A cut drops every unsynced byte. Writes that are kept in part or out of order are left to the simulator.

## On separate machines

One question needs separate machines: does every acknowledged click survive when a real kernel loses its page cache, also with direct writes through io_uring, which the library cannot see?

Three virtual machines of eight cores each ran a node and a worker of `c60047d0`, with billing at its default parameters. A fourth ran [fleet](../bench/fleet/README.md): six idempotent franz-go producers with the
advised timeouts, at 300,000 events/s for 72 s. A cut killed a machine's programs without closing their connections, and dropped what its file system had not synced. The programs were started again about 2 s later.

Each run had seven cuts, in this order: machine 1, all, machine 2, all, machine 3, all, and all again. Machine 3 stayed down until the cut after its own, so it came back 7 s behind.

| nodes | events left unacknowledged | charges after the warm-up | wrong or missing rows | longest wait | the outputs, read again from their start |
| --- | --- | --- | --- | --- | --- |
| default settings | 0 | 408,792 | 0 | 5.3 s | the same number of charges, and none wrong |
| `--io-uring`, with a ring open in each node | 0 | 408,792 | 0 | 5.2 s | the same |

The judge knows every event from the seed. It demands one charge for each valid click, unbroken `seq` and `total`, the cutoffs, and window sums that equal what was sent. The rows for 11,381 clicks without an impression were not due within the default grace of an hour.
The loss of one machine gave a worst second of 0.7 to 1.2 s.

**The check can fail.** A file that was written and never synced was empty after every cut. And when a preloaded library made the nodes' syncs do nothing, one cut of all machines made franz-go report lost charges at once. We ended that run before the judge's verdict.

The second reading uses the judge without its checks of cutoffs and of when windows close, since only the first run knows its budgets and heartbeats. We first left the second check in, and it rightly complained of windows that the first run's last heartbeats had closed.

With franz-go's default timeouts, in a rehearsal on earlier code, charges waited 15 s after a cut of all machines. The cluster was billing again 1.6 s after it was started, so the rest was in the client, whose connections had never been closed.

**What this does not show.** These cuts keep direct writes that were not synced, and never tear a block of 4 KiB. So they cannot catch a missing flush of a disk's own cache after a direct write, which is how `--io-uring` writes the log and how jobs' input is always written.
A sync also took under a millisecond, so an acknowledgement that came slightly early would seldom be caught.
