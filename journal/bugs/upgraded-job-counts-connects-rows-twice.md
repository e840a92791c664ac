# An upgraded job counted Connect's rows twice

It was found by a test of that day's fixes on 2027-01-09, as the case `upgraded-job-counts-connects-rows-twice`, and was in no release. A total was 221 for 101.

**Cause.** The last release had made the key `20822` of a date, and the same job now made `2027-01-04`.

**Fix.** A plan of the first version that has keys goes on ignoring Connect's schema.

**Test.** `an_old_job_makes_the_keys_that_it_did_of_connects_dates`.
