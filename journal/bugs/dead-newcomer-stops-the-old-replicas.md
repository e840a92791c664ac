# After a power cut, all three replicas waited for a dead node that had never had a vote

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. It ends the wait that remains.*

**How it showed.** In `dead-newcomer-stops-the-old-replicas`, a node joins and dies before it has become a replica. The three others then lose power. They came back, and elected no leader.

**Cause.** A [returning replica](../returning-replicas.md) waited for every node that the topology wants, since its disk might have forgotten that the newcomer was given a vote.

**Fix.** A vote is given by an entry that a majority of the voters have stored, so with a minority of old disks, one of them still has it. Each answer to a poll now names the voters of the entries that
are stored and not yet applied. If every voter that anybody knows of has answered, from a log that is neither empty nor damaged, no silent node has a vote, and the poll ends (`node/src/replica/rejoin/poll.rs`).

**Tests.** `after_a_power_cut_the_voters_do_not_wait_for_a_newcomer_that_never_had_a_vote`, in `crates/sim/tests/simulator/membership_changes.rs`. The test after it shows that they do wait if the newcomer had one.

**A bug in the first fix.** When the control shard grows from three replicas to five, two old disks are a minority of the five, and yet a majority of the three. With a third replica that had lagged,
they went on as the old group, and acknowledged records were lost. They did not even wait for a newcomer that was alive. Now the rule applies only if a majority of the voters is at least half of the shard's holders,
and only after the newcomers have had 300 ms to answer. The tests are `two_old_disks_of_five_do_not_go_on_with_a_laggard_as_the_three_that_they_once_were` and the one after it.

**Cost.** An answer to a poll has one more field. If half of a moving shard's holders are rolled back to before the move while the newcomer is silent, they no longer wait for it. That is more than the minority that is promised.

**What remains.** If power fails while three voters have two newcomers, and one of those stays away, an operator must vouch. The others cannot tell that from the run above.
See `known_issue_after_a_power_cut_three_voters_wait_for_one_of_two_newcomers`, which also shows that a vouch ends the wait and loses nothing.
