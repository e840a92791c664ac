# An independent review of the reserve on every node, and of deferred copies

## What was attacked

| attack | result |
| --- | --- |
| A move while a follower defers its copy, and then the loss of the leader | [Acknowledged records were lost](../bugs/deferred-copy-loses-records.md). Fixed. |
| A restart of the other follower, and then the loss of the leader | [The shard stopped for good](../bugs/deferred-copy-loses-records.md). Fixed. |
| A follower with a deferred copy becomes the leader, or restarts | It [kept the lead, or repaired to its last byte](../bugs/deferred-copy-loses-records.md). Fixed. |
| Both followers defer in turn, and the second discards entries that it has not applied | Suspected from reading, and no test reached it. The fix for the second row covers it. |
| A vouch beside a deferred copy | None found by reading. Records count as lost only if every member and holder says that it lacks them, and a silent one does not. |
| A wipe or a restore beside a deferred copy | None found by reading, or by `simulate room`. A replica that has lost entries defers nothing. |
| Batches of an idempotent producer that are refused one by one | None is reordered or skipped (`no_batch_of_a_producer_is_stored_ahead_of_one_that_was_left_out`). But a [stored one could be called refused](../bugs/stored-batch-is-called-refused.md). Fixed. |
| Bulk in the control shard | A real cluster has a data shard, and streams, named tags, tasks and groups go only there. A client of the log's own protocol can still write there without security, and [disks then filled](../bugs/control-shard-copy-fills-the-disk.md). Fixed. |
| The saved catalog on a disk with no room | The last copy stays, and the next attempt works (`a_full_disk_leaves_the_last_copy_and_no_draft`). |
| Spent allowances for awaited input | An operator must make room, as the documents say. No allowance on a finite disk can cover every wait. This was not tested further. |

## Tests that were changed

- `simulate room` had stopped loading the control shard after some seeds hung. That was less strict, and hid a bug. The load is back.
- Two expected failures in `awaited_input.rs` and one in `full_disks.rs` became plain tests, with the same or more assertions. They are as strict as before.
- The nemesis keeps a small disk small when it ends a fault. Only `simulate room` has such disks, so the other subjects are as strict as before.
- This review changed one test, `waits_after_a_change_to` in `clean_stops.rs`. It lets 30 ms pass before it cuts the newcomer off, since the leader now needs the newcomer's word to propose the end of the move.
  Its assertions are the same, and they fail if that end was not proposed.

Each test in `full_disks.rs` was seen to fail with a part of the fixes switched off: the withholding of entries, the judging of room by followers, the limit on copies,
the message `Needed`, the deferral, the wait for its note to be durable, or the import of only what is lacking.
