# A node that was drained and asked back elected a laggard on an operator's word

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. This fix was deleted with it.*

**How it showed.** In [a review](../reviews/drains-and-vouches.md), the simulator was made to vouch for sound disks at random. Three runs of 7,500 ended with two histories, all in this way.
A node leaves a shard and deletes its copy, while another voter lags and never hears of that. The drain is undone. The two voters that are up to date then stop, and `status` advises a vouch for the node.
Its disk was neither wiped nor restored, and they are not running, which is all that the guide asks. The shard went on without the records that had been acknowledged since the voter began to lag.

**Cause.** The laggard still took the node for a voter, and won an election with its vote. With its old log the node would have refused, but it had deleted that.
[The earlier fix](vouch-during-a-drain-empties-a-shard.md) refused a vouch for an empty replica only if no peer with entries answered.

**Fix.** An empty replica that knows of no loss refuses a vouch whenever the holders that are silent or damaged could be half of the voters (`Standing::awaits_only_copy`).
Otherwise every commit is on a replica that has answered, and it backs no log that is behind that one's.

**Test.** `a_replica_that_was_drained_and_is_asked_back_does_not_elect_a_laggard_on_an_operators_word`, in `crates/sim/tests/simulator/vouches.rs`, failed before the fix. There is no case.

**Cost.** If those holders are gone for good, one of them must be started on an empty folder and vouched for first, as `status` says. A node that was started with `--force-join` counts as one that knows of no loss.
A shard that was founded with one replica and has grown counts as having one voter, so there a single silent holder is enough for the refusal.
No message or format has changed.
