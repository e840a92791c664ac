# The promises, with SQL, sinks and operations under faults

A model that wrote none of the product recorded what librdkafka clients sent and got while processes and disks failed, and judged that against [the promises](../../audit/PROMISES.md).
No acknowledged record was lost, and no answer was wrong. In the marathon, which accepts no excuse, every valid click was charged once. Two lesser faults were found and mended.

All runs were on one machine, with release builds, and nearly all with data directories in memory. Its load was 100 to 260 on 32 cores during most of the first pass.

## What the audit lacked

The last review had not checked rolling upgrades, lookups, sinks, compaction or SQL. [The marathon](../../audit/README.md#the-marathon) now runs them all in one cluster, beside faults and an operator's commands.
To see that its judge can fail, a row was removed from each of 13 streams of a right record, a row was doubled in each table, and two lookups were changed. It objected to the tables, the lookups and 12 of the streams.
The other was `unpaid`, which is judged by each key's last value, and whose last row may have been that of the closing order, which is left out.

## The first pass

| build | run | records | charges | result |
| --- | --- | --- | --- | --- |
| `496a8d7e` | marathon 4 | 314,260 | 43,681 | A and D |
| | marathon 5, begun by the last release | 309,267 | 44,843 | right |
| | marathon 6: five nodes, and 1 MiB for each worker | 637,943 | 88,812 | right |
| | marathon 7: rescales and moves only | 622,376 | 86,409 | right answers, but E |
| `57d69baa` | marathon 8: cut links, damaged disks and late mounts | 605,620 | 84,006 | right answers, but A |
| | marathon 9: five times the rate, begun by the last release | 1,901,995 | 271,118 | right |
| `496a8d7e` | audit 610, 705, 712, 801, 903, 907, 1301, 1302, 1601 to 1603 and 1802; `test_recover`, `test_restore` | | | right |
| | audit 704 | 129,501 | 15,584 | right answers, but B |
| | audit 702, twice | 762,211 | | right answers, but C |
| | CI's short run, on ten fresh seeds | | | right, with every forgery caught |
| `cd29b02a` | audit 611, 652, 709 and 1602; `test_edges` | | | right |
| | marathon 10: full disks | 299,019 | 41,654 | right |
| | marathon 11: failing and old disks, on ext4 with io_uring | | | not judged: F |
| `c0fbbbb8`, with both mends | marathon 12: rolling restarts | 342,328 | 47,678 | right, with no panic |
| | marathon 11 again, with F corrected | 412,779 | 57,430 | right |
| | the 21 modules of CI's audit suite | | | right |

The nine marathons that were judged had 17 restores, 14 recoveries and five rolling upgrades. Four earlier ones ended at mistakes in the new script's own commands, before anything was judged.

- **A. A node could panic as it stopped.** An accumulator's queue moves to the log's thread, but keeps a timer of the runtime on which it began. At SIGTERM that runtime was shut down first.
  The node had already handed over, so nothing was lost. Connections move between runtimes too, so a node now exits without shutting any down. Only the marathon tests this, since it is a race.
- **B. Files that were set aside could stay for ever.** A node whose manifests were ruined had healed and removed its loss note, and was killed before it had deleted the old files.
  A store now deletes them whenever it opens without a note. The test is in `store/tests/store/damage.rs`.
- **C. Run 702 did not heal within 90 s.** It was made again to find out why. A request to a node took 1 to 7 ms directly, and mostly 0.6 to 14 s through the audit's proxy, which got a fifth of a core.
  That is the known issue of round trips of seconds, made by the audit itself. The run is unchanged, and still fails on a machine that busy.
- **D. One click was stored twice after a restore,** and charged once. The script had sent it again although the backup had it. Its acknowledgement was not kept, so the cause is inferred:
  librdkafka reports no offset for a batch whose success it deduces from a later one, and the script took that for undone. It now works that offset out, and checks it against the log.
- **E. Nothing had been compacted,** which the judge counts as a failure. The likely cause is that a sink holds five minutes of its stream by default. The marathon's sinks now hold 20 s.
- **F. A node stayed down.** A fault had given it a disk from before a restore, which it refused, as promised. The script now discards such copies when it restores.

## The second pass

This was on `c60047d0`, after the work on SQL's speed, on rescaling and on starved machines. One cluster ran at a time, beside CI. Each run was made once.

| run | records | charges | result |
| --- | --- | --- | --- |
| marathon 21, begun by the last release, with a rolling upgrade, two restores and a recovery | 411,931 | 58,670 | right |
| marathon 22: full, wiped and ruined disks, rolling restarts, and 1 MiB for each worker | 430,677 | 59,793 | right |
| audit 704, 1301, 1601, 1602 and 1802 | 511,188 | | right |
| marathon 24, on `9bb745c5`, which has the later mends of eviction and of SQL's unions: kills, and 1 MiB for each worker | 322,907 | 45,449 | right |

## What was not checked

- The two mends after `c60047d0` had only that one short run, which has no union.
- Only marathon 11 ran on a real disk, or with io_uring. Nothing ran on separate machines, or at over about 6,000 records a second. So state was small, and speed was not measured.
- The only clients were librdkafka, and kafka-python in a few runs.
- `tagline migrate` was not run. The old release of a rolling upgrade was this one, held to format 19.
- SQL, sinks and compaction did not meet wrong clocks, TLS between nodes, or a recovery that loses records. SQL had no late rows, and each key's rows were in one partition.
  Other reviews found, and mended, wrong answers with keys in several partitions, and losses in `migrate` and in a restore from only some nodes' folders. These runs could not have met those.
