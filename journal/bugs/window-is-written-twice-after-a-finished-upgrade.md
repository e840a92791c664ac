# Workers did not learn that an upgrade was finished

**Who found it.** An independent test of the fixes found it on 2027-01-09, with the case `window-is-written-twice-after-a-finished-upgrade`.

**How it showed.** After a rolling upgrade and `upgrade finish`, a straggler in a new partition still made a closed window be written again.

**Cause.** Tasks took the cluster's format from their session's topology, which is fetched anew only for routing.

**Fix.** The controller records in each rescale whether it hands time over, so all of its tasks agree, even if the format rises meanwhile. Before format 21, a job that sets late events apart is refused more partitions.

**Test.** `a_job_that_sets_late_events_apart_gains_partitions_as_soon_as_the_format_is_raised`.
