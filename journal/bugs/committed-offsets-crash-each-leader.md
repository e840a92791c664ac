# Committed offsets could take all the memory of each coordinator in turn

**How it showed.** In the case `committed-offsets-crash-each-leader`, a user who could only read one stream committed offsets for its 400 partitions in thousands of groups. The coordinator went past 2.5 GiB, and so did each node that took over from it.

**Cause.** The number of groups had a limit, but their size had none. A snapshot also copied all of them at once, and then encoded that copy.

**Fix.** The offsets of a shard's groups may take 256 MiB, by an estimate of their memory. A commit that would add more gets `INVALID_COMMIT_OFFSET_SIZE`. One that only moves existing offsets is always taken, and the last quarter is kept for small groups. A snapshot is written in pieces of about 4 MiB, with commits served between them, and the log is trimmed only after the last piece.

**Test.** `crates/kafka/src/groups/size_tests.rs`.

**Cost.** A shard holds about 1,200,000 offsets of large groups. The format is unchanged.

**What remains.** The limit is for each shard and not for each user, so one user can take the room that others' new offsets need, until its groups are deleted. One group is never split between pieces. Members' metadata and assignments have a limit for each group but none for all groups together, which `known_issue_the_members_of_all_groups_have_no_limit_together` shows.
