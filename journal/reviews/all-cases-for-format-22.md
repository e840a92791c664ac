# All the cases, and what users of 0.5.0 have, on a build with format 22

This is a model's review of a release build of `5e605ce1`. Of the 395 cases in `tests/cases`, 382 held, the known issue showed, and 12 failed. Of the 42 acceptance cases, 38 held.
None showed a loss or a wrong answer. One rescale took twice as long as in 0.5.0, which was [traced later](../rescale-reads.md). Six cases needed mending, two breaks were missing from the changelog, and the crates could not be packaged.

Other work kept the load between 60 and 320 on 32 cores. The clusters' folders were in memory, except for `odd-records-come-back-exactly`.

## How the run went

At first all cases shared one session, and Linux shares processors out by session. So sixteen cases and their compilers together got a few cores. The runner now gives each case a session of its own.
The 150 that had not ended were run in that way, including 14 that were interrupted for it. One of those, `a-catalog-cannot-be-made-to-outgrow-its-record`, had already run out of time once.
Nine cases that held had set no scene at their first try, all in the shared session. Those tries were not traced. In one, `hot-keys-go-on-from-the-last-release`, a worker stayed down for 20 s after a start.

The cases took 25,800 s in all, and 11,400 s of CPU time. So most of them wait, and a fixed 11 at a time wasted the machine. `run --cores` now starts the longest first, and as many as fit by `costs.txt`.
By those costs the whole takes 20 minutes on 32 cores. That is an estimate, since no idle machine was at hand.

## A rescale that has become slower

`rescale-of-a-busy-job-never-ends` was broken: the rescale had not ended after 60 s. That happened twice more at the usual priority, and once to 0.5.0 beside it. At a higher priority it always ended:

| build | folders | seconds |
| --- | --- | --- |
| 0.5.0, lightly optimised | in memory | 24, 20 |
| this one | in memory | 43, 40 |
| this one, with `--io-uring=false` | in memory | 21 |
| this one | on ext4 | 45 |
| this one, with `--io-uring=false` | on ext4 | 29 |

So the difference comes with io_uring, which is now the default. Each of the 64 new tasks reads all of a changelog that grows by 10 MB a second, from one node, and catches up only with what that node can serve beyond 640 MB a second.
A small cost in that node would therefore double the time. That is a guess, and no profile was taken. The 64 restarts that the case counts come in the first second, also in 0.5.0, and are not the old bug.

[Later runs on an idle machine](../rescale-reads.md) showed that io_uring makes no difference, and found another cause.

## Scripts that were outdated

| case | as it came | cause | now |
| --- | --- | --- | --- |
| `stream-write-outlives-its-numbering`, `three-clients-outlive-their-numbering` | No scene: no producer was forgotten. 0.5.0 held the first. | The false clock gained 2 s whenever the log's thread read it. That thread now also reads it to time phases, so the node saw gaps of 4 to 6 s, and took them for pauses. | The clock steps when the thread would wait for events. All six cases that let time pass in this way hold. Unchanged, the first also held when 16 minutes really passed. |
| `one-slow-clock-sets-a-new-shards-time` | No scene, five times of five | It froze a node 0.3 s after starting `shard add`, which now chooses its nodes later. | It freezes the node once the command has sent its choice. It held twice, and is broken on 0.4.0, which has the bug. |
| `a-catalog-cannot-be-made-to-outgrow-its-record` | Broken: a stream could not be deleted. | That stream was never created. A topic now lists the settings that a client made, so this one takes 50 bytes and not 36, and 104,000 filled the catalog. An upgrade adds only one byte to a stream. | It creates 96,000, and sets no scene unless all of those and two wide ones fit. It held. |
| `hung-reads-hold-up-fetches` | Broken: all was read in 2 s, and `status` named no node. | A read that meets the hang takes over 3 s, as in twelve more runs that held. With the node's lead taken away first, the case gave the same failure twice. | It sets no scene unless that node leads a shard. |
| `moved-changelog-is-not-trimmed-after-a-rescale`, an acceptance case | No scene, twice: the log was still growing. | Billing's version 3 keeps its charges for a week. | With `horizon=40s` and the same limit of 1.35, live data peaked at 1.29 and 1.22 times its steady size. That script is now in `tests/cases`. |

## Cases that were starved of processors

None of these was changed.

