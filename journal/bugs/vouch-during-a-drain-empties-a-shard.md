# A replica that had never received its shard elected itself on an operator's word

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. This fix was deleted with it.*

**How it showed.** In `vouch-during-a-drain-empties-a-shard`, a shard with one copy is moving back to the node that founded it, when the other node crashes.
`status` advised vouching for the founder, which then led with an empty log, and the records were lost.

**Cause.** An empty replica takes the founders for the voters. Only its poll kept it from campaigning, and vouching ended the poll. A replica that had replayed
part of the log could believe in a group of the past in the same way.

**Fix.** Vouching does not end the poll of an empty replica while only a silent node can have the shard (`Standing::awaits_only_copy`). `status` names the
node to bring back and no longer advises vouching, and `tagline node vouch` fails with the reason. Once a group has changed, an empty replica always starts
from a snapshot, so it never believes in a membership from before it was added.

**Test.** `a_founder_that_is_getting_its_shard_back_does_not_lead_on_an_operators_word` in `crates/sim/tests/simulator/returning.rs`.

**Cost.** If the only copy is gone for good, its node must be started on an empty folder before the shard can go on.
