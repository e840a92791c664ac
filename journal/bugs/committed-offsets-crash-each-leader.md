# Committed offsets could take all the memory of each coordinator in turn

**How it showed.** In the case `committed-offsets-crash-each-leader`, a user who could only read one stream committed offsets for its 400 partitions in thousands of groups. The coordinator went past 2.5 GiB, and so did each node that took over from it.

**Cause.** The number of groups had a limit, but their size had none. A snapshot also copied all of them at once, and then encoded that copy.

**Fix.** The offsets of a shard's groups may take 256 MiB, by an estimate of their memory. A commit that would add more gets `INVALID_COMMIT_OFFSET_SIZE`. One that only moves existing offsets is always taken, and the last quarter is kept for small groups. A snapshot is written in pieces of about 4 MiB, with commits served between them, and the log is trimmed only after the last piece.

Members' metadata and assignments had the same flaw, with a limit for each group only, and now share another 256 MiB.

One user could still use up any of these limits, or the number of groups, and so shut all others out. The journal now records who founded each group, and a user who holds under a sixteenth of a limit may go beyond it. All such users together get a quarter more.

Five users together could use that up too. So half of it is now divided equally among the accounts, and the test in `crates/kafka/src/groups/quotas.rs` has all the others take what they can.

**Test.** `crates/kafka/src/groups/size_tests.rs`.

**Cost.** A shard holds about 1,200,000 offsets of large groups, and about 200,000 ordinary members. The journal has one more kind of change, in format 17. Any client of a cluster that is not secured can still use up the room. Nothing tells its clients apart, and each may delete the others' groups anyway. One group is never split between pieces.

**What cannot be fixed.** Without logins, a share for each address does not protect a client, because any other may commit to its groups and so fill its share.
Two expected failures in `size_tests.rs` show it: `known_issue_a_client_without_a_login_can_use_up_the_room_for_groups` and `known_issue_a_share_for_each_address_would_not_protect_a_client_without_a_login`.

**The argument was checked** by a separate review, and holds. Without logins one client can send exactly what many honest ones would, so any finite room is either used up or refused to those.
