# Formats

**Decision.** Stored types only grow, each value says which format it is in, and a shard switches rules at an entry in its log. A cluster of format 18 that was killed while billing
opens without a byte of it being converted, where each of the 18 earlier formats had refused the one before. [docs/formats.md](../docs/formats.md) has the recipe.

## The problem

One number covered the disk, the wire and jobs' state, and had to match exactly. Each of 18 formats refused the folders of the one before, so an upgrade meant an empty cluster.

## The options

They were weighed by reasoning, for the [unreleased work](unreleased-work.md) from which this is ported. Only the last was built.

| how old and new bytes coexist | verdict |
| --- | --- |
| Convert a folder when it is opened | Markers and the catalog are records in the log, whose checksums and lengths replicas compare. It also needs room, and a crash in the middle must be survived. |
| Tagged fields that an old reader skips, as in Protocol Buffers | Every hot message pays for tags, and format 18 has none. An old replica would apply half of a command, and diverge. |
| A copy of each type for each format | One new field copies every type that contains it. |
| **Mark what is new, and put the format in front of each value** | Old values keep their bytes, and an old reader refuses a new value by its prefix. |

## What differs from the first version

- **The wire has its own number, and no prefixes.** A full restart is enough from format 18, so types that are only sent need no marks. That is 70 of about 200 types.
- **No operator raises the format.** Opening a folder rewrites its manifests first, and a leader appends the switch before its first proposal. Rolling upgrades will need the operator's step back.
- **Entries are always in the newest format.** Writing a value in the oldest format that fits starts again at the first new field, which in an entry can come after megabytes.
  This costs two bytes an entry.
- **Only released formats are recorded.** A record of the format in progress had to be made again after every change, and protected nobody.

## What went wrong

Those two bytes broke seven tests, none for a fault in the product. Five looked for a marker on the disk that now straddled two pages. In one, a leader heard a record later that
its followers were full. In the last, a full follower now caught up a millisecond before its disk had shrunk, so the scene was no longer the one that the test meant. Each now sets its scene whatever the sizes.

The kept folder is made with clocks a year behind, so that every later run takes the same path. At exactly 365 days its own producers were refused, since their clocks were less than a year ahead.
