# Review: what the names of `node` and `store` tell a newcomer

This is a model's review. It was given only the list of files in `crates/node/src` and `crates/store/src`, and wrote down a guess for each of 102 files
(all but `lib.rs`, `mod.rs` and tests). It then scored itself against each file's opening comment.
**It got 82 right, 11 half right and 9 wrong.** Eight of the nine were renamed. The new names have not been tried on another reader.

## Wrong

| name | the guess | what it is | new name |
| --- | --- | --- | --- |
| `node/recoveries.rs` | Limits how many replicas recover at once | The node's part in an operator's `tagline recover` | `forced_recovery.rs` |
| `rejoin/recovery.rs` | Catches up an old or empty disk | A replica's part in the same | `forced_recovery.rs` |
| `backup/copied_directory.rs` | Detects a folder that was copied from another node | Reads a stopped node's folder | `cold_copy.rs` |
| `replica/offline.rs` | A replica that is offline | Applies a stopped replica's log without Raft | `offline_apply.rs` |
| `clock/intake.rs` | Takes in peers' clock readings | Notes when producers were refused, to answer ticks | `tick_answers.rs` |
| `catch_up/awaited.rs` | Pages that were asked for and have not come | A copy that commits are waiting for | `urgent_copy.rs` |
| `repair/lost_slices.rs` | Fetches damaged data again | Damage that no peer can mend | `unrepairable.rs` |
| `store/file_pool.rs` | A cache of open files | Free space, and files that wait for reuse | `file_reuse.rs` |
| `disk_full/awaited_input.rs` | Input that waits for room | Input that a job waits for, and that a full disk still takes | Kept, since no short name was clearer |

The worst was *recovery*, which meant both the store's opening after a crash and an operator's giving up of disks.

## Half right

The guess had the subject, but not the point.

| name | what the guess missed |
| --- | --- |
| `deferred_answers.rs` | They wait for a packet to share, and not for a commit. |
| `push_limit.rs` | It limits packets, and not bytes. |
| `health/load.rs` | It excuses slow syncs on a busy node. |
| `peer/processes.rs` | It stops two processes from acting as one node. |
| `rejoin/cold_start.rs` | It marks where a restore may have happened. |
| `write/expiry_check.rs` | It is about holds. |
| `write/follower_lag.rs` | It reports who lags, and is not backpressure. |
| `write/replication_waits.rs` | Queries wait, and for every voter. |
| `store/direct_write.rs` | It is a commit that does not block. Direct I/O itself is in `disk/direct.rs`. |
| `store/query.rs`, `store/reads.rs` | They are divided by thread, and not into index and data. |

## One click and one takeover

These were followed by the names of files and functions and by opening comments, and then compared with `docs/architecture.md`.

**The click.** `kafka/api/produce`, `accumulator`, `node/requests.rs`, `write/proposals.rs`, `write/ready.rs`, `store/wal.rs`, `read/subscriptions.rs`,
`worker/running_task.rs`, `billing/join.rs` and `billing/ledger.rs` are each where one would look. The state machine that applies an entry is not: it is in `log/shard`, beside the client, and not in `node`.

**The takeover.** `controller/liveness.rs`, `task_placement.rs` and `worker/changelog_reader.rs` are plain. But neither of the two files named `takeover.rs` is on the way: one is a rescale's and one is a sink's.
The takeover itself is the `State` of `worker/runner/mod.rs`, and `runner` is hard to tell from `running_task`.

Types were renamed, but many variables still have the old words: `link` for a `TaskSession`, `duty` for an `AssignedTask`, `replay` for a `ChangelogReader`. That is not mended.

In the document, 18 paths lacked their crate and two named a crate that no longer has the file. They are mended.
