# CI is one queue, and its seeds follow from the code

**Decision.** `.ci/run` is a table of steps, and `.ci/queue` runs it. All that fills every core and depends on no clock runs first, together.
Then the steps with deadlines run side by side, longest first, within a budget of cores. No test, limit or seed was dropped.

## The problem

A full run took 36 minutes on 32 cores. After the builds it had six phases in turn, and most of them mainly waited. [An earlier change](ci-time.md) had overlapped only what it could be sure of.
Each run also drew 2,640 new seeds, and a hang in rescaling showed in 3 of 1,500 seeds of `repartition` and 1 of 700 of `rescale`. So about one change of timing in seven failed CI by chance, and the run before it said nothing.

## Where the time goes

This is the queue's first run, in a fresh copy on a new, idle machine with 32 cores. It took **992 s**. The copy had no history, so it lacks the builds of three earlier releases and the cases that use them.
One case of `cases` failed, for want of such a release. CPU leaves out processes whose parent was killed.

| step | starts at, s | takes, s | CPU, s |
| --- | --- | --- | --- |
| build of the tests | 0 | 368 | 4,809 |
| release build | 0 | 281 | 3,175 |
| installing clients and tools | 0 | 257 | 266 |
| clippy, and then rustdoc | 0 | 384 | 933 |
| ruff and mypy | 0 | 134 | 518 |
| the simulator's seeds | 281 | 247 | 3,351 |
| `jobs`, `simulator`, the store's seeds, doctests | 368 | 84 | 1,712 |
| Postgres | 529 | 389 | 257 |
| chaos, one run at a time | 529 | 300 | 354 |
| the audit's `test_limits` | 529 | 228 | 298 |
| the rest of the audit | 529 | 133 | 750 |
| cases | 661 | 231 | 830 |
| chaos, six runs at a time | 879 | 113 | 916 |
| 24 other steps | | 2 to 195 | 1,430 |

The first part used 88% of the machine, so only less work makes it shorter. The second used a third, which is the slack that tests with deadlines need.

Three changes followed from that run. Postgres's modules now run three at a time. mypy keeps a cache between files, which took it from 518 s of CPU to 85.
And the table has the measured times, by which we expected the second part to take 390 s instead of 463.
It took 489 s in the next run, of 1,053 s in all. That run had more tests, and the audit took 278 s instead of 133, for a reason that was not traced.

## Options

| option | verdict |
| --- | --- |
| Pin each suite to cores of its own | This was the plan, and it would have weakened the tests in silence. Tagline sizes itself by the cores that it sees. On four, `up` makes 2 shards instead of 8, a node has 1 thread for Kafka instead of 4, and chaos sends 10,000 events a second instead of 20,000. So the queue counts cores, and pins nothing. |
| Start a suite as soon as its own build is done | Without pinning it would share cores with the other builds, and its fsyncs would wait for their writes. The simulator fills the builds' idle cores instead, and the queue calls `sync` before the first test with a deadline. |
| `cargo-nextest` | Not tried. It would have to be installed on each new machine, and the suites would still need a queue. One step for each test program does as well, since the longest takes two or three minutes. |
| Keep the tests' folders in memory | Not tried. Without the time that an fsync takes, races would have other windows. |
| Compile the `jobs` tests without optimization | They compile for over 1,000 s of CPU, but run for 593 s even when optimized. |
| No debug information in CI's builds | Taken. A panic names its file and line without it. Its gain was not measured by itself. |

Cases used to take their ports by a rule of their own, which was safe only while they ran alone. They now claim them as all other tests do.

## Seeds

`.ci/seed` takes 48 bits of the hash of `crates`. The simulator, chaos, the audit's short run and the property tests begin there.
Fixed seeds alone would not do, since a change of timing redraws what they do anyway. With the hash, each change still meets new seeds, and a run of a commit predicts the next.
That is exact for the simulator and the property tests. On real processes a seed fixes only the order of faults. `.ci/sweep` goes on drawing random seeds outside CI.

`PROPTEST_RNG_SEED` overrides even a seed that a test sets itself. The tests in `crates/batch/tests` have such a seed, so their step leaves the variable out.

## A quick check for two cores

`cargo quick` builds without optimization, which takes about 600 s of CPU where the tests' usual build takes 4,800. Its tests take about 360 s more.
These were counted in parts on a busy machine, and not timed on two cores. Unoptimized, the whole of `simulator`, `sql`, `controller` and billing's rehearsals would not fit, so it takes a few of the simulator's modules and billing's contract.

## Debug information

Line tables made the release program 424 MB. A release build now has none, keeps its symbols, and is 95 MB. The profile `profiling` has them, and the `Dockerfile` builds that one and moves them to a file of their own.
Cargo's `split-debuginfo` was not taken, because split DWARF leaves the line tables themselves in the program.
