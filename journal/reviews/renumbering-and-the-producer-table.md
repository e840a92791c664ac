# A review of Java's retries under a new epoch, and of the shares of the producer table

This reviews the commit "Miss no retry of Java's under a new epoch, and share the producer table fairly". The reviewer did not write it. No real client was run.

| what we looked for | outcome |
| --- | --- |
| A new batch that is acknowledged and dropped, or a retry that is stored twice | We found none, by reading or in the random runs below. |
| A replica that differs after loading a checkpoint | We found none in those runs. A pipeline is drawn at the door and logged, so no replica draws one. |
| A stored batch whose checksum is dropped while Java may still send it | It held, by reading. The door ends a pipeline before it writes the answer that timed out, so at most four later batches share it. |
| Sarama, franz-go or librdkafka is refused for good | We found no new way, by reading. Sarama's refusals of equal batches end after five, as is recorded. |
| Unbounded memory | A window has a fixed size. An owner's excess is part of its usage and goes with it. Only an operator's moves take a table beyond its limits. |
| An ordinary Java producer is refused | One timestamp far in the future [kept the filter's bound up](../bugs/other-libraries-double-under-a-new-epoch.md) for the whole epoch. It is fixed. |

The random runs were 150 seeds of 6,000 steps against the shard's state machine, with a table of 100 producers and the fix above. Producers of three owners sent as Java does, lost answers, changed pipelines and renumbered,
while they were summarised and forgotten, topics were deleted and two partitions moved. Each shard had a twin that kept reloading its checkpoint. None of 45,731 renumbered retries was stored, every acknowledged batch was,
and the twins gave the same answers. That program was not kept.

## The new refusals against the old double

A long-lived producer does fill the filter, since each reconnection adds up to five checksums. So what protects it is the bound on times. It must also take a new epoch, which Java does only after a batch has failed or was out of order,
and the batch that begins it must be no later than one from before its last three pipelines. If a batch expired, the delivery timeout has usually passed since then.

- Timestamps from the clock, and events' times that roughly advance, do not meet it. That holds for a replay in order too.
- Events' times with a few from bad clocks did meet it. That is the case that was fixed.
- Constant timestamps, a replay that goes back in time, and a steady share of times in the future still meet it. The known issue stays.

We kept the filter. Its failure is an error for a bounded number of batches, none of which is stored or acknowledged, whereas the old one stored records twice in silence.
Clearing the filter after a time would end the refusals, but no node knows a producer's delivery timeout, so that would let the double back in.

## The changed tests

| test | verdict |
| --- | --- |
| `known_issue_a_batch_is_stored_again_if_five_later_ones_have_gone_through_its_node` | Its replacement is accepted. The old scene names only a node, and the door no longer gives seven such batches one pipeline. The new one has the same batches and retry, ends the pipeline at each place where the door could, and demands the exact error. The door's part is tested apart, so no one test has a real timeout and the retry together. |
| `known_issue_a_batch_is_stored_again_if_later_ones_have_gone_through_three_other_nodes` | Stricter. The old scene is one of the new test's cases, and every batch is retried. |
| `known_issue_an_unnamed_librarys_later_batch_is_stored_again_under_a_new_epoch` | Stricter. It retries five later batches, and the next offset shows that none was stored. The variant with new timestamps is still an expected failure. |
| `known_issue_a_move_can_bring_more_producers_than_the_new_home_would_have_let_in` | Stricter. The old scene is its first case, and the other user must get exactly the room that it would have had. |
| `largest_window`, `settled_after` and `refusals_of_equal_batches` | As strict. The first now makes a larger window, and the others were only rearranged. |
