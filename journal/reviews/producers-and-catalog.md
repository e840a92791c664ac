# An independent review of the fixes for idempotent producers and old catalogs

## Tests that were changed

| test | change | verdict |
| --- | --- | --- |
| `audit/test_gaps.py` | It expects `INVALID_PRODUCER_EPOCH` where it expected `OUT_OF_ORDER_SEQUENCE_NUMBER`. | Stricter: it now names every answer that may come, so a batch that is stored after a gap fails it. |
| `kafka/src/compat/sequence_errors.rs` | It has new helpers, and a gap of librdkafka ends after ten tries in place of 100 excuses. | As strict: it checks every answer of every try. |
| `shard/producers/tests.rs`, a summarised producer | A retry from further back than five is `AlreadyStored`. | As strict: that batch was stored. But nothing tried new records under its numbers with old timestamps, and those [were lost](../bugs/purged-topic-drops-records.md). |
| the same file, a batch that was never stored | A forgotten producer can no longer start anywhere. | Stricter: the old test demanded the bug. Numbers before the first are now tried in `doubts.rs`. |
| the same file, a full table | It ends 60% to 75% full, and not under 20%. | As strict: it is the new rule, with both bounds. |
| `sim/tests/simulator/moves.rs`, `controller/tests/controller/world.rs` | They have new fields, and shards that take policies. | No assertion changed. |
| the case `paused-node-trims-by-old-retention` | It waits up to a minute for the cluster to come to rest. | As strict: the wait is part of the scene, and the verdict is the same. |

## What was attacked

| attack | outcome |
| --- | --- |
| franz-go counts from zero again within an epoch | [Records were lost](../bugs/purged-topic-drops-records.md). It is fixed, but for summarised producers. |
| A forgotten producer had timestamps in the future | [Others were refused for good](../bugs/future-timestamps-shut-producers-out.md). It is fixed, up to a share of the table. |
| `stream write` is forgotten between two lines | It held: the case `stream-write-outlives-its-numbering`. |
| A user names another's owner on the log's own protocol | It held: `a_users_batch_is_no_retry_of_anothers_whatever_owner_it_names`. |
| An honest batch equals one of the last five, after a new epoch | By reading, it fails and is not stored, as the documents say. That takes equal timestamps too. |
| Retention is raised and partitions move, also to a new shard, while each node in turn is paused | It held: the case `raised-retention-follows-a-move`. `simulate retention` makes no moves. |
| Nodes restart one by one while the control shard has lost its majority | Logins and writes went on, and a removed user stayed out: the case `logins-outlive-the-control-shard`. |
| They all restart at once instead | No node has a catalog, so nobody can log in or write. It was the same at `76aff74`, and has the cause of `full-stop-without-one-control-node`. |
| A deletion, a raised retention and a job's removal while a shard has no leader, and then a restart of the controller's node | Each ended after 10 s and named the shard. Other edits went on. Once the shard was back, the names could be used again. This was tried once. |

Retention through a restore was only read, and not run.
