# A recovery lost a compacted partition's old keys

The simulator's `cluster-recovery` found `recovery-loses-a-compacted-partitions-old-keys` on 2027-01-09, in about 2% of its first 850 seeds. The plan warned only of the last records. A new job then lacked keys of any age, or stopped. None was staged on real processes. There were five causes.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| 80, 87 | The partition had just moved, and its new home pointed to a copy that the recovered old home had lost. The cleaner read nothing there, and replaced the older copy with an empty one. | For a copy on an earlier home, readers and the cleaner go by that home's own pointer. | `readers_go_by_the_copy_that_an_earlier_home_has_and_not_by_the_one_that_it_has_lost` |
| 3, 32, 3099 | The best log was being copied, and had acted on its peers' trims. The compacted copy that made those safe was in entries that it never got. | Such trims wait until the snapshot is installed. If they are still ahead of the log after that, the plan warns of older records, and the shard forgets the trimmed copy, so that the rest can be read. | `a_source_whose_copy_was_cut_short_keeps_what_its_peers_have_trimmed_meanwhile`, `a_source_that_has_copied_across_a_trim_has_no_hole` |
| 714 | The old home was recovered from before its first trim. Only a trim sends a task to the survivors, so it met missing offsets. | Lost slices that survivors stand for count as trimmed. | `offsets_that_a_later_home_has_survivors_for_become_no_gap` |
| 642, 829 | The new home had its compaction in entries that it had not applied since the power cut. Its survey left that out, so the old home made a gap of offsets that had survivors. | Such a survey applies the entries to a copy of the state. | Only the seeds, in `a_new_job_reads_all_that_is_left_of_a_compacted_partition` |
| 3220 | Slices that a half-copied replica had beyond its log were noted as given up. Once all before them was trimmed, every new job stopped there. | They are marked as a gap. | `slices_that_a_recovered_log_never_had_are_passed_over_and_are_no_loss` |

All but the first need format 21.
