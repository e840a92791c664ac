# Offsets that were deleted after their transaction's commit came back

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** `OffsetDelete` succeeded, and 5 of 5 offsets were there two seconds later. `DeleteGroups` gave `NON_EMPTY_GROUP` for 5 of 5 empty groups.

**Cause.** A group learns of a commit only when it catches up, and only `OffsetFetch` made it do so.

**Fix.** All three requests reach the coordinator through `settled_coordinator`, which catches up first. A deletion also takes its partitions out of pending offsets, as a plain commit does.

**Tests.** The case, `offsets_that_are_deleted_just_after_their_commit_stay_deleted` and `a_deleted_offset_is_not_brought_back_by_a_transaction_that_had_sent_it_before`.
