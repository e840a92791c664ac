# A replacement wrote a removed job's results again

**Found by** the tester of the operator's tools.

**How it showed.** A job was replaced by one that wrote a removed job's output, which then had 40 rows for 20 orders.

**Cause.** Only starts checked for a removed job's results.

**Fix.** A replacement's new outputs are checked too. A job may go back to an output of its own if it only reads on.
A replacement clears the mark of its new output, so cancelling it left that stream open to any job (KI-121). From format 23 on, the replacement records the marks, and a cancellation puts them back.

**Tests.** `stream/tests/jobs/replacing.rs`, `a_cancelled_replacement_leaves_a_new_output_marked_with_a_removed_jobs_results` in `planning.rs` beside it, and the case of this name.
