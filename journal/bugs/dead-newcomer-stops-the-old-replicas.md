# After a power cut, all three replicas waited for a dead node that had never had a vote

**How it showed.** In `dead-newcomer-stops-the-old-replicas`, a node joins and dies before it has become a replica. The three others then lose power. They came back, and elected no leader.

**Cause.** A [returning replica](../returning-replicas.md) waited for every node that the topology wants, since its disk might have forgotten that the newcomer was given a vote.

**Fix.** A vote is given by an entry that a majority of the voters have stored, so with a minority of old disks, one of them still has it. Each answer to a poll now names the voters of the entries that
are stored and not yet applied. If every voter that anybody knows of has answered, from a log that is neither empty nor damaged, no silent node has a vote, and the poll ends (`replica/standing.rs`).

**Tests.** `after_a_power_cut_the_voters_do_not_wait_for_a_newcomer_that_never_had_a_vote`, in `crates/sim/tests/simulator/regrouping.rs`. The test after it shows that they do wait if the newcomer had one.

**Cost.** An answer to a poll has one more field. If a majority of the voters are rolled back to before a move while the newcomer is silent, they no longer wait for it. That is more than the minority that is promised.
