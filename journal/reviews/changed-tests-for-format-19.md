# An independent review of the tests that changed with format 19

One change hides a fault of the product: full disks no longer recover by themselves at the default `grace`. Three tests were weaker than they had to be, and are tightened.
`tagline restore` had two ways to give lower offsets than an earlier restore, and both are closed.

The reviewer wrote none of these changes, and judged them by reading `git diff be6f487`, unless a run is named.

## Weaker than before

| change | verdict |
| --- | --- |
| The two `silent-clicks-*` cases have a grace of 2 s, and pause between bursts. | **It hides a fault.** They promise that work resumes with no operator. Age stands still while producers are refused, so state that is younger than the grace never goes. The README now lists this. |
| Billing's `pacing.rs` and `while_one_side_of_the_join_is_silent…` were deleted with pacing. | Three of those scenes were about charges, and not about pacing. **They are back** in `silent_side.rs`. Two have silences longer than the grace, and the one with crashes has four partitions. They pass. |
| `test_limits` bounds the state that is not in the cache by 4 MiB. | The whole state is 4.5 MiB, so it passed with a tenth on disk. **The bound is now the worker's budget of 1 MiB,** and holds. The old test also checked after a takeover, and this one still does not. We tried that and it failed, because blocks that stay in the log count as memory by this measure. The process's own memory fell from 22 to 20 MB, but varies too much to assert. |
| Five tests of a stale witness became one. | It skipped its assertion for the scene that had been an expected failure. A cut-off witness is still believed there, after a recovery and a rollback. **The test now asserts the outcome of all four scenes.** |
| Consumers run through `tagline restore`, and no longer through folders that are copied back. | As strict for the documented way. Nothing now protects or tests a running consumer across copied folders, and the documents say so. |
| `large_state.rs` compares bills on one partition, or on two whose tasks catch up at each step. | The old demand is beyond rule 6, which gives only a least time. Bills for input beyond the grace now depend on timing, which the README states as a limit. |
| Growth in the simulator passes over nodes whose disks are not listed. | It matches `shard add` (`nodes_on_listed_disks`). Two disks that are replaced just after that choice still leave the new, empty shard waiting for `tagline recover`. |
| Two nodes on foreign folders are tested only with `--cluster-id`. | Without it they still write to those folders. No node can tell that from a restart of the other cluster. |
| `heartbeats-after-an-outage` waits 30 s for a row, and not 10. | That is the limit of the new rule 6. |
| The nemesis has one more fault. | Pinned seeds, such as 81014262 in `sample.rs`, now draw other runs. Nothing checks that they still reach their scenes. |

## As strict

| change | why |
| --- | --- |
| The recovery checker allows an offset to stand for two records. | Only on a shard whose plan could lose records, below that plan's floor, and if both were sent before it. |
| The agreement checker allows a gap. | Only up to exactly the floor of a confirmed recovery, and the count of bytes must still follow on. |
| The nemesis recovers where it vouched. | Only for nodes that it has destroyed. The checks of durability are unchanged. |
| Tests and cases of vouching use `recover`. | Their scenes and final checks are kept, and several also assert what the plan warns of. Of `vouches.rs` and `refused_vouches.rs`, only the lists of scenes were compared. |
| `doubtful_founders.rs` became `disk_ids.rs`, and the tests of `--force-join` are gone. | Each scene now demands that the shard stops, and that it has every record once the folder is back. |
| `majorities.rs` and `skips.rs` assert losses that were expected failures. | They assert the exact loss. Each takes a majority of disks, or an operator's confirmation. |
| Two scenes in `histories.rs`, one in `full_disks.rs`, `lost_records.rs` and `twins.rs` | Only the set-up changed. `twins.rs` runs on one more kind of disk. |
| Billing's model and the audit's join accept any outcome that the rules allow. | A missed charge needs both age and a watermark as its excuse, where a watermark was enough. For a forwarded event the audit goes by age alone. |
| The audit allows `late` after a leap of all clocks. | Only up to the time that the clocks showed. No check of a charge depends on it. |
| Retention's test of lasting damage | It demands exact trims with their offsets. Expiry may take up to twice the retention, where it took a minute longer. |
| Tests that set a short `grace` | Their subjects are not the grace, and their limits are unchanged. |

Not reviewed: the oracle of `tagline chaos`, the bodies of `controller/tests/startup.rs`, and billing's `contract.rs`, `rules.rs` and `hot_ids.rs`.

## Four fixes

No way was found in which these lose, double or skip a record.

- **Retries on evidence.** Sarama's retry of its first batch now gets an error that Kafka does not give. The README now lists that.
- **Events that pass the sorter, and sources that keep the log's order.** A waiting event still holds back its own stream's watermark, so no window closes ahead of it.
- **The deleted rules for single libraries.** Restores and recoveries both leave a gap, which does their work.
- **Trims with offsets.** A delayed trim ends at or below the one that was due, so it respects holds.

## `tagline restore`

- **`--time` could be 12 hours ahead,** as when a local time is written with a `Z`. The next restore then gave lower offsets and epochs, and the new cluster's backups were refused by a right clock.
  More than a minute is now refused. The check in `audit/test_restore.py` failed before.
- **Offsets fell between two restores of one backup.** If the clock was behind the backup's floor, a restore added 30 minutes' worth. One that came after the clock had passed that floor added nothing.
  The first is now refused if the clock is also behind the backup's time. `offsets_do_not_fall_when_the_clock_passes_the_backups_floor` failed before. A floor that is ahead of the backup's own time still gets the allowance.
- **Three holes stay open, and the README lists them.** A shard that is added later has no gap: it needs its floor before its first record, so the floor must travel with its placement.
  The same `--time` makes the same cluster twice. Leader epochs can fall if a restore soon follows a move or a recovery.