| case | as it came | evidence |
| --- | --- | --- |
| `hours-of-delay-lose-no-charge-by-default` | Broken: none of 300 late clicks was charged within 15 s. | Its clocks run 30 times as fast. The 100 pairs that need no state were missing too, which points to a task that did not run. With only the task's thread starved, a probe had no row either, and all 300 charges 0.6 s after that ended. Six probes that paused whole processes lost nothing, and six more runs held. The failed run's logs were not kept, so this is not proved. |
| `deleting-other-topics-starves-compaction` | Broken: partitions reached 30 times their live size, where 20 are allowed. | No pass had failed, which was the bug's sign. It ran beside a build in its session. In another session it reached 7. On a core shared with three busy loops it reached 19, its control 13, and the control of 0.5.0 22. |
| `one-hot-impression-id-kills-every-worker` | Broken: 1,379,328 of 2,000,000 rows after 120 s, and no worker killed. | It got 45 s of CPU time in 329 s. In its own session it got 26 s in 28 s, and had all rows after 9 s. |
| `refuses-producers-before-it-reclaims` | No scene: its load fell 90 s behind. | It needs six cores. In a fourth try it got 1.6, and no disk held over 1.2 GiB. At a higher priority it held. |
| `healing-fills-every-disk` | No scene: 266, 144 and 61 MiB of 350 were acknowledged. | Its producer gives up after 1.5 s. In its own session it held. |
| `idle-nodes-keep-a-full-mesh` | No scene: 48 nodes did not settle. | In its own session it held, and so did the acceptance case of that name. |

## Acceptance cases that are still broken

Two need Kafka's new consumer group protocol, which is not built. In `dark-rack-strands-its-clients`, clients at their default settings wait 30 s for a rack that has lost power, where the goal is 1.5 s.
The tasks were taken over in 0.5 s. With the manual's settings for quick failover, the longest wait was 961 ms.

## Data and backups of every release

| what | result |
| --- | --- |
| The kept directories of 0.1.0 and 0.2.0, through `tagline migrate` | Billing went on with the right totals, and knew a repeated click. So did the example jobs with their open windows and timers. |
| Those of 0.3.0, 0.4.0 and 0.5.0, both in place and through `tagline restore` | The same for billing. Such copies were the only backups of 0.3.0. The manual promised this only for the previous release, and now does for all three. |
| The directories and `tagline backup`s of 0.4.0 and 0.5.0, with Rust and SQL jobs, a sink and a compacted topic | All went on. |

## Programs that follow the manual of 0.5.0

That release's own files were run against this build.

| what | result | in the changelog |
| --- | --- | --- |
| The Rust examples of its guide | 22 of 23 passed. The other must let more age pass. | Yes |
| `examples/` | All compile, and `visits`, `unpaid-orders` and `migrate` work. `daily-budgets` cannot upgrade a *new* billing job, which now has version 3. | It was missing. |
| A job that runs `daily-budgets` of 0.5.0, through a rolling upgrade, a rescale and an upgrade to the present example | 60 of 60 clicks were charged once, with one cutoff. The built-in version 3 was not taken for it. | |
| The public signatures of `tagline-stream`, `tagline-billing` and `tagline-migrate` | Three break callers: `Rollout::upgrade`, `Sizes` and `StateArgs::show`. The guide uses none. | They were missing. |
| Its tests of the job API, with that one call mended | 349 of 354 passed. In two, an old event now starts the grace again, and three run in format 20. | Yes |
| Its 79 commands' options, and the metrics that it documents | None is gone. The defaults of `--shards` and `--io-uring` differ, and that of the benchmark's `--grace`. | The first two |
| Its tests of SQL against DuckDB | 4 of 4 passed. One was run again after a path in the copy was mended. | |
| Its tests of the Postgres sink | 67 of 72 passed. One meets the new rule for triggers, one the conversion of old keys, and three the new refusal for unreadable offsets. | Yes |
| Its tests of Kafka clients | 16 of 18 passed. One needs `--take-over`, and one expects transactions to be refused. | Yes |

## Installing

The README's "Use it" was taken from the file and run outside the checkout, with an installed program in place of its first line. It gave the charge and the sum that it shows, with each of these:

- `cargo install --locked --git file://... tagline`, at `fc6c4d96`. With that program, `tagline demo` also found every answer right.
- The packaged crates, unpacked elsewhere and installed as a debug build, with a `[patch.crates-io]` for each in place of a registry.

`cargo package --workspace` had failed, because the crates named each other without versions and were marked as not to be published. Both are changed.
