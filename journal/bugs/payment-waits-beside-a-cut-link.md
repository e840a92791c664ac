# A payment waits too long beside a cut link

**Found by** sweeps of `simulate links` on 2027-01-09.

**How it showed.** On b820aeab, seed 1412 of the 2,000 from 1000 had a wait of 2.51 s. On cf75d315 those all passed, but one of 600 fresh seeds failed. The sweep kept only its summary, so that seed and its reason are lost.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** CI's 30 fresh seeds can meet it.
