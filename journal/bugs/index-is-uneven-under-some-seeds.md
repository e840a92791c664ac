# Under some seeds, the index of state filled its tables unevenly

**Found by** `a_sliding_set_is_all_found_and_no_table_outgrows_its_size`, which failed once because the index had over 32 tables.

**Cause.** Each process draws the seeds of its hash. Under 3 of 3,000 seeds, foldhash's fast variant gave one of 32 tables over 1.6 times its share of consecutive keys. That costs some memory, and no answer is wrong.

**Fix.** The index uses foldhash's other variant, which mixes once more. None of the same 3,000 seeds was that uneven with it. The test is unchanged.

**Cost.** Each hash takes one more multiplication, which was not timed.
