# A client's line was stored among a job's output

**How it showed.** In `stream-write-goes-on-into-an-output`, `tagline stream write charges` was started on a pipe before the job. A line that came
after the job had started was stored among the charges.

**Cause.** Only the writer checked who owned the stream: the command once, and a Kafka door by its own copy of the catalog.

**Fix.** A shard's [policy](../catalog.md#the-shards-refuse-an-old-catalog) lists the outputs of jobs, and the shard refuses clients' records for them. A job's start is
confirmed only once its streams' shards have that policy, and a partition's next shard is given it before a move. The retry of a stored batch still gets its offset.

**Tests.** `simulate retention`; `a_policy_refuses_older_expiries_and_policies_and_closes_a_space_to_all_but_writers` in `log/src/shard/tests.rs`;
`controller/tests/controller/policies.rs`.

**Cost.** A new job's start is not confirmed while a shard of one of its streams has no leader. A move takes one more commit.

**What remains.** Clients may write until the start is confirmed. The job's first tasks used to be able to run before that. They now wait for it, as
`a_new_jobs_tasks_wait_until_clients_are_shut_out_of_its_outputs` shows, so no client's record follows one of the job's.
