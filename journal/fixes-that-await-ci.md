# Fixes that await a full CI run

All of these have since been brought in, and their bugs have pages in [bugs](bugs/README.md). The rest of this page is as it was written before that.

These commits are in the history but not in the tree, because the full CI has not tested them. Bring them in with `git cherry-pick`, since a merge would do nothing.
No independent test has attacked any of them. Below, "yes" and "no" say whether a test was seen to fail without its fix.

| Commits | What they fix | What they lack |
| --- | --- | --- |
| `611fbf3d..4fd072b5` | Billing, handovers, push-back and clock steps | A check of the leads below |
| `4fd072b5..f730a6de` | The MirrorMaker guide; they also add 149 cases | Rows in `known-issues.txt`, and a place in CI |
| `4c44052a` | Wrong deletions, and partitions' ends | Documents and journal pages |
| `86ea9f41` | Upgrades, by recording `Release::wiring` | Runs of the cases, documents, and tests of jobs without a record |
| `73c5a514` | Leaks, and answers from an old catalog | Any record of tests. It conflicts with `4c44052a` in `tail_cache.rs` |

## Billing

A reading of the change gave these leads. `old_inputs.rs` drops its guard before format 21 too. Stored plans may keep a join's input as bulk. `upgrade finish` during a move
restarts its pass. The assertion at a commit may fire while state is being fetched. `set_moved` queues old births behind newer ones.

- FIXED crash-while-state-moves-drops-charges-from-spend: charges_that_a_move_makes_are_in_spend_though_the_tasks_crash_after_any_commit; seen failing yes; held
- FIXED second-repartition-charges-old-input-again: old_input_is_not_charged_again_after_any_number_of_repartitionings; yes; held
- FIXED copy-of-billing-holds-impressions-past-the-grace: a_slow_log_is_sent_as_much_of_a_normal_stream_as_of_an_urgent_one (no), no_input_of_a_join_is_bulk (yes); held
- FIXED window-is-written-twice-after-more-partitions: an_event_for_a_closed_window_is_late_in_a_partition_that_the_input_has_gained; yes; held
- FIXED more-partitions-hold-back-rows-of-closed-windows: a_window_that_had_closed_stays_closed_while_new_partitions_are_empty; yes; held
- FIXED repartition-restarts-the-grace-of-waiting-clicks: a_waiting_click_keeps_its_age_when_it_moves; yes; held
- FIXED short-clock-step-is-believed: a_short_step_moves_the_steady_time_only_by_as_long_as_it_lasts; no, but the test beside it pins the old result under format 20; held
- FIXED shortened-grace-frees-nothing-after-a-long-one: a_shortened_grace_applies_to_what_is_held_although_age_stands_still; yes; held
- FIXED cancelled-rescale-undoes-the-standbys: a_cancelled_rescale_keeps_the_standbys_that_were_set_meanwhile; no; held
- FIXED N10: an_old_impression_is_judged_only_by_the_partitions_that_were_its_own; yes; no case
- FIXED BlockStore::supply: a_standby_finds_cold_entries_though_the_last_index_that_it_awaited_was_trimmed; no; no case
- UNVERIFIED failing-task-locks-a-rescale-and-its-cure: Runner::report_handover keeps reporting a failed task's takeover. No test of its own; case not run.
- CHANGELOG: Billing no longer leaves charges out of `spend` after a crash during a move of state, or charges old input again after a second repartitioning. Moved clicks keep their age, and a shortened `grace` frees what a long one held.
- CHANGELOG: Nodes slow only bulk streams, and an input of a join is never bulk. A running job gets that priority at its next upgrade.
- CHANGELOG: After `upgrade finish`, partitions that a rescale adds inherit a watermark, and a clock step of over 20 s is no longer believed at once. Repartition a job only after `upgrade finish`.
- CHANGELOG: `Movable::take_entries_for_all`, `Placement` and `AgedTimers::set_moved` are new; existing programs are unaffected. A cancelled rescale keeps the number of standbys.
- FORMAT: 21: a shard's steady time makes no jump while catching up, and at most 20 s under a running leader; a closing task saves its partitions' watermarks; billing keeps old floors by partitioner and partition.
- KNOWN: add: a clock step of up to 20 s, or up to two minutes at an election, is believed at once. A repartitioning before `upgrade finish` can still write a window twice, and uses one floor for all ids (also above 16,383 partitions). A moved impression is held for up to one more `attribution + grace`. Age runs on while a node refuses input as busy.
- COST: If impressions and clicks alone overload the cluster, the job lags instead of keeping clicks near 120 ms (not measured). About 500 floor periods a partition instead of 64. Old floors take partitions squared small entries for each repartitioning. Clock steps of 20 to 60 s delay watermarks by up to 30 s.
- CHANGED TEST: kafka/src/accumulator/overload_tests.rs: removed a_normal_stream_is_held_back_too_if_it_alone_is_too_much and both slow_commits_* tests, which tested the deleted mechanism; the test of lag in the log was renamed and covers three durations.
- FIXED lasting-push-back-loses-clicks: the same tests as copy-of-billing; accumulator test not seen failing; held (11,154 of 11,154 charged)
- KNOWN: still broken, no fix tried: replay-silently-lacks-the-start-of-its-period, replay-of-a-compacted-input-lacks-its-period, rescale-loads-all-aged-timers, N50. Not done: N98, the seeded chain of repartitions against billing's model, repartitioning in the simulator.

