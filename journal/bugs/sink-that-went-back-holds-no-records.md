# A sink that went back held no records

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `sink-that-went-back-holds-no-records`. While the sink waited
for its operator, more records expired, and each run of its statement led to a new stop.

**Cause.** A hold never falls, so it stayed at the cursor that the database had lost.

**Fix.** A task that finds its hold above the cursor releases it and sets it anew, before it names what is missing. A spare hold covers the time between those
two commands.

**Test.** `test_it_holds_the_records_that_are_left_while_it_waits`.
