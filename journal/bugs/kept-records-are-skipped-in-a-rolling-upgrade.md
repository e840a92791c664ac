# In a rolling upgrade, 0.6.0 could skip expired records that are still kept

**Found by** reading, in a review of [the leases on beginnings](seek-that-races-a-trim-jumps-to-the-end.md), before they were released. It was not shown on running processes.

**Cause.** For a lease, retention raises a partition's first offset and trims later. A replay or a sink of 0.6.0 tells from the trim point whether records are gone, but starts at the first offset. So it would pass over the records in between without an error.

**Fix.** Retention heeds leases only from format 23 on.

**Test.** `expired_records_are_kept_for_a_lease_only_from_format_23_on`.

**Cost.** Until `upgrade finish`, a seek to the beginning can race a trim as it does in 0.6.0.
