# A group's description named a hidden stream

**Found by** a test of the clients, once.

**How it showed.** A user who could use a group was shown, by DescribeGroups, the name and partitions of a stream that another member read and over which the user had no right.

**Cause.** The coordinator passed on each member's subscription and assignment as opaque bytes.

**Fix.** Unless the user has a right over all streams, both are written anew with only the streams that the user may know of (`kafka/src/groups/consumer_protocol.rs`).
The assignor's data and the fields of later versions are left out, because they can name streams too.

**What stays open.** A user who joins the group and becomes its leader is sent every subscription. The leader computes all assignments from them, so one that was cut down would leave a member without its partitions, or hide which it still owns. No fix for that was tried.
Groups of other protocols than the consumers' are opaque, and are shown whole.

**Tests.** `a_groups_description_names_only_the_streams_that_its_user_may_know_of`, and the expected failure `known_issue_a_groups_leader_is_told_what_every_member_subscribes_to`, in `crates/tagline/tests/security/groups.rs`.

**Cost.** Such a user no longer sees the members' racks or their assignor's data.
