# Work that was taken out again

Commit `4107e49` holds rescaling, evolving state, rolling upgrades, backups, new addresses, retiring shards and a round of speed work, all as one commit on top of `76aff74`.
The next commit puts the tree back. That work added features while known bugs lost acknowledged data, and three of its long runs stalled for a reason that was never found.

Its journal and its tests' names were read for bugs that `76aff74` has too. Its code was only sampled, so a fix that it made without a word may have been missed.

| what it found | what became of it here |
| --- | --- |
| After damage, a value log's next segment could get a number that a replayed pointer named. | Carried over, with its test. |
| `clock accept` took a clock that had gone back since the operator saw it. | Carried over, with its test. |
| The simulator's check of time took a record in doubt for one that was acknowledged. | The check was replaced. |
| `up` could start a new node before any founder listened. | [Fixed](bugs/up-resumes-with-more-log-nodes.md). |
| The probe of stored types could not see past a type that refuses every made-up value. | It is the bug `upgrade-accepts-a-changed-type`. |
| A shuffle carried watermarks only if something behind it asked for them. | It is the bug `watermark-never-comes-after-a-shuffle`. |
| One impression released all of its waiting clicks in one step. | It is the bug `one-hot-impression-id-kills-every-worker`. |
| Long runs on one machine stalled. | Not traced. The case `refuses-producers-before-it-reclaims` may be the cause. |
| With packet loss on all links, one node is blamed by chance and hands over its leads. The test in `degraded_nodes.rs` allowed that. | [Carried over](proving-loss.md), with its strict test. |
| Scraping the controller's node keeps idle shards awake. `test_idle` avoids that. | It breaks no promise, so it was left. [monitoring.md](../docs/monitoring.md) says that a scrape costs a few commits. The change there answered questions about lag without a commit, which saves only those. |
| State that was written in large markers is mostly read at a takeover. `test_large_state` avoids that. | Not carried over. It costs time, and no answer. The takeover's fix needs subscriptions to ranges of bytes, and [architecture.md](../docs/architecture.md) states the cost. |
| The judge in `bench/fleet` excuses every lost charge once one impression was slow. | Carried over, with its test. The judge proves each lost charge from the input partitions (`bench/fleet/lateness.go`). |
| A node hung up on requests for metadata for ever while the five nodes with the next ids were frozen. | Tried here with eleven nodes, and the node answered. It needs the surveys that the commit added. |
| A mixed producer switched off the throttle on bulk, a leader short of CPU was taken for one with a slow disk, clients dialled dead nodes too often, and a restarted node cost franz-go seconds. | These are matters of speed, and were left. |

The other bugs in its journal were in the features themselves.
