# A task that keeps restarting never trims its changelog, so each restore is longer (open)

**How it showed.** Seed 53002929 of `simulate state` waits in vain for the job to finish, at `414251b`. It is the only one of 19,800 seeds that ends this way.
The job is slow, not stuck. Given more time as an experiment, it finished 34.4 s after the wait began, where 30 s are allowed, and its output was right.

**Cause.** A replay should be [a small multiple of live state](../state.md). That rests on trims, because a full replay starts at the oldest marker that is retained (`stream/src/worker/replay.rs`).
But an instance asks for its first trim only at its second sweep, after one to two seconds of running (`stream/src/task/pins.rs`). One that ends sooner adds to the changelog and removes nothing.

In this seed, a worker's cache goes on being damaged after the other faults have ended. Three instances in a row each work off some backlog for under a second, and then meet damage. The state is at most 3 MB.

| restore begins at | it replays | the last commit needs |
| --- | --- | --- |
| 6.7 s | 26 MB | 10 MB |
| 13.1 s | 49 MB | 17 MB |
| 24.6 s | 81 MB | 7 MB |

A simulated node serves history at 4 MiB/s, so the last restore alone takes about 20 s. The default for a real node is 600 MiB/s.
The cache is given up at the third strike, so that cause of restarts ends by itself. With others, such as a worker that keeps being killed, the changelog grows for as long as the task commits and no life lasts.

The seed passes at `40ae278`, but the code that sweeps, trims and replays has not changed since. The restores wait for the node's limit on replays, and not for the replicas that are copying meanwhile.

**What was tried.** Nothing was changed. With ten sweeps a second from 11 s on, as an experiment, the second restore replayed 17 slices and not 67, and the job finished after 11 s.
A fix would have each commit name the marker from which a full replay may start, as it does for the recent ones. That changes the format. Trimming as soon as a restore ends would
also do, but would cut off a standby that is a little behind. Neither has been tried. Why a backlog of some thousands of payments makes so much changelog in this seed was not examined.

**Test.** `known_issue_a_task_that_is_restarted_every_second_never_trims_its_changelog`, in `crates/sim/tests/simulator/state.rs`. Its state is two accounts, and its replays grow from 69 markers to 490 in nine restarts.
It first checks that they stay bounded if each life lasts 2.5 s.
