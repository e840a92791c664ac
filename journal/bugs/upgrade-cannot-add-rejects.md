# The upgrade that adds `Job::rejects` was refused.

**How it showed.** A record that cannot be decoded stops its task with the advice to use `Job::rejects`. A version that wrote them to a new stream was refused.

**Cause.** An upgrade kept the job's plan, and the plan lists its outputs.

**Fix.** A release lists the outputs of its first stage apart from its shape, and a successor may have more of them. The upgrade creates each one on the shards where the tasks are at
that moment, and adds it to the end of the plan (`metadata/src/edit/new_outputs.rs`). A rollback leaves it there, since a task may have committed records that it has yet to deliver.
The upgrade is refused, with what to do, while a task is being moved, or if a stream of that name exists and does not suit the job. An output after a shuffle still cannot be added.

**Tests.** `an_upgrade_can_begin_to_write_rejects_and_cannot_drop_an_output` and `a_new_output_goes_where_its_tasks_are_…` in `stream/tests/jobs/upgrades.rs`, and
`a_job_that_a_bad_record_has_stopped_goes_on_…` in `tagline/tests/control/jobs.rs`.

**Cost.** A release has one more field, so the format changed. An upgrade is answered only once the shards refuse clients' writes to the new stream.
