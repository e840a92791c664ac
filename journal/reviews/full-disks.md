# An independent review of the fixes for full disks, and of some late fixes

## What was attacked

| attack | result |
| --- | --- |
| Awaited input on many streams, with followers that have less room than their leader | It [took all the room for markers](../bugs/silent-clicks-fill-the-disk.md). Fixed. |
| Changes of leader, and many shards | By reading, each renews or multiplies the allowance, but all stop when half of the room for markers is gone. |
| One command for a silent partition and an unread one | It is refused whole. This is open, and has a test that is expected to fail. |
| A check of a consumer's epoch after retention has deleted that epoch | It was told of a [false truncation](../bugs/false-truncation.md). Fixed, unless the fetch in flight is with another node. |
| Saved trims of a changelog, with on-demand state, moved tasks and standbys | None found by reading. A trim is saved one commit after it became safe, names its own shard, and waits only while the task runs. |
| Split joins that race a restore or a move | None found by reading. Each part starts again by itself, and no part grows. |
| Tasks that take turns to report, and drains that cannot end | None found by reading. |
| A node that polls again when peers name another process of it | None found in a short reading. |

Not tried: consumers are made to check their positions only once the catalog names a second controller (`Catalog::may_have_been_restored`). By reading, a node that is restored
from a backup with only one may serve them unchecked until the new controller has written to the catalog. The partition would have to grow past their offsets in that time.

## Tests that were changed

The fixes for full disks only added tests. This review moved the request in the helper `end_of_epoch` of `crates/tagline/tests/kafka/leaders.rs` into a function of its own, and changed no check.
