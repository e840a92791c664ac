# The MirrorMaker settings in the guide were not safe

**Found by** the independent test of the way in from Kafka on 2027-01-08. Its case is `mirrored-aborted-clicks-are-charged`.

**How it showed.** All 100 clicks of an aborted transaction were charged. In `killed-mirror-maker-copies-a-minute-again`, `spend` counted 6,000 for 3,000. In `mirror-maker-undoes-a-raised-retention`, a retention of 90 days went back to Kafka's 5 s. In `one-hung-node-stops-mirror-maker-for-five-minutes`, nothing was copied for 302 s.

**Cause.** The guide left MirrorMaker reading uncommitted records, copying topics' settings and waiting five minutes for a lost member. Its flush interval lacked the cluster's prefix, and was ignored.

**Fix.** The guide's file sets all four.

**Test.** The four cases, which take their settings from the guide.
