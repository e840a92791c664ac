# SQL keeps its interpreter, and stores rows as bytes

**Decision.** Expressions are still interpreted over a vector of values. Text is read and written by direct code, and a row that is shuffled or kept is one string of bytes.
That took SQL from 2.73 to 1.33 times the CPU of the same queries in Rust, by geometric mean. The goal was 1.5, and two of the eight queries still miss it.

## How it was measured

[`query_cost`](../crates/sql/examples/query_cost/main.rs) runs a query and its twin in Rust on one thread, in turn on the same 400,000 events, and checks that their results are equal.
The twins are strict. They decode only the fields that they need, trust the form of a time, and copy that text to the output.

The machine was overloaded, and the build had no link-time optimization. Times varied by a factor of two between runs, but ratios mostly by a tenth or less. Each cell is the median ratio of three runs.
Each column adds one step to the one before.

| query | at first | direct text | packed rows, and no second shuffle | last row of a turn |
| --- | --- | --- | --- | --- |
| q1, computed column | 2.63 | 1.09 | 1.09 | 1.13 |
| q2, filter | 2.64 | 1.03 | 1.03 | 1.16 |
| q5, hopping count | 3.14 | 2.03 | 1.61 | 1.65 |
| q9, top 1 | 2.58 | 2.06 | 1.29 | 1.32 |
| q11, sessions | 2.59 | 1.74 | 1.38 | 1.42 |
| q17, aggregates | 4.50 | 3.84 | 2.09 | 1.71 |
| q20, join | 1.74 | 1.49 | 1.11 | 1.07 |
| q22, splitting text | 2.75 | 1.27 | 1.38 | 1.38 |
| geometric mean | 2.73 | 1.66 | 1.33 | 1.33 |

The parts of a step were not timed apart.

## The steps

**Direct text.** A record is read in one pass, or from the columns in which the log has stored it, and anything unusual still goes to the full parser. Times and decimals no longer pass through a general parser or formatter.
We had expected columns to be the cure. But the log stores only inputs that are not urgent as columns, so most queries never see any.

**Packed rows.** The engine hashes every value that it stores, reads it back and hashes it again. For a vector of values each pass has a branch for each value, and reading allocates for each long text.
For bytes each is one quick pass. Filters and projections also became one step with its own buffers, which ends by packing or encoding the row.

**No second shuffle.** If the table's primary key is the key of the last aggregate or top-N, that operator's shuffle goes by the text of the record's key. The same task can then write the record, to the
partition where Kafka's clients expect it, and answer lookups. It also sends no retraction before a replacement. This removed a stage and one commit of latency. A top-N whose key includes the row's number still needs the shuffle.

**The last row of a turn.** No commit comes within a task's turn, so a key's earlier rows in it tell a reader nothing. The twin of q17 writes every row, so that column is not quite like for like.
A turn here has about 100 events, and one of a task that is behind has 512. In single noisy runs of `tagline bench nexmark`, this step gave q15 to q19 from 25% to 50% more events for a core, with equal digests.
The same step changed how an empty row is made, because the profile blamed that. The queries without state got a little slower, so that guess was probably wrong.

## Not built

| option | why not |
| --- | --- |
| Put a changed key's output off as a chore | A chore is logged, and a turn does only about twenty. |
| Keep each key's last record in the task's outbox, for a whole commit | It would save more bytes, but every row would still be encoded, and a top-N's would still be shuffled. It could be added. |
| Compile expressions to closures | Evaluating them was under a tenth of q17's instructions. |
| Read sorted shuffles ahead by default | SQL's aggregates, joins and top-Ns ask for that already. For other jobs a change to the task was written, but never timed or simulated. |

## What is left

The profiles of q5 and q17 are flat. Both pay for keys that are bytes where the twin has a number, and q17 encodes its key as JSON twice. An upsert also keeps each row's JSON for lookups, so that is logged twice.
A call that stands both in `WHERE` and in `SELECT`, as the regular expression of q21 does, is computed twice.
