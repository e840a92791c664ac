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
| A consumer is refused once, and then sleeps for over ten seconds before it has had metadata | Its sleep counted as time to ask, and its next fetch was served unchecked. The second review [fixed that](../bugs/consumer-sleeps-through-its-refusal.md). |
| The deadlock in librdkafka | [Reproduced](../bugs/librdkafka-deadlocks-in-a-check.md) against a frozen node, so it needs no answer of ours. It is a known issue, with a case. |

## Tests that were changed

| Test | Verdict |
| --- | --- |
| `is_made_to_check` | As strict. It still makes one fetch on a new connection, now at a node that leads in the epoch that is named. |
| `known_issue_a_consumer_that_never_forgets_skips_if_the_restored_leader_has_its_old_epoch` | Only its name and comment changed. |
| `known_issue_a_backup_that_is_renamed_into_place_is_not_waited_for` | This review made it a plain test, and added an expected failure for a link. The second review has checked that. |

## A second review, of the fixes that the first one made

**Verdict.** The check at a restarted node and the wait on a renamed folder hold. One older bug was fixed, and the cases' client is now pinned.

| Attack | Result |
| --- | --- |
| An ordinary restart sends a consumer back, or refuses it for ever | It did not. Two of a shard's three nodes were killed and then stopped under the first controller, then its leader was killed, and then all five nodes. Each consumer got all 100 records once and in order, in one run before the fix below and one after. |
| It breaks a client that knows no epochs | It did not. Those runs had kcat, kafka-python 3.0, Sarama 1.45, and librdkafka 2.6 and 2.16. A kcat with a false name and version waits ten seconds, as is documented. |
| A consumer sleeps after it was refused | It was served unchecked. [Fixed](../bugs/consumer-sleeps-through-its-refusal.md). |
| `librdkafka-deadlocks-in-a-check` shows nothing under load | It gave a verdict in 26 runs of 26, ten of them at once on one core, and its control held in 7 of 7. It takes about 40 seconds and leaves no process. CI installs a C compiler. |
| A new release of the client changes that case | It could, because the cases installed the newest, and this one needs a setting and a line of the trace. They now install 2.16.1, as the other suites do. |

| Test | Verdict |
| --- | --- |
| `a_backup_that_is_renamed_into_place_is_waited_for` | It was a little weaker. It took the time before the rename, so the rule for times in the future could satisfy it. It now also checks the wait 300 ms and a second after the rename. |
| `known_issue_a_backup_that_is_linked_into_place_is_not_waited_for` | As strict as the one that it replaced, and it fails for its stated reason. |
| Four tests in `validation.rs` that left long gaps between fetches | This review filled the gaps, because a gap no longer counts in full. They expect the same results. Nobody else has checked that. |
