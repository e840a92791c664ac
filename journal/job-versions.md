# New versions of a job

## The problem

A job is compiled into its workers. At first, whatever build a worker had ran the job's tasks. Restarting workers with a new build
was the only upgrade, and it had three faults:

- The build was checked by the names of streams and state only. State is postcard, which does not describe itself. A `u64` that
  becomes an `i64` still decodes, as another number. That is a wrong answer, with no error.
- A build that did not fit was found out on the worker, after the old one had been stopped.
- A task could go from old code to new and back, as it moved between workers.

## Who decides

The catalog has a *release* for each job: a version, parameters and a shape. Workers list the versions that they have. An upgrade is
one edit, judged by the controller. Tasks assigned before it are outdated, and are replaced by [planned moves](planned-moves.md).
No task is ever started with another version than the current one, so each goes from old to new once.

| option | why not |
| --- | --- |
| Stop the job, and start it with the new code | Every task restores at once. One rack's tasks alone take 0.5 to 2.7 s ([benchmarks](earlier-benchmarks.md#failures)). |
| Let any build that fits run any task | No moment of decision, no rollback, and a key could see new, old, and new again. |
| Switch all tasks at one position of the log | Neat, but it is a global barrier, and needs twice the memory at once. |

These were reasoned about, and not raced.

## How types are compared

| option | |
| --- | --- |
| Rust's name of the type | Misses a changed field, and refuses a moved module. |
| A derive of our own | Every type in a job's state would need it, other crates' too. |
| Try to decode the old state | Passes `u64` as `i64`, and two swapped fields. |
| **Have the type deserialize itself from a probe** | Needs nothing from the author. |

`serde-reflection` works that way, but keeps one format for each type's name, and a job has many different `Either`s. So
`state/src/schema/probe.rs` notes facts by path instead, which also makes the message: `state "totals" value.total was u64 and would be i64`.
A type may refuse a made-up value, which ends the pass. So each field of a struct gets to be first once. What follows such a type
inside a *tuple* is still not seen.

The rule is equality. Adding a variant would be safe forwards, but then the old version could not read what the new one wrote, either
after a rollback or from a shuffle while both run.

## Parameters are state too

The first plan was to let an upgrade change any parameter. Billing shows why not: it stores an impression's expiry, and works out its
time by subtracting `attribution`. Change that, and held impressions match the wrong clicks. So a parameter is fixed unless the job says
otherwise, and its *value* is compared, which also catches a changed default.

## A version that fails

A standby restores but runs no job code, so a broken version is found only once it has a task. The rollout then halts. With a
scripted controller, at most 16 of 100 tasks had moved by then. A version that fails only on a rare record will have got everywhere.
