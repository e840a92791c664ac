# One Produce, Fetch, CreateTopics or LeaveGroup could hold a node's Kafka thread

**How it showed.** In the case `long-loops-freeze-the-kafka-door`, each of three requests kept a node from acknowledging any record for over 30 s. Two came from
a user with no rights: a Produce and a Fetch for 100,000 partitions of a topic whose name has megabytes. The third asked whether 200,000 wide topics would be
valid. LeaveGroup was found by reading.

**Cause.** The name was hashed once for each partition. Edits that are only judged, or refused, ran one after the other without a pause. Each entry of a
LeaveGroup was looked for among all of the group's members.

**Fix.** Produce hashes a name once. A Fetch with a name of over 512 bytes is invalid, and so is a LeaveGroup with more entries than a group can have members.
Other connections get a turn before each edit.

**Tests.** The case, and `a_leave_of_more_members_than_a_group_can_have_is_refused` in `crates/tagline/tests/kafka/resource_limits.rs`.

**Cost.** None for real clients.

**A later fix.** A long list of edits to judge still kept that thread busy. All such judging on a node now takes at most a quarter of one thread. `crates/kafka/src/duty_cycle.rs` has the test.
