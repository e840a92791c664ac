# An independent review of the limits on offsets, answers and subscriptions

## What was attacked

| Attack | Result |
| --- | --- |
| Many consumers fetch history from a shard whose followers' disks hang | **Broken, and [fixed](../bugs/hung-shard-holds-up-other-fetches.md).** A fetch from a sound shard waited 29 s for a turn to read. |
| The coordinator is killed, stopped or frozen while 80 groups, of about 25 MB in all, are committed and deleted | Held, over 20 faults, 12,816 commits and 1,403 deletions. Every offset was read back after each fault and at the end. The faults came at random times, and were not aimed between two pieces. |
| A commit, deletion or lapse between two pieces, and a deposed coordinator's trim | By reading, safe. A piece and the changes before it are taken under one lock and saved in order, and the trim follows the last piece. |
| A slow reader keeps a turn to read | By reading, it cannot. A fetch starts only once the previous answer is written. |
| A worker or peer is cut off by a budget | By reading, peers are not counted. A worker can be closed once the budget is exceeded, as is documented. Not run. |
| The five new unit tests, with the limits and the splitting into pieces switched off | All five fail. |

## Tests that were changed

| Test | Change | Verdict |
| --- | --- | --- |
| Two in `kafka/src/groups/tests.rs` | `ledger().piece("").changes` replaces `snapshot(..)` | As strict. The old call forgot no stream, and the whole ledger is still compared, so a piece that left anything out would fail. |
| `it_may_come_back_empty_if_its_witness_has_all_that_it_had` in the simulator's `clean_stops.rs` | It now expects the empty folder to wait | Rightly replaced. The old test demanded the return that loses a record in the test beside it. The new one has the same faults, asserts the wait, and still demands a saved record once the third replica is back. Both new tests fail without the fix. |
