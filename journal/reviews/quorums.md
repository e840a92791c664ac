# An independent review of joint consensus, new shards and the saved catalog

## What was attacked

| Attack | Result |
| --- | --- |
| Three replicas grow to five, and two are rolled back beside a third that lagged | **Broken, and [fixed](../bugs/dead-newcomer-stops-the-old-replicas.md).** Acknowledged records were lost. |
| The old voters answer each other a moment before a living newcomer does | **Broken, and fixed** on the same page. |
| A founder is restored with its memory, and is told so before it hears of the shard | **Broken, and [fixed](../bugs/a-new-shard-outlives-a-node.md).** Acknowledged records were lost. |
| Two replicas move at once, off full disks | **Broken, and [fixed](../bugs/rack-lost-while-a-replica-moves.md).** The joint group never committed again. |
| Other counts over all voters together: digests, entries that are held back for a tick, and a full leader's handover | Changed to count both groups. Found by reading. A leader's patience still takes one median, which affects only timing. |
| Commits, votes, snapshots, restarts and truncation while joint | By reading, they hold. Raft's configuration is always derived from the applied members. Clocks and lost records go by all holders. |
| The leader is stopped cleanly at 80 moments while a dead replica is replaced | Held. |
| Two processes of one node are both told that a shard is new | A suspicion only. Both could vote in its first term, if a partition kept the news of the other process from each while the new topology got through. |
| A disk that a restore has undone offers its saved catalog while the control shard is down | A suspicion only. It is taken if the restored history has not branched yet. Its milestones stop the shards that were written since, until the log's catalog comes. A coordinator that took a snapshot meanwhile would forget the offsets in a stream that only the undone history deleted. |
| Retention, trims or logins by a saved catalog | By reading, none uses it. `user list` and `stream list` may show it. |
| The file's mode on a secured cluster | By reading, it is 0600, in a folder that each start sets to 0700. |
| The argument that [logins must wait](../bugs/full-stop-without-one-control-node.md) | It holds. Saving a removal on more nodes first would not help, since a removal must work while a minority is down. |

A live folder that is copied while the catalog is renamed was not tried.

## Tests that were changed, or had not been seen to fail

| Test | Verdict |
| --- | --- |
| `a_change_of_voters_while_it_is_stopped_voids_the_record` | As strict for the new rule: it fails if the generation is not compared. No test covered a change that the witness has only stored, so one was added, and seen to fail. |
| `a_dead_voter_is_removed_only_after_its_replacement_has_caught_up_and_votes` | Stricter. It also checks that nothing happens while only the newcomer lags. |
| The simulator's `growth` | Right. It tells nodes what their agents would. |
| The simulator's `audit` | Stricter. It covers shards that were added. |
| `control/full_stops.rs` | The first test fails without the saved catalog, and the second fails if logins are judged by it. |
