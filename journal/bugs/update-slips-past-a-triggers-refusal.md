# An update slipped past a trigger's refusal

It was found by a test of that day's fixes on 2027-01-09, as the case `update-slips-past-a-triggers-refusal`, and was in no release. A record that a `BEFORE
INSERT` trigger refused with `check_violation` was written anyway.

**Cause.** That code made the sink try a plain `UPDATE`, which runs no such trigger.

**Fix.** It does so only if one of the table's own constraints has failed, for a row that leaves out a default.

**Test.** `test_an_update_does_not_get_round_a_trigger_for_inserts`.
