# A join's bulk input was held back while its partners aged

**Found by** a review of the fix for push-back on 2027-01-09, by reading.

**Cause.** Only a join of two different streams raised their priority. A self-join's input stayed bulk, and so did any input in a plan of an earlier release, since an upgrade keeps priorities.

**Fix.** Such input is still slowed, but the job's age [stands still](merged-impressions-wait-past-the-grace.md) meanwhile. From format 21 on, a release lists the inputs that feed state which waits for the grace.
An earlier release is taken to join all of its inputs, unless it is billing, whose bids are meant to be slowed for long.

**Test.** `holding_back_a_bulk_input_stops_age_if_the_job_joins_it_to_itself_or_does_not_say`.
