# A sink never left a frozen primary

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `sink-never-leaves-a-frozen-primary`. The sink stalled, and did
not reach the promoted replica even after a restart.

**Cause.** No call had a deadline, and the first host used up the time limit for all of them.

**Fix.** Each address has its own limit. When a call is slow, a second connection asks whether the server is working on it. A plain deadline would have cut off
long waits for locks and slow triggers.

**Test.** `test_it_leaves_a_frozen_server_for_the_next_host` and `test_it_waits_for_a_lock_however_long_that_takes`.
