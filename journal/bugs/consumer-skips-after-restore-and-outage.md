# A consumer was sent back to the end of the partition, and not to the cut, if an outage followed a restore

**How it showed.** In run 908 of [the audit](../audit.md#the-tenth-round), librdkafka 2.16 missed 344 acknowledged clicks with no error. In the case
`consumer-skips-after-restore-and-outage`, a restore cuts the log at 100 and it grows to 150. The consumer was sent from 200 to 150 in three of five tries.

**Cause.** The client's trace shows three steps.

1. The first metadata on a new connection makes librdkafka forget its leader's epoch. It then names 0 in its fetches, and not -1, and the door took that for an epoch.
2. A client that named an epoch was let through after two seconds, in which it was assumed to have had metadata. In an outage it has had none.
3. A fetch that was let through marked the partition as served, even if it was answered with `NOT_LEADER_OR_FOLLOWER`. When the consumer did check, a served connection was told the end of the partition.

The first two are enough without an outage, if metadata is slow and the log has grown past the consumer. With the argument `slow`, the case missed 100 of 150 records.

**Fix.** All of it is in `api/fetch/`.

- A partition counts as served only once the connection has carried records of it. Until then the true end of the epoch is told, [once the client has stood still](false-truncation.md).
- A librdkafka that names 0 is refused until it has learnt an epoch, which makes it check.
- Two seconds are enough only for a client that names the epoch in which this node leads. Any other is refused for ten, and both times start again at each fetch that comes while the node does not lead.
  Such a fetch gets `NOT_LEADER_OR_FOLLOWER`, with its hint.

**Tests.** `librdkafka_whose_fetch_gave_it_nothing_is_sent_back_to_the_cut_and_not_to_the_end` in `crates/tagline/tests/kafka/leaders.rs`. In `validation.rs`:
`librdkafka_that_has_forgotten_its_epoch_is_refused_until_it_has_learnt_one`, `an_outage_does_not_count_as_time_to_ask_for_metadata` and
one that had such a consumer served after ten seconds. Each failed under the old rules.

**Cost.** On a new connection, librdkafka reads nothing beyond offset 0 until it has had metadata with an epoch. A client of an unknown name that always names the epoch 0 waits ten seconds, where it waited two.
So does librdkafka 2.6, on each new connection, while it knows a higher epoch from before a restore.
An idle librdkafka may wait half a second more for a check at the same leader. None of this was measured.

**Since then.** The refusal of a client that names another epoch [no longer ends after ten seconds](consumer-skips-after-restore.md), and the last of those tests has gone with that limit. That page says what remains.

**A deadlock in the client.** With this fix and [the next](restore-within-a-second.md), run 908 held 5 times of 6. In one, a librdkafka 2.16.1 consumer stopped reading and hung in `close`, on a healthy cluster.
That has [a page of its own](librdkafka-deadlocks-in-a-check.md).
