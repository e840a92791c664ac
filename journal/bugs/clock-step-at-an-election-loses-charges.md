# A clock step at an election lost charges

**Found by** a test of the fix for `short-clock-step-is-believed`, on 2027-01-09. Its case is `clock-step-at-an-election-loses-charges`.

**How it showed.** The leader was killed as the clocks stepped 100 s ahead for 20 s. With a short attribution, over half of the clicks were not charged.

**Cause.** The steady time could jump by two minutes at any election, since nothing measured the time between two leaders.

**Fix.** Every replica measures, by its monotonic clock, how long ago the logged time last moved. A new leader's first reading has that, and from format 21 on the jump may exceed it by only 20 s.

**Test.** `an_election_excuses_only_as_much_of_a_step_as_the_new_leader_saw_go_by`.

A node that started during the step [still believed it](clocks-a-minute-ahead-at-a-boot-are-believed.md) at first.
