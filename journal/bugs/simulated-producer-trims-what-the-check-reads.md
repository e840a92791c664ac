# The simulator's producer trimmed what the check of tables reads

**Found by** seed 26 of `simulate tables`, in CI at 4f34af97.

**How it showed.** The check waited in vain for all 447 records of an input.

**Cause.** The fault was the simulator's. Its producer trims an input once the job holds it, and this subject put that off for an hour. But the first look at the holds is made at the start,
and faults delayed its answer by ten seconds, when there were holds.

**Fix.** In this subject the producer never trims.

**Test.** CI runs that seed.
