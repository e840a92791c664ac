# A removed user kept access at nodes that were cut off

**Found by** reading, after [an earlier fix](restarted-node-denies-a-topic.md).

**How it showed.** `tagline user remove` succeeded although most of a data shard's nodes had not heard of it. Those could go on serving the user.

**Cause.** Logins use each node's own copy of the catalog, and the edit was confirmed as soon as the control shard had saved it.

**Fix.** The controller now asks every node for the version of its catalog. It confirms a removal, a revoked right or a new password only once the nodes that lack it are no shard's majority.
It waits a further moment, up to 250 ms in all, for the rest. Otherwise the edit stays saved, and the command fails and names the shard. Users who change their own accounts are answered at once, because their connections are about to close.

**What cannot be fixed.** A node that is cut off sees just what it would if the control shard were down and nothing had changed. Logins, producers and consumers are promised to work then, so a lease on the catalog would break that promise.
Such a node therefore still takes the old password, and shows its old lists of streams and jobs. It serves no records without their shard's majority, and that was so before.

A review asked whether a node that reaches no shard's majority could at least refuse logins. It cannot refuse administrators: `status` and `recover` must log in at just such nodes, when the majorities are gone for good.
It could refuse other users, but that would hide nothing. The node applies the catalog's changes in order, so a copy that still has the account is from before the removal. It lists only what the user was
then allowed to list, and could have saved. It serves no record and takes no edit, since both need a majority. A refusal would also do harm, because Kafka's clients take a failed login for final.

**Test.** `a_removal_is_not_confirmed_while_the_majority_of_a_shard_has_not_heard_of_it`, in `crates/tagline/tests/security/revocations.rs`, and the test in `crates/controller/src/agent/revocations.rs`.
The case `removed-user-keeps-access-at-a-cut-off-node` tries six ways to records at a single node that is cut off. It holds on the last release too.
The login itself has the expected failure `known_issue_a_node_that_hears_of_no_removal_accepts_the_user`, in `crates/security/src/authenticator.rs`.

**Cost.** While a shard has lost its majority, these commands report a failure, although every node that can be reached goes by the edit.

**The argument was checked** by [a separate review](../reviews/archives-schemas-and-transactions.md#the-arguments-that-no-fix-exists), and holds for logins.
