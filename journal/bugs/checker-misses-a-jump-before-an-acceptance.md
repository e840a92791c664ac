# The simulator's checker of time did not allow for a jump of the monotonic clock just before an acceptance

**How it showed.** Seed 9475476 of `simulate restore`, one of 12,000 fresh ones, failed at `27585ac` with "time goes back on shard 1".

**Cause.** The checker was wrong. The only node's wall clock went back by 4.7 hours and then ahead by 23.6, and the shard doubted both. Its monotonic clock then jumped by 6.7 days.
A leader counts time as far as both clocks have leapt ahead, so the next proposal moved the logged time on by 23.6 hours, to 4.7 hours beyond the wall clock.
While that proposal waited for a slow disk, the operator accepted the wall clock, and the logged time went back to it, as is documented. Later acceptances took it further back, to the second record in the message.
The checker excuses such a step only if the operator was shown a logged time as late as the one before the step, or if the leader had yet to apply its log after an election.

**A first fix** counted what a leader showed within a second of a jump of its monotonic clock as possibly outdated, and was [reviewed](../reviews/last-tests.md). It could still fail a right run in two ways.
A simulated disk can take 2.5 s for a job. And the logged time can leap without that jump: after a boot with clocks in doubt, a step ahead passes for an outage.

**Fix.** The allowance of a second is gone. A leader shows the time of what it has applied, so the operator need not have seen the time of a record that was in flight: sent before the acceptance, and acknowledged after it.
As before, that excuses only a step of over ten seconds, and none to more than ten seconds before the accepted time. A record that had been acknowledged gets no such excuse, even just after a jump, and nor does one whose time an operator had already been shown.

**Tests.** `clocks_may_be_accepted_while_a_leap_of_the_logged_time_waits_for_a_slow_disk` and `clocks_may_be_accepted_while_an_outage_that_was_believed_waits_for_a_slow_disk` play the two scenes, and both failed with the first fix.
`only_a_record_in_flight_may_have_a_later_time_than_the_operator_was_shown` pins what the checker still rejects. The change was [reviewed](../reviews/pauses-and-acceptances.md#the-checker-of-time-bc27488).

**Cost.** None.
