# A migration parted keys from their state

**Who found it.** The independent test of upgrades on 2027-01-08 found it, with the case `migrate-parts-keys-from-their-state`.

**How it showed.** After `migrate`, 135 of 200 running totals started again.

**Cause.** Formats 14 and 15 spread the keys of a partition over all tasks that share it. Later releases do not if the stage also writes unkeyed events, and the migration leaves state in its task.

**Fix.** Such a job is refused, before anything is written.

**Test.** `a_job_whose_keys_would_leave_their_state_is_refused`.
