# A run of `simulate room` can demand a record of disks that kept records fill (open)

**How it showed.** Seed 9373274 waits in vain for every shard to take a record, at `27585ac`.

**Cause.** The test asks too much. Its last trim is at 5.54 s, it then stores 166 KB of records, and its audit begins at 6.51 s, just before the next trim is due.
With their framing and index, those records take 210 KB on two of the three replicas, whose disks have 300 KiB. That leaves 1 to 2 KB less than the reserve, so producers are refused, as is documented.
The run's last small record had still fitted. All replicas are level, so the run makes no further trim, and the audit's own record is refused for 30 s.

No store is stuck. With one more trim added as an experiment, both nodes went down to 12 KB and the audit passed. How much of the 210 KB was [waste](refuses-producers-before-it-reclaims.md) was not measured.

**What remains.** The run should trim once more before its audit when kept records fill the disks of a majority, as it does for a lagging replica. That changes the test, and has not been done.

**Test.** `known_issue_the_audit_demands_a_record_of_disks_that_kept_records_fill`, in `crates/sim/tests/simulator/full_disks.rs`.
