# A record could command the operator's terminal

**Found by** an independent test of a secured cluster, by a model that had not written the code. Its case is `record-commands-the-operators-terminal`.

**How it showed.** `tagline status` printed a rejected value's line breaks and escape sequences, and so a forged warning.

**Cause.** The decoder's error went into the warning as it was.

**Fix.** Control characters in tasks' errors and reasons are escaped where a status is assembled, which every command uses.

**Test.** `a_rejected_record_is_quoted_only_to_those_who_may_read_it_and_is_escaped`, in `crates/tagline/tests/security/reports.rs`.
