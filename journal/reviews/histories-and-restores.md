# An independent review of the fixes for histories and restores

## What was attacked

| attack | result |
| --- | --- |
| Kills and restarts under a librdkafka consumer | It was told of a [false truncation](../bugs/false-truncation.md), as the audit found. Fixed. |
| A broken connection during a halted rollout | The [failure was forgotten](../bugs/renewed-claim-lifts-a-halt.md). Fixed. |
| Elections in a shard that has stopped because it was rolled back | Each new leader carried out the calls that reached it before it had applied its log. Fixed. |
| Control replicas whose topology is only behind | A client took their older topology, and its tasks started again. Fixed. |
| Crashes and power cuts of all nodes, with no controller | Tasks go on. One that fails just after a broken connection waits for the controller, which is open. |
| A new leader that has yet to apply its milestone | No false alarm. |
| Fourteen kills, pauses and full stops of real processes, with `status` asked throughout | No false alarm, and a consumer read each charge once. |
| A backup copied over folders that are not empty | Every shard stops and says that its disks are damaged. After `node vouch`, billing had just the backup's charges, and went on. |
| A replica that counts as warm after a restore | None found by reading. Warmth needs a living leader in the term of the last applied entry, and a restore ends that term. |
| Growth of lineages | They are limited to 4,096 terms and 256 branches. |

`--force-join` beside milestones was [tried later](overrides.md). By reading, two nodes that both miss the replacement of all others heed only each other (`Context::heeds`), until one is
started with the address of a present node.

## Tests that were changed

| test | verdict |
| --- | --- |
| `a_frozen_worker_adds_nothing_when_the_restored_log_has_reached_its_instance_and_record_again` waits a second after the restore | As strict. Its scene needs the heir to have the frozen task's instance number, and an heir that is assigned at once now fences twice, on purpose. The old timing is kept, with the same final checks, as `nor_when_its_heir_is_assigned_before_the_restored_log_is_at_work`. |
| `tasks_stop_and_say_why_when_one_node_is_restored_from_a_later_backup_than_the_others` vouches | As strict. The shard now stops first. The test accepts the loss, and then demands all that it did. |
| The store's model opens with another salt each time, and does not count the owner's mark as a leftover | Stricter, and as strict. The mark is an empty file that must stay. |
| The simulator's claims are 2^20 apart, and its workers renew them | As strict. Their order is the same. Renewal stands in for the controller, and tests turn it off where that matters. |
| The simulator's `restore` takes the catalog and topology back | Closer to a real restore. |
| New fields in `log/tests/{cluster,store}`, `stream/tests/jobs/planning.rs` and `controller/tests/controller/world.rs` | No check has changed. |
