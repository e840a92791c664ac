# An independent review of the fixes for consumers that run through a restore

It covers [an outage after the restore](../bugs/consumer-skips-after-restore-and-outage.md) and [a restore within a second](../bugs/restore-within-a-second.md).
The door's code was read beside the source of librdkafka 2.15.

## What was attacked

| Attack | Result |
| --- | --- |
| A first backup is restored, and the control shard stays down while a data shard goes on | A consumer skipped 100 records. The bug is older than these fixes. [Fixed](../bugs/consumer-skips-after-restore-without-controller.md). |
| A backup is put in place by a rename or as `rsync -a` does it, or its files' times are in the future | The node did not wait. [Fixed](../bugs/restore-within-a-second.md). A snapshot or a link is still not waited for. |
| A hang at the start, from a clock that is behind or from times in the future | There is none. The wait is at most a second, and is made once. |
| A false truncation, now that an idle connection does not count as served | None was found by reading. Such a connection is told the true end of the epoch, and only after the client has stood still. |
| librdkafka is refused for ever while it names the epoch 0 | Not by reading. Each refusal makes it ask for metadata, and a connection's second answer has epochs. |
| A consumer is refused once, and then sleeps for over ten seconds before it has had metadata | By reading, its sleep counts as time to ask, and its next fetch is served unchecked. This was not tried or fixed. It is the known issue of a consumer that gets no metadata for seconds. |
| The deadlock in librdkafka | [Reproduced](../bugs/librdkafka-deadlocks-in-a-check.md) against a frozen node, so it needs no answer of ours. It is a known issue, with a case. |

## Tests that were changed

| Test | Verdict |
| --- | --- |
| `is_made_to_check` | As strict. It still makes one fetch on a new connection, now at a node that leads in the epoch that is named. |
| `known_issue_a_consumer_that_never_forgets_skips_if_the_restored_leader_has_its_old_epoch` | Only its name and comment changed. |
| `known_issue_a_backup_that_is_renamed_into_place_is_not_waited_for` | This review made it a plain test, and added an expected failure for a link. Nobody else has checked that. |
