# A group's description named a hidden stream

**Found by** a test of the clients, once.

**How it showed.** A user who could use a group was shown, by DescribeGroups, the name and partitions of a stream that another member read and over which the user had no right.

**Cause.** The coordinator passed on each member's subscription and assignment as opaque bytes.

**Fix.** Unless the user has a right over all streams, both are written anew with only the streams that the user may know of (`kafka/src/groups/consumer_protocol.rs`).
The assignor's data and the fields of later versions are left out, because they can name streams too.

**The leader.** A user who joined the group and became its leader was still sent every subscription. The leader computes all assignments from them.

| Option | Verdict |
| --- | --- |
| Cut the subscriptions down, as in a description | A member would silently get none of its partitions, and the rewriting would hide which it still owns. |
| Refuse a member that may not know of all the group's streams | It refuses groups that work, and the result depends on who came first. |
| **Elect a member that may know of them all** | Chosen (`kafka/src/groups/visibility.rs`). A stream that a member names itself is no secret from it, so a group of equal subscriptions is never affected. |

If no member is fit, the usual one leads, and the members whose streams are hidden from it get `GROUP_AUTHORIZATION_FAILED`. Such a group did not work before either, since the leader is refused those streams' metadata.
Rights come with each join, and only a member that has just joined is told of the others, so nothing more is logged.

Reading found two more ways, both through ids that a description shows. A user could give the leader's member id or instance id and be answered at once, which now causes an election.
And SyncGroup with another's id gave that member's assignment, which is now cut down as in a description.

**What stays opaque.** Groups of other protocols than the consumers' are shown whole. The leader gets the assignor's data and the list of owned partitions unchanged, and those can name a stream that a member has just stopped reading.

**Tests.** Both in `crates/tagline/tests/security/groups.rs`, and the last three in `kafka/src/groups/tests.rs`.

**Cost.** Such a user no longer sees the members' racks or their assignor's data.
