# An upgraded replica's digest differed from its old peers'

**Found by** a test of the fixes to recovery, in a cluster of both builds, on 2027-01-09. Its case is `upgraded-replica-differs-from-its-old-peers`. No release had it.

**How it showed.** With a compacted topic, the first upgraded node's replicas halted and were copied again, 890 times in 30 s.

**Cause.** A digest took in a word for each absent field, so format 21's unused field in `Survivors` changed it.

**Fix.** An absent field of format 21 or later adds nothing. Those of formats 19 and 20 still do, as in the release.

**Test.** `a_field_that_format_20_lacks_changes_no_digest_until_it_is_used`. The simulator missed it, because its old nodes are this build held at an old format.
