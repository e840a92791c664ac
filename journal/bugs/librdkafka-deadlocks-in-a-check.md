# A librdkafka consumer deadlocks if every node seems down while it checks its position

**This is open.** The bug is in the client, and is reported there as [a lock-order inversion](https://github.com/confluentinc/librdkafka/issues/5476).

**How it showed.** In one of six repeats of run 908 of [the audit](../audit.md#the-tenth-round), a librdkafka 2.16.1 consumer stopped reading on a healthy cluster, and hung in `close`.
It loses no records, and a new process reads on.

Later `test_clients_follow_leaders_whose_epochs_went_back_with_a_restore` failed once in CI, where its librdkafka consumer never read the last records. That run kept no stacks. A copy of the test with ten such consumers
and no other clients, on an overloaded machine, stopped 39 of 580 consumers. Under gdb, the main thread of every one of those was in this deadlock. By their traces, the pending check had nearly always been started
by a real change of leader, as it would be with Kafka, and was waiting out the client's reconnect backoff when the client came to count every node as down. Two were alive each time: the nodes were being killed one by one, and the client had not yet reconnected to those that were back.
So a quick rolling restart is enough. [The same client deadlocks against Apache Kafka](../reviews/librdkafka-deadlock-in-tests.md), though less easily, because Kafka restarts slowly.

**Cause.** When OffsetForLeaderEpoch fails with an error that calls for new metadata, the main thread holds the partition's lock and takes the client's. A broker's thread that is being
decommissioned takes them in the other order. Decommissioning itself fails a pending check with such an error, so the two meet. Version 2.16 decommissions all its brokers when it bootstraps again,
which it does when all seem down or none gives metadata. A restore is such a time.

**Whether our answers provoke it.** No answer is needed. In the case, the node is frozen before the check is sent, and the stacks in a repeat under gdb were those that the audit saw.
By the source of 2.15, the `REQUEST_TIMED_OUT` with which a check is [put off](false-truncation.md) does not call for metadata, so it does not take the second lock. `NOT_LEADER_OR_FOLLOWER` does, as from Kafka.
Metadata that leaves out a broker also decommissions it, but librdkafka is told of every node that holds a shard, dead or alive.

We do give it more chances than Kafka would, by how much was not measured. A consumer checks after each new connection, and not only at a new leader. A check that is put off is sent twice.
And a node that is cut off from its peers hangs up, so all may seem down while some are alive.

**Why it is not avoided here.** The checks keep consumers from [skipping records](consumer-skips-after-restore.md), putting them off prevents a false truncation, and hanging up sends clients to
the nodes that can serve them. Without any of these the deadlock would be rarer, but still possible.
Before batches had epochs it could not happen, so that fix brought it in. The fix stays, because a consumer that silently skips records is worse than one that stops.
Nothing less would do: a consumer that ever checks can give up on every node while its check is still queued, and no node has then heard of that check.

**Test.** The case `librdkafka-deadlocks-in-a-check` slows two of the client's threads at their locks, and deadlocked 2.16.0 nine times of nine. Without that slowing, it stopped in 3 runs of 40. It is marked `sometimes`, because it still rests on
timing. The cases install one fixed release of the client. No deterministic test was found.

The tests in `tests/kafka-clients` that kill nodes demanded of the client what no broker can make it do. Each now has a second librdkafka consumer, with the setting below, that must read everything.
The consumer with default settings stays, and is excused only once its main thread has been in one sleep for ten seconds. Their faults, timing and limits are unchanged.

**What a user can do.** With `metadata.recovery.strategy=none` the consumer does not bootstrap again, and the case held. By the report above, `close` can still meet the deadlock.

**In the audit's short run.** Its consumer bootstrapped again about four times in a run, and in one traced run of eleven that failed its pending checks, which is how the deadlock begins. CI therefore makes that run with `--no-rebootstrap`,
which gives its consumers this setting. In six traced runs they then never bootstrapped again, and no check failed in that way. The faults and the judges are the same.
