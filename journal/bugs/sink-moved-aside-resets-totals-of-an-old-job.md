# A sink that was moved aside reset the totals of a job of format 20

**Who found it.** An independent test of the fixes found it on 2027-01-09, with the case `sink-moved-aside-resets-totals-of-an-old-job`.

**How it showed.** After `write` became `write_aside`, 26 of 40 running counts started again.

**Cause.** Without a recorded wiring, the old routing was guessed from the new code.

**Fix.** The old wiring is derived from the running version, if the program lists it. If it does not, and the routing could depend on an output, the upgrade is refused.

**Test.** `a_job_without_a_record_is_judged_by_its_present_code_where_its_shape_leaves_doubt`.
