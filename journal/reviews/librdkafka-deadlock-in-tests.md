# The tests that now excuse librdkafka's deadlock

A review, by a model that did not write it, of the change that lets a librdkafka consumer at its defaults [deadlock](../bugs/librdkafka-deadlocks-in-a-check.md) in four tests of `tests/kafka-clients`, and adds one that may not.

**The verdict is that the change is sound.** The old tests asked for something that Kafka does not give either. The new ones are as strict, but for the gap named below. The bug's first account of when it strikes was wrong.

## Was the old test wrong?

Yes. All 39 stacks from the copy of the test have the main thread in `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, and a broker's thread in `rd_kafka_broker_fail`.
The failure in CI kept no stacks, so that it was this deadlock is an inference from its symptom.

**None of the 39 happened at the restore, or with all nodes down.** By the times in the traces, all happened among the six kills of one node each, and 35 at the fourth. One trace was read in full:

1. Node 2 is killed and returns. The client has no need of it, so it does not reconnect, and still counts it as down.
2. Node 3 is killed, and node 2 takes over its partitions. The client queues its checks for node 2, behind a reconnect backoff of 1.3 s.
3. Node 3 returns, and node 1 is killed. Two nodes are alive, but the client counts all three as down, bootstraps again, and fails its queued checks.

So a quick rolling restart is enough. But no answer of ours is involved: the checks follow a true change of leader, and are never sent. A broker could prevent them only by hiding leader epochs, and then
consumers [skip records](../bugs/consumer-skips-after-restore.md). We found no sound fix in Tagline.

**The same client deadlocks against Apache Kafka 4.4.0**, with the same stacks. Kafka takes far longer than a second to restart, so the test's own schedule cannot be played there. These were, each with three brokers,
a session timeout of 3 s, and librdkafka 2.16.1 at its defaults:

| schedule | consumers | deadlocked |
| --- | --- | --- |
| One broker is killed and returns, leaders go back, and all are killed within a second | 60 | 0 |
| The brokers are killed two seconds apart, with leaders spread evenly | 208 | 0 |
| The same, where the second leads nothing until the first is killed, as in the trace above | 135 | 4 |

In the second schedule most consumers did fail a queued check, but won the race. Others had their locks slowed: none of 12 deadlocked in the second, and 3 of 15 in the third. The machine was overloaded, so these are not rates.
Tagline's quick restarts do make the deadlock easier to meet, since with Kafka's a client has time to reconnect between two kills.

## Is the new test as strict?

Faults, timing and limits are unchanged. Java, franz-go and kcat have no excuse. The added consumer is the same library, and has none. The consumer at its defaults must still read everything unless it has deadlocked, and where a test compares rows, those that it did read must be right.
The four tests passed once for this review.

## Can the excuse hide a fault of ours?

A cluster that merely gives no answers does not earn it. Four consumers were watched while the cluster was idle for 20 s, frozen for 70 s, without a majority for 30 s, and dead for 30 s.
The longest sleep of a main thread was 0.49 s, where the excuse needs ten. A consumer that was itself stopped did not earn it either. One that skips records, or stays on the wrong node, has a main thread that runs, and fails as before.

Two things could be hidden.

- The excuse covers any deadlock of the main thread, however often it comes. If a change of ours made this one certain, or provoked another that needs a second bootstrap, the tests would only print a line.
- It trusts `voluntary_ctxt_switches` in `/proc`. In a sandbox that leaves that number at zero, any stall of ten seconds would be excused. The added consumer would still have to read everything.

No bug was planted in the nodes to see the new tests fail.

## The audit in CI

`.ci/suites/audit` kills all nodes under librdkafka consumers in its own process, where one that has deadlocked hangs in `close`. That did happen to a longer run of [the twelfth round](../audit.md#the-twelfth-round).
The short run now has `--no-rebootstrap`, which this review also read. It gives the setting only to consumers that fetch, and excuses nothing. The other consumers never check a position.
What CI gives up is a reading consumer's second bootstrap under the audit's faults. The tests above still have one.

That left one test in CI that kills nodes under fetching consumers: the stable group of `test_small_print`, which kills each node in turn and then all. It now has the same setting, with the same faults and demands.
