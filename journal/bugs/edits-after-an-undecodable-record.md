# A controller went on confirming edits behind a record that nobody could decode

**How it showed.** By reading, in a [review](../reviews/undecodable-records.md). Behind such a record, an edit was in the log but could be read only from the controller's memory.
The next snapshot was at least 64 KiB of changes away, which on a quiet cluster is for ever. So the next election, however much later, left the cluster without a controller.
And if the controller's node died before its peers had asked it, they never learned of a confirmed edit, and would go on admitting a user who had been removed.

**Cause.** The controller did not know that its own node could not read the log.

**Fix.** When its node meets such a record, the controller writes a snapshot at once (`controller/src/agent/requests.rs`). It writes one for each gap, so a snapshot that is itself undecodable starts no loop.
A gap is known by the stamp of its first bad record. At first it was only a flag, which hid a second gap if that was read together with the snapshot for the first.

**Test.** `a_controller_that_outlives_an_undecodable_record_leaves_its_edits_to_the_next`, in `crates/tagline/tests/control/undecodable.rs`. Without the fix no snapshot comes. The login was not tested.
`a_new_gap_is_reported_even_if_it_is_read_together_with_the_snapshot_that_ends_the_last`, in `controller/src/agent/catalog_follower.rs`, is for the second gap.

**Cost.** One snapshot.

**What remains.** A controller that is replaced between the record and that snapshot still [has no successor](undecodable-record-stops-work.md).
An edit that it confirmed in that moment could reach no other node. So an edit is now confirmed only once the controller's node has read it back from the log, which behind such a record takes the snapshot
(`an_edit_is_confirmed_only_once_the_log_is_readable_up_to_it`). That adds one local delivery to each edit.
