# The simulator's checker of time did not allow for a jump of the monotonic clock just before an acceptance

**How it showed.** Seed 9475476 of `simulate restore`, one of 12,000 fresh ones, failed at `27585ac` with "time goes back on shard 1".

**Cause.** The checker was wrong. The only node's wall clock jumped ahead by 23.5 hours, and the shard doubted it. Its monotonic clock then jumped too, so the next proposal moved the logged time on by as much,
to 4.6 hours beyond the wall clock. While that proposal waited for a slow disk, the operator accepted the wall clock, and the logged time went back to it, as is documented.
The checker excuses such a step only if the operator was shown a logged time as late as the one before the step, or if the leader had yet to apply its log after an election.

**Fix.** What a leader shows within a second of a jump of its monotonic clock also counts as possibly outdated. As before, that excuses only a long step, and none to before the accepted time.

**Test.** The same seed. **Cost.** None.
