# Power cuts for real processes

A test preloads a small C library into each node. It keeps a second copy of the node's folder, and moves bytes and names there only when
the node syncs them. At a "power cut" the nodes are killed, and each folder is replaced by its copy (`crates/tagline/tests/durability`).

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

One question needs separate machines: does every acknowledged click survive when a real kernel loses its page cache, also with direct writes through io_uring, which the library cannot see?

A cut drops every unsynced byte. Writes that are kept in part or out of order are left to the simulator.
