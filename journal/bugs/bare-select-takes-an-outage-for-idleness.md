# A bare SELECT took an outage for idleness

**Found by** the independent test of SQL on 2027-01-08. The case is `bare-select-takes-an-outage-for-idleness`.

**How it showed.** With an idle timeout of 5 s and an outage of 15 s, a job counted all 1,500 rows. The same query as a `SELECT` rejected 353 as late.

**Cause.** It took any difference between logged times for age. A job's age stands still while the log is down.

**Fix.** The client surveys its streams every second. Once it has caught up, no more age passes than the time that prompt answers have covered.

**Test.** `an_outage_is_not_idleness`.
