# An upgrade split a group of rounded doubles

**Found by** an independent test of SQL's fixes on 2027-01-09. The case is `upgrade-splits-a-group-of-rounded-doubles`.

**How it showed.** A job that grouped by `ROUND` of a double counted equal amounts under one key before the upgrade, and under another afterwards.

**Cause.** Old jobs got the corrected rounding wherever their rows only grew, even in keys.

**Fix.** A plan of the first version keeps the former rounding in all that leads to a key.

**Test.** `an_old_job_rounds_its_keys_as_it_always_has`.
