# An independent review of tests that were loosened or changed

## Tests that were loosened after they failed

[The audit](../audit.md) names these. The promises are quoted from [its list](../../audit/PROMISES.md) and from the documents.

| test | verdict |
| --- | --- |
| Loss on all links, in `degraded_nodes.rs` | **Restored** in `8b794c0`, with a fix. No term may change in either phase. |
| The excuse for a record that is stored twice (`ea462ce`) | **Gone** since `b019b05`, after a fix. Any second copy fails the run. |
| The excuse for a record that is refused and yet stored (`3f3e809`) | **Gone now.** It still hid [a bug](../bugs/renumbered-retry-is-called-refused.md), which is fixed. The race is rare: runs 409, 411, 413, 513 and 519 were right without the excuse even before the fix, so the fix has a test of its own. |
| Merged batches in the check of numbering (`46ec38a`) | The old check wanted the producer's id in every fetched batch. K1 promises that batches "are stored once, in order", and not how they are framed. What had made the new check looser was its part in the excuse for copies, which is gone. |
| Run 622 | It had stopped checking that charges go on without the control shard, which O6 promises, and 623 checks that only without TLS. **Restored** as run 624, which is secured. Charges went on three times in three. |
| Run 611 | The old check took librdkafka's late error about one read for an error about the next. L4 says "Reading below a trim point is an error", so those errors were owed. `bounds.py` asks what the old check meant to, with no library in between. |
| `test_large_state` | The old one wanted a takeover to read under half of the state, even if that was written in large markers. B9 says "Recovery is bounded", and it is: 16 MB were read for 17.5 MB of state. No share is promised. The checks of answers are as they were. This stays a limit of speed. |
| `test_idle` | The old one waited for idle shards while it scraped metrics, so it never got to its faults. No promise says that a scrape costs no commit, and monitoring.md says that it does. The faults and the checks are as they were. |
| `test_gaps` | The old one wanted every client to be told to retry after a gap, and to get `OUT_OF_ORDER_SEQUENCE_NUMBER` within five tries. K1 promises "stored once, in order" and names no error, and K9 that librdkafka can "go on by themselves", which that error would prevent. The limit of five is still asked for other clients, and librdkafka's tries must still end. |
| `check/time.rs` (`5be72f1`, `687a3af`) | The promise is "A shard's logged time never goes back unless an operator sets it back". The old check failed a run in which an operator did so twice. To forbid that step altogether would leave valid events to be judged by a wrong clock. The later changes are not judged here. |
| The quiet feed's limit, in `keepalive.rs` | The old test pinned a constant: a broken path to an idle node was noticed in 2.2 s, and now it takes 10.2 s. The requirements say "During failures or partitions, output may be delayed", and no document gave that bound. It is a real cost in speed, and the new bound is asserted exactly. |

## Tests that reviewers changed

| test | verdict |
| --- | --- |
| The three in `tagline/tests/billing.rs` that use `--until-eof` | As strict as at `1a1d56d`, with the same rate, mix, audit and least length. They no longer fail if the operations outlast a fixed load, which was a guard for the scene and no promise. The load now provably covers them, and covers the last restart too. |
| The router's test of strangers (`a0ab538`) | As strict for the new rule. Three strangers are now ignored where one was. It no longer wants them ignored while a single replica of the control shard answers, since that was [the bug](../bugs/a-new-task-thread-finds-the-cluster.md), and a new test wants one stranger ignored even when none answers. |
| `so_does_one_that_the_witness_has_stored_and_not_yet_seen_commit` (`71b7bda`) | **Looser.** It gained a wait in which nothing kept the change from committing, or checked that it had not. The third replica is now cut off before the wait, and the scene is asserted. |
| Two tests of refused jobs in `outages.rs` (`80386a0`) | **Two plain tests became expected failures**, because a fix was undone. The README lists the wrong answers that are back. A narrower refusal is left to try. |
| librdkafka's tries, in `sequence_errors.rs` (`4fed976`) | As strict. It pins one new round exactly, and the batch fails after as many tries as before. |
| The simulator's `room` (`71b7bda`) | Stricter. It loads the control shard again. |
| `check/time.rs` (`3908e5f`) | Stricter. An acceptance at a new leader no longer excuses a short step. |
| `crowd.rs` (`59fff7e`) | As strict. An expected failure became a plain test, with the same cuts and checks. The harness now passes placements from the catalog to the nodes, as real agents do. |
| The other changes from `2a57242` to `bb67fd6` | They add tests, share helpers, or follow an encoding. |
