# A run of `simulate room` could demand a record of disks that kept records fill

**How it showed.** Seed 9373274 waited in vain for every shard to take a record, at `27585ac`.

**Cause.** The test asked too much. Its last trim is at 5.54 s, it then stores 166 KB of records, and its audit begins at 6.51 s, just before the next trim is due.
With their framing and index, those records take 210 KB on two of the three replicas, whose disks have 300 KiB. That leaves 1 to 2 KB less than the reserve, so producers are refused, as is documented.
The run's last small record had still fitted. All replicas are level, so the run makes no further trim, and the audit's own record is refused for 30 s.

No store is stuck. With one more trim added as an experiment, both nodes went down to 12 KB and the audit passed. How much of the 210 KB was [waste](refuses-producers-before-it-reclaims.md) was not measured.

**Fix.** The audit's record gets 30 s with no further trim, as before, so a run that passed is unchanged. A shard that has not taken it by then is excused only if at least half of its replicas are filled, so that no majority has room.
A replica is filled if its disk has less than the reserve of 96 KiB free, and the records since the last trim make up over half of what it holds. That is [the rule for a lagging replica](room-run-ends-before-its-last-trim.md), at the limit where producers are refused.
If every such shard is excused, there is one more trim. The same record must then be taken, and no kept records are left to excuse anybody in the rest of the audit. Only `simulate room` has this excuse.

**Test.** `a_run_that_ends_with_kept_records_filling_a_majority_passes_after_one_more_trim`, in `crates/sim/tests/simulator/sample.rs`, runs the seed.
`producers_are_refused_while_kept_records_fill_a_majority_and_served_after_one_trim`, in `full_disks.rs` beside it, checks what is promised. **Cost.** None.
