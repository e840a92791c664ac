# An expired last tombstone made consumers loop or stick

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `expired-tombstone-loops-and-sticks-consumers`.

**How it showed.** kafka-go read the partition again without end, and KafkaJS stuck.

**Cause.** Only a batch without records could take a consumer past the gap, and those libraries mishandle one.

**Fix.** A copy's last record stays until another follows, and a fetch in a gap gets the next record.

**Test.** `a_last_tombstone_stays_until_a_record_follows_so_that_no_consumer_needs_an_empty_batch`. `survivors_keep_their_offsets_and_times_and_tombstones_go_when_theirs_is_up` now writes a record before it expects the tombstone to go, and refuses empty batches.
