# CI overlaps what depends on no clock, and nothing else

[A queue](ci-queue.md) has since replaced these phases.

**Decision.** Lints and the simulator run beside the builds, light suites run beside each other, and long loops over seeds are spread over cores.
No test was dropped or shortened. A full run had taken 41 minutes, and for **400 s of that, a suite that needs about one core had all 32**.

## Where the time went

These are from one run in a fresh clone, on an idle machine. The gains are estimates from that run's log, since no idle machine was free to time each change by itself.

| step | seconds | what held it up | change | expected gain, s |
| --- | --- | --- | --- | --- |
| builds | 465 | the `jobs` tests, see below | no incremental state | 30 |
| `cargo test` | 516 | billing's eleven test programs ran in turn, and so did its model's seeds | one program, and a thread for each seed | 60 |
| lints, simulator, store | 173 | they waited for both builds | each starts when its own build is done | 100 |
| chaos, beside six suites | 461 | waiting, by design | two of those suites now run with the ones below | 45 |
| audit | 319 | `test_limits` took 305, and the next module 151 | that module runs with the two suites below | 150 |
| Kafka's tools, Postgres | 109 + 134 | each had the machine to itself | side by side | 50 |
| cases | 124 | | | |

We expected threads to take the model's 126 s down to 15. But one seed takes 94 s by itself, mostly in replaying changelogs after crashes.

Kafka's tools, Postgres and `test_limits` each used about one core, and passed together on a machine with a load average of 100.
`test_limits` creates a topic of 4,000 partitions 68 times. Creating and deleting it take 0.05 s, and each new librdkafka producer takes 2 s, over half of that on its own CPU.

Billing's tests asked for one more feature of `nix` than the program did. So the first suite to say `cargo build` compiled the program again, on the machine that the chaos suite was using.

## Why the `jobs` tests take so long to compile

We expected one generic function to be at fault, and there is none. The tests define some hundreds of jobs, and each has its own copy of the operators and stores that it uses.
`-Zdump-mono-stats` counts 338,000 functions. The largest of ours, `start_process`, is 1.3% of their size. They take over 1,000 s of CPU, of which 94 s are on the compiler's one main thread.

Compiler settings were tried on the library `billing`, which is one such job. Each is one run, on a busy machine.

| settings | CPU, s | |
| --- | --- | --- |
| as for development | 88 | |
| not incremental | 82 | Taken for the full run. |
| nor any link-time optimization | 67 | Not taken: tests with deadlines would run a slower program. |
| not optimized | 15 | Not taken: the `jobs` tests run for 30 s even when optimized. How long they take otherwise was not measured. |

Running the test binaries side by side would save about three more minutes. It was not done, because the simulator's tests fill every core, and the tests on real processes have deadlines.

## Two tests that had each failed once

Neither failure's output had been kept. A script repeated each test's steps, and found these causes.

**`one_command_restarts_a_secured_cluster…` showed a fault of the system.** On a badly overloaded machine, `tagline recover` said "no node answers" in 15 runs of 50.
It meant to give each node two seconds, but the log's client hangs up on a node that is silent for 320 ms. So a short stall also made a live node count as silent in a survey.
Its questions now linger, as those of `status` do. A new test pauses all nodes for 600 ms. In one more of the 50 runs the first connection timed out, which is as designed.

**`a_node_that_was_never_asked…` was wrong in two ways.**

- It allowed a node fewer than 15 new descriptors, to show that it had not made its own survey of the cluster. Since [relays](cut-links.md) came, calls to the frozen rack also hang at nodes that are drawn at random.
  The count reached 15 in 2 runs of 73. The test now kills the rack once it has its answer, and counts the connections that last. Those are 7 or 8, and 19 after a survey of its own. The limit is now 11.
- Requests within 20 ms share one proof of who leads. Asked 3 ms after the freeze, a node named the frozen leader in 4 runs of 4, and after 20 ms or more in none of 111. The test now waits those 20 ms.

A third cause was found by reading. Python suites took any ports that were free at that moment, and a killed node's port is. They now claim their ports as the Rust tests do.
