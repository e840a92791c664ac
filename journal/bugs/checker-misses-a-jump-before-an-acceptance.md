# The simulator's checker of time did not allow for a jump of the monotonic clock just before an acceptance

**How it showed.** Seed 9475476 of `simulate restore`, one of 12,000 fresh ones, failed at `27585ac` with "time goes back on shard 1".

**Cause.** The checker was wrong. The only node's wall clock went back by 4.7 hours and then ahead by 23.6, and the shard doubted both. Its monotonic clock then jumped by 6.7 days.
A leader counts time as far as both clocks have leapt ahead, so the next proposal moved the logged time on by 23.6 hours, to 4.7 hours beyond the wall clock.
While that proposal waited for a slow disk, the operator accepted the wall clock, and the logged time went back to it, as is documented. Later acceptances took it further back, to the second record in the message.
The checker excuses such a step only if the operator was shown a logged time as late as the one before the step, or if the leader had yet to apply its log after an election.

**Fix.** What a leader shows within a second of a jump of its monotonic clock also counts as possibly outdated. As before, that excuses only a long step, and none to before the accepted time.

**Test.** The same seed, run by hand. The change was [reviewed](../reviews/last-tests.md). **Cost.** None.

**What remains.** A simulated disk can take up to 2.5 s for a job, so a rarer seed may still fail in this way with the system right.
