# An empty stream counted as written after a restore

The independent test of the operator's commands on 2027-01-08 found it, with the case `empty-stream-counts-as-written-after-a-restore`. A replay was refused an output stream that had just been made for it, because clients were said to have written to it.

**Cause.** The check asked whether each partition ends at offset 0. After a restore or a recovery, even an empty one ends beyond the gap.

**Fix.** It asks whether the partition has ever had a record. No other check compares an end with 0.

**Test.** The case itself.
