# A gap in offsets misled consumers

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `sarama-skips-new-records-after-a-restore`.

**How it showed.** A Sarama group skipped all 100 records that were written after a restore. In `kafka-go-reads-everything-again-after-a-restore`, a group read 100 records about 4,500 times. In `reader-never-reaches-the-end-after-a-quick-recovery`, a consumer got no EOF in 30 s.

**Cause.** A partition's ends were given on the far side of a gap. Sarama took its committed offset for expired, and only an empty batch could take a consumer to the end.

**Fix.** Both ends are given on the near side, and a fetch inside the last gap waits. No library has to be recognised.

**Test.** `offsets_and_fetches_agree_with_a_model_through_deletions_moves_and_jumps`.

**A later find, by reading.** A running Sarama commits its old position after the restore, which lies in the last gap and so beyond the latest offset. It would then start afresh by `Consumer.Offsets.Initial`.
OffsetFetch now gives such an offset as the gap's start, to every client that is not known to go by its fetches alone (`an_offset_that_was_committed_in_the_last_gap_is_not_given_back_beyond_the_latest`).
A program that keeps its offsets elsewhere gets `ErrOffsetOutOfRange` from `ConsumePartition` until the partition has a new record. One latest offset cannot lie on both sides of the gap, and the far side makes other readers loop or wait for ever.

**Last offsets without records.** A tail that an operator had given up, or a copy whose last tombstone an earlier release had dropped, still got an empty batch, which sends kafka-go back to the beginning.
Such a fetch now gets no batch, and its own offset as the end. Only libraries that are known to pass an empty batch still get one, so that their positions reach the latest offset.
`tests/kafka-clients/test_gaps.py` reads every kind of gap through nine libraries.
