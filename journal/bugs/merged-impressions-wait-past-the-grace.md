# Impressions in small batches fall behind their clicks under slow syncs

**Found by** a test of the fix for push-back, on 2027-01-09. Its case is `merged-impressions-wait-past-the-grace`.

**How it showed.** With syncs 300 ms slower and a grace of 5 s, 344 of 1,500 clicks went unbilled.

**Cause.** There are two. Nothing is sent behind a command with merged batches, so a normal stream got one command for each commit where an urgent one got eight. Also, a node reads at most 1,024 requests ahead on a connection, and records go on ageing while the rest wait in the producer.

An idempotent producer does the same to itself, since it opens only five requests. In `idempotent-impressions-wait-past-the-grace`, 275 of 500 clicks went unbilled.

**Fix.** A job's age stands still while a node keeps a producer of its urgent or normal input waiting, as rule 6 says. `kafka/src/producer_backlog` judges each connection twice a second.
It looks for a request that is unanswered for a second or refused as busy, for a socket that is mostly left unread, and for a producer whose batches come ever later while it is at its own limit.
The node then answers that job's ticks as if it refused producers. Nothing new is stored or sent. Also, a job's input is not merged while a backlog has waited for 250 ms.

**Test.** `input_is_said_to_wait_until_it_has_caught_up_wherever_it_waits`, and both cases, which failed before. `two_minutes_of_slow_commits_never_hold_back_a_normal_stream_whatever_its_job_reports`
and `a_normal_stream_that_alone_is_too_much_gets_the_whole_log_and_delays_urgent_input_by_its_window` bring back the scenes that went with the old push-back.

**What was tried.** Not merging a backlog left the longest wait at 13.8 s. So did merging nothing while commits are slow. A window of 8,192 requests made the case hold, but only moves the threshold.

**Cost.** Throughput is the same: the case's longest wait was 15.1 s before, and is 14.4 s. State is held, and `no_impression` rows and idle timeouts wait, for as much longer as the overload lasts, and 2.5 s more.
So state grows at the rate of the input meanwhile.

**Limit.** A node can only infer a backlog inside a producer, and [misses some](idempotent-impressions-wait-past-the-grace.md). `grace` must cover those.

**Later.** Since 0.5.0 a click also [waits while older impressions arrive](../waiting-on-evidence.md), which covers the backlogs of impressions that this rule misses.
