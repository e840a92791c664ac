# A consumer that ran through a restore skipped records with no error

**How it showed.** In `consumer-skips-after-restore`, a consumer has read 200 charges, of which the backup has 100. After the restore 150 more are written. It went on
from offset 200, and missed 100.

**Cause.** Batches had no leader epoch, so clients never checked whether the log had been truncated.

**Fix.** A batch's epoch is the second of its stamp, and if the log has no batch of that second, OffsetForLeaderEpoch finds where it would be.
If it has one, [the answer is the log's end](false-truncation.md). Terms would not do: they repeat after a restore,
and start again when a partition moves. Leaders' epochs are now above 2^30, so that none is lower than a batch's.

Clients check only when they see a new leader's epoch, and a restored cluster often has the same one. So fetches on a new connection are refused with
`FENCED_LEADER_EPOCH` until the client has checked or has had reason to (`api/fetch/validation.rs`). That begins once a second process has been the controller.

**Test.** `test_consumers_that_sleep_through_a_restore_go_back_to_where_it_cut_the_log` in `tests/kafka-clients`, with librdkafka, Java and franz-go.

**Cost.** Consumers make one more request after each change of leader. On a new connection, one that starts beyond offset 0 may wait up to two seconds. Neither was measured.

**What remains.** Clients that use Fetch 11 or older, such as kcat, are not made to check (`known_issue_a_consumer_with_an_old_version_of_fetch_skips_after_a_restore`). Committed offsets have no epoch, so a consumer that commits an undone
position and exits before it has checked hands that position on. A client that names its old epoch and gets no metadata for two seconds is served unchecked.
