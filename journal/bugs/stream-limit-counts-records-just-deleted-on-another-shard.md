# A stream's limit counted records that another shard had just deleted

**Found by** an independent test of clients on 2027-01-09, by a model that had not written the code. Its case is `stream-limit-counts-records-just-deleted-on-another-shard`.

**How it showed.** Under a limit of 10 MiB, `DeleteRecords` emptied a partition of 8 MiB, and 8 MiB were then written to a partition on another shard. Retention removed about 3 MiB of those.

**Cause.** A shard's fresh report was added to the others' older ones. The sum was a size that the stream never had.

**Fix.** The collector keeps each shard's recent reports. It picks a moment after which every shard has taken its size, and counts each with the least that it has reported from just before that moment on. A shard is cut only by its part of that surplus. So a stream that has just passed its limit is trimmed up to two rounds later than before, and one that keeps growing is still cut to its limit in each round. No message has changed.

**Test.** `what_one_shard_has_just_deleted_does_not_count_against_what_another_has_got_since` in `crates/controller/src/retention/sizes.rs`, and the case.
