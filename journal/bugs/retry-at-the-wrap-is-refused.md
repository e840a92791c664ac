# A stored batch was called out of order where its producer's numbers had wrapped to zero

**How it showed.** By reading. Sequence numbers wrap after 2^31 records, and a batch may then start exactly at zero. If that batch and the next were stored and their answers lost,
its retry was refused as out of order. This affected franz-go and unknown libraries. The producer was sent to a new epoch, where a batch that may be stored fails.

**Cause.** A batch at zero with a later one stored is taken for the start of [a new count](purged-topic-drops-records.md), because franz-go sends nothing behind its first batch until that is answered. At the wrap it does.

**Fix.** The rule applies only if nothing was stored before that batch in its epoch. The checksum must still match.

**Test.** `a_batch_that_starts_at_zero_because_the_numbers_have_wrapped_is_not_taken_for_a_new_count`.

**Cost.** None.
