# After Sarama had read for a group, its successor read the same records again

**How it showed.** A [review](../reviews/committed-epochs.md) had librdkafka, Sarama 1.62 and franz-go take turns in one group, with no fault and no restore.
franz-go reported lost records, went back, and read 600 records a second time.

**Cause.** [Keeping committed epochs](committed-offsets-lose-their-epoch.md) caused it. Sarama takes the epoch from OffsetFetch once, and sends it with every later commit.
It thus committed its own offset with its predecessor's epoch, which looks like a position that a restore has undone. The successor goes back over all that Sarama has read.

**Fix.** No epoch is kept from a connection that calls itself Sarama or gives no name, as Sarama can be set to do (`Library::commits_true_epochs`).

**Test.** `the_epoch_that_sarama_inherits_and_commits_again_does_not_send_its_successor_back` in `crates/tagline/tests/kafka/leaders.rs` failed before the fix.

**Cost.** Those clients' commits cannot be checked after a restore, as none could before.

**What remains.** A library with an unknown name is believed, since it may be a renamed franz-go or librdkafka. So is an application that changes the offset in what OffsetFetch gave it, and commits that.
