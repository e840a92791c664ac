# A librdkafka consumer deadlocks if it loses every node while it checks its position

**This is open.** The bug is in the client, and is reported there as [a lock-order inversion](https://github.com/confluentinc/librdkafka/issues/5476).

**How it showed.** In one of six repeats of run 908 of [the audit](../audit.md#the-tenth-round), a librdkafka 2.16.1 consumer stopped reading on a healthy cluster, and hung in `close`.
It loses no records, and a new process reads on.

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

**Test.** The case `librdkafka-deadlocks-in-a-check` slows two of the client's threads at their locks, and deadlocked 2.16.0 nine times of nine. Without that slowing, it stopped in 3 runs of 40. It is marked `sometimes`, because it still rests on
timing. The cases install one fixed release of the client. No deterministic test was found.

**What a user can do.** With `metadata.recovery.strategy=none` the consumer does not bootstrap again, and the case held. By the report above, `close` can still meet the deadlock.

**In the audit's short run.** Its consumer bootstrapped again about four times in a run, and in one traced run of eleven that failed its pending checks, which is how the deadlock begins. CI therefore makes that run with `--no-rebootstrap`,
which gives its consumers this setting. In six traced runs they then never bootstrapped again, and no check failed in that way. The faults and the judges are the same.
