# Full disks locked out a transactional producer of the input that billing waited for

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** The click was refused for all of the 52 s that it was tried. From an idempotent producer it was taken in 1 s.

**Cause.** The exception for awaited input applied only to plain publishes. By reading, a transaction's batches for a job's input were also paced as background traffic, from which plain input is exempt.

**Fix.** Both rules now apply to either kind of batch.

**Tests.** The case, and `on_full_disks_a_transaction_may_bring_the_input_that_a_job_waits_for`.
