# Nested values are canonical JSON, and new windows have their own operator

**Problem.** SQL read only flat records, knew only UTC, and had nothing for a running total or an earlier row. Pacing by the advertiser's day and frequency caps could not be written.

## Rows, arrays and maps

| option | verdict |
| --- | --- |
| A new variant of `Value` | `Value` is in stored accumulators, and a job does not start on state of another type. Every running job would have needed a conversion. |
| Flatten a row into columns in the planner | It does nothing for arrays and maps. |
| **A text of JSON in one spelling** | Chosen. Shuffles, state, keys and equality needed no change, and a value that is only passed on is written as it is. |

The price is that a nested column is parsed whole when it is read, and again, without decoding, at each access. Types are interned, so that `Type` can still be copied.

A table's columns are taken from its schema by the command, and are then part of the plan. Following the schema in a running job would have changed the types of its state.

## Windows

The engine's windows are multiples of a slide since 1970, in panes that are aggregated before the shuffle. Shifting the rows' times would have given offsets, but neither days of 23 hours nor `CUMULATE`.
Repeating a row for each window would have cost 720 rows for each in a day that grows by the minute. So `run/calendar.rs` adds a row to the first window of its series, and each window that closes passes its totals to the next.
A distinct value is kept once for each series, with the window that counts it, and moves if an earlier row brings it. It is not aggregated before the shuffle, so one hot key is one task's work.

The rules of zones are compiled in. With the machine's own, two workers could have disagreed on a row and its retraction. A release with new rules still can, for times that those change.
In UTC an instant is a plain timestamp, so existing plans stay the same. The zone is part of the type, which is why it must be set before a table is created.

## `OVER`, and subqueries

Rows wait in a sorted list for the watermark, and a timer takes 32 steps at a time. A frame retracts its oldest row from the same accumulators that `GROUP BY` has, so a row costs the same whatever the frame's length.

`IN` is a join that counts the subquery's equal rows as one. `NOT IN` needs a second join for SQL's rule about nulls, with all rows under one key, as in Flink. That came second at first, where it had to index its rows for retractions.
With one hot key, 2,000 and 20,000 rows logged 125 and 250 bytes each, and 200,000 logged 426. The other join's index still grows so for a hot key.

`cargo run --release --example query_cost -- features` prints what an event costs with each of these, and with [expiry](sql-state-ttl.md).

## Against Flink

`tests/sql/flink/queries.py` runs generated queries as jobs in Flink 2.2.1, on 42 records around three changes of the clocks, and `cargo test --test sql flink_queries` compares their rows.

```sh
tests/sql/flink/queries.py --seed 2 --count 300 >queries.txt
FLINK_QUERIES=$PWD/queries.txt cargo test --test sql flink_queries
```

In the first run 24 of 116 queries differed. Eight were the order of a map's entries. In one, Flink gave the constant default of `LAG` where the earlier row had a null.
In the other 15, Flink lacked rows or whole windows, always with an offset or in a zone. They agree once its watermark moves only at the end of the input, so that is how the script runs it. The cause in Flink was not traced.
All 120 recorded queries then agreed, and so did the 298 that Flink ran of the second seed's 300.
