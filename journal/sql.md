# SQL is a stored plan that one built-in job runs on the public API

**Decision.** `sqlparser` reads a query, our own planner makes a tree of ten kinds of operator, and that tree is a parameter of the job kind `sql`. The engine needed one new method for it, `write_aside`.
The choice was made from reading, and not from a race: DataFusion's planner alone was estimated at 95 more crates and 30 CPU-minutes of building, and has no retractions.

## The options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How is a row held? | As a vector of values, whose types only the plan knows | Columns: a task's turn has tens of events, and every operator with state takes rows anyway. |
| What passes between operators whose result changes? | A list of rows with signed weights, which takes effect at once | Single weighted rows: each update would reach the sink as a tombstone and then a value. |
| How is order kept through several shuffles? | It is not. Every stage is `unordered()`. | One task for each middle stage. It is needless, since a row and its retraction leave the same task with the same key. Only the sink can see a new row before the old one goes, so it keeps both for that moment. |
| Where does a bare `SELECT` run? | In the client, on the engine's in-memory driver | A temporary job: a killed client would leave it holding its inputs, and a reader would need the right to start jobs. |
| How are unused columns dropped? | They become nulls in place | Renumbering: it saves a byte for each, but every operator would need a mapping. |
| What becomes of a late row? | It is rejected if it is behind its own partition's watermark, and only where a window follows | Flink drops it once its window has closed, which depends on timing. The engine's further row would give a window two results. |
| Is a number a timestamp? | No, and the reject says what to write | Billing once took seconds for milliseconds. |

**One rule gives every join by time.** Each column knows the least and the most by which its value follows the row's time: zero for the watermark's column, and one for an aggregate's `window_end`.
Comparisons between such columns bound the two rows' times, and the engine's interval join does the rest. Interval joins, joins of equal windows, and rows joined to their own window's maximum need no separate code.

**Sums of doubles are exact.** With plain addition a retraction leaves a residue, and partial sums that merge in another order after an outage give another answer. Shewchuk's partial sums cost a short vector for each sum.

**Rejects share one stream.** An ordinary sink in several stages sends its records through the last of them, and makes its inputs urgent. `write_aside` does neither.

## Checks

`.ci/suites/sql` runs 20 of Nexmark's queries as jobs on 30,000 events, through librdkafka, with two workers and a log leader killed. All equal DuckDB's answers, as do 2,000 random expressions.
The events are from our own generator, with a stream for each kind and fewer columns. Query 6 needs `OVER`. Queries 12 and 13 depend on the log's time, and have [a test of their own](../tests/sql/test_log_time.py). Query 5 finds each window's maximum by a second window.
The expressions found one fault: `--json` gave two columns of one name as two equal keys.

Of 23 variants of a file of statements, with other line ends, marks and spaces, 15 gave the same rows. Seven had stray words or signs and were refused at that place, and one was empty.
None of 41 variants of a file of JSON records was misread. Dates such as `04/01/2027` go to the rejects, as does a whole file that `stream write` is given with carriage returns for line ends.

## Cost

[Another entry](sql-speed.md) has SQL's CPU. In a clean release build, the libraries took 1,153 CPU-seconds. The crate `sql` took 120 of those, `sqlparser` 21 and the shell's editor 5.
Regular expressions took 38, but other crates need most of that too. So SQL adds 15% to 19%. The last step, which optimizes and links the program, was not timed.