## The log

- FIXED stream-limit-counts-deleted-records: records_that_were_deleted_on_request_do_not_count_towards_a_streams_limit; no
- FIXED stream-limit-trims-small-partitions-first (format 21 only): the_largest_partition_is_cut_first_although_its_shard_has_small_ones_too; no
- FIXED passing-read-errors-destroy-intact-records, leader-that-cannot-read-keeps-its-lead: reads_that_fail_for_a_while_cost_no_slice, a_store_that_can_read_nothing_stops_and_loses_nothing; no
- FIXED tombstones-go-after-compaction-is-turned-off: tombstones_stay_once_compaction_is_turned_off; yes
- FIXED seek-to-the-beginning-jumps-to-the-end: fetches_do_not_name_a_start_that_is_on_the_move; yes
- FIXED moved-partition-forgets-its-first-offset: a_moved_partition_serves_no_deleted_record_and_names_no_start_that_is_gone; yes
- FIXED log-read-skips-trimmed-records: a_read_from_a_trimmed_position_fails_even_if_nothing_is_left; yes
- FIXED greatest-timestamp-is-not-found-after-delete-records: the_greatest_timestamp_is_that_of_a_record_which_was_not_deleted; yes
- FIXED records-deleted-during-a-backup-stay-for-good: records_that_are_deleted_during_a_backup_are_freed_when_it_ends; no (still waiting when cut off at 25 s)
- FIXED size-limit-ignores-a-moved-partition: a_limit_on_size_counts_what_a_partition_has_on_its_earlier_home; no (likewise)
- FIXED one-large-record-stops-compaction: a_large_record_that_its_producer_packed_well_does_not_stop_compaction; no (likewise)
- FIXED batch-select-chases-a-compacted-table: a_read_up_to_the_present_fails_if_a_pass_replaces_its_records_by_later_ones; yes
- FIXED windows-file-deletes-no-key: a_windows_line_end_is_no_part_of_a_value (and ..._of_a_record, for `log append`); yes
- FIXED compaction-changes-the-timestamps-that-sarama-reads: survivors_whose_timestamps_are_centuries_apart_share_no_batch; yes
- FIXED expired-tombstone-loops-and-sticks-consumers: a_last_tombstone_stays_until_a_record_follows_so_that_no_consumer_needs_an_empty_batch; yes
- FIXED sarama-skips-new-records-after-a-restore, kafka-go-reads-everything-again-after-a-restore, reader-never-reaches-the-end-after-a-quick-recovery: offsets_and_fetches_agree_with_a_model_through_deletions_moves_and_jumps; yes
- FIXED deleting-other-topics-starves-compaction: NO test of its own, only the case
- OPEN, no fix tried: running-group-skips-records-after-a-restore, one-slow-clock-sets-a-new-shards-time, the N items, job-keeps-its-last-batch-for-ever (TruncationCheck re-reads that slice to detect a rollback, so the hold cannot simply pass it).
- FORMAT: 21 adds Survivors::tombstones_dropped_below and StreamSize::groups.
- CHANGELOG: A node that can read nothing from its disk exits. A single unreadable page is retried for 30 s before it counts as damaged.
- CHANGELOG (breaking): Size limits count a moved partition's records on earlier shards. Raise the limit before upgrading to keep them.
- CHANGELOG (breaking): ListOffsets and fetches give the near side of a gap as a partition's ends. A group that committed a gap's far side is beyond the end until a record is written, so write one before restarting its consumers.
- CHANGELOG: Only a partition's leader takes DeleteRecords. Fetches give -1 as the log start for 10 s after it moves, and while it may be on an earlier shard.
- CHANGELOG: A compacted partition's last record stays even if it is an expired tombstone. SELECT and `stream read` fail if compaction overtakes them so that their result would be incomplete. `stream write` and `log append` take CRLF as a line end.
- KNOWN: The start is not announced before deletion, so a seek to the beginning can still race a trim. A given-up tail, or a copy whose last tombstone an older build dropped, still gets an empty batch. Pages that fail for over 30 s, or at an opening, while the manifests can be read, still count as damage.
- COST: Fetched partitions are described every 1 s instead of 5 s. Moved partitions with a size limit are surveyed in each retention round. A bad sector's repair begins 30 s later. None of this was measured.
- CHANGED TEST: survivors_keep_their_offsets_and_times_and_tombstones_go_when_theirs_is_up writes a record before it expects the tombstone to go; its helper `consume` now refuses empty batches.
