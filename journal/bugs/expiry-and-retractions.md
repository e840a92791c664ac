# Expiry gives wrong sums behind a join, and across a replacement

These are open, and no fix has been tried. A model that had not written the code found them on real processes. Each was repeated, and passes without `table.exec.state.ttl`. The scripts are in `scripts/expiry`.

## Retractions

- An upsert that changes nothing renews the rows of a join or a top-N, but passes nothing on, so the `GROUP BY` behind it is not renewed. Its group expires and starts again. It then takes the retraction of a row that it lacks, and gave -89 where 11 is right.
- `NOT IN` and `LEFT JOIN` retract a row that they never gave, once its partner has expired. That gave a count of 1 and a sum of -80, where 2 and 20 are right.

Operators that pass retractions to each other must agree on what has expired. Until they do, such a query should be refused.

## Replacing a query

A query with expiry and no event time has watermarks by the log's time. A replacement hands them on, whatever the new query goes by. The likely cause is that nothing compares the two plans' `streams_timed_by_log`.

- A `GROUP BY` that was replaced by a `TUMBLE` rejected ordered rows as late, even those only 30 s old.
- Adding `FOR SYSTEM_TIME AS OF` in front kept the groups, but they expired at once, and gave 10 where 30 is right. Removing it again gave 30 where 31 is right.
