# The sink to Postgres

**Decision.** A sink is a job in the catalog, but no dataflow. Its offsets and its fence are rows in Postgres, which each transaction updates before it writes. After any error
it starts again from those rows. In 1,000 seeds of each of three fault models, and against a real Postgres, the table then equals the stream row for row.

## The problem

A task commits by one marker, so exactly-once ends at the log. A team's invoices are in a database, and a consumer that writes them and then commits its offset writes some twice.

## Where a sink runs

These were weighed on paper, and only the third was built.

| option | why not, or why |
| --- | --- |
| An operator in a dataflow | An operator may not wait, and its cursor is in the marker. Here the cursor must be the database's, and must be able to go *back* when a failover loses commits. |
| Two-phase commit with the marker, as in Flink's XA sink | It needs `max_prepared_transactions`, adds a log commit to each row's way, and a forgotten transaction blocks vacuum. It does not survive an asynchronous failover either. |
| A job in the catalog, whose tasks a worker hands to a function | Placement, failover, draining, holds, lag by the log, metrics and the console come unchanged. The worker crate needs one file for it, and users' programs link no Postgres client. |
| A new kind of object in the catalog | All of the above would be written a second time. |

So the sink needs no `Definition` built at run time, which was our first guess. `Definition::from_closure` exists for SQL. It leaks its closure, because an `Arc` would end `Copy`
and break programs that use a definition twice, and a worker keeps its definitions for its whole life anyway.

The logic is async code over two traits, and not a state machine with `handle_*` and `poll_*`. It is a straight sequence of about ten calls, and its test polls it by hand from a seed.

## What the seeded model found

Both faults were in the first version, within its first 20 seeds. No test against a real Postgres reaches either.

1. **Holds followed the clock.** Records and markers were let go five minutes after their commit. But a database can lose a commit after four minutes, while the task is idle or cut off, and the task
   then let go of what it was about to need. Now the five minutes end at the last time that the database *confirmed* the cursors.
2. **A restore lost rejects.** A record that was in the backup, and was rejected after it, was neither in the table nor in the restored stream of rejects, and the cursor was past it.
   Now the transaction also lists what it leaves out, and a takeover writes those rejects that the log lacks.

## What a row costs

One task drained 300,000 charges into a table with a primary key, once each way. These are the threads' CPU times, with a debug build on a busy machine.

| | Postgres | the sink's thread |
| --- | --- | --- |
| `COPY` in text | 4.7 µs | 1.7 µs |
| an upsert for each row | 23.1 µs | 11.9 µs |

So 100,000 appended charges a second take half a core in Postgres and a sixth of one in the sink, and we left the encoder as it was first written.
With the debug build and a load average of 109 on 32 cores, 12 s of `bench/postgres` kept up with that rate, at a p50 of 318 ms and a p99 of 916 ms.

## Smaller choices

- **A reject goes to the log before the table commits,** in a marker that names it. The other order needs an outbox in Postgres. Skipping named records also means that one which fits later, after an `ALTER`, is not in both.
- **A successor ends its predecessor's connection.** A worker that is paused inside a transaction holds the cursors' row locks. A timeout would make every such takeover that slow.
- **Progress is keyed by stream and table, and not by the sink's name.** A renamed sink would otherwise copy everything again. The table is a `regclass`, which follows a rename and survives a dump.
- **A restored cluster always stops.** If it went on whenever no rows lay past the cut, a restore for practice would take the table from an idle production cluster.
  The operator agrees by an SQL statement and not by a command of ours, so that it commits together with the deletion of those rows.
- **`COPY` in text, and not binary.** Postgres then parses every type, also enums, domains and those of extensions, and we need no encoder for each.
- **Upserts are one pipelined statement for each row.** A temporary table and one `INSERT … ON CONFLICT` should be quicker, but must keep only each key's last change. Triggers, constraints and rejects would
  then depend on where a batch happens to end. It was not built.
- **A row that does not fit is found by halving,** under a savepoint. Postgres names the line of a `COPY` only for some errors, and in the server's language.
