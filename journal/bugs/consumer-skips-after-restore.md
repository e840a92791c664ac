# A consumer that ran through a restore skipped records with no error

**How it showed.** In `consumer-skips-after-restore`, a consumer has read 200 charges, of which the backup has 100. After the restore 150 more are written. It went on
from offset 200, and missed 100.

**Cause.** Batches had no leader epoch, so clients never checked whether the log had been truncated.

**Fix.** A batch's epoch is the second of its stamp, and OffsetForLeaderEpoch finds the first batch of a later second.
librdkafka is told that only [once it has stood still](false-truncation.md). Terms would not do: they repeat after a restore,
and start again when a partition moves. Leaders' epochs are now above 2^30, so that none is lower than a batch's.

Clients check only when they see a new leader's epoch, and a restored cluster often has the same one. So fetches on a new connection are refused with
`FENCED_LEADER_EPOCH` until the client has checked or has had reason to (`api/fetch/validation.rs`). That begins once a second process has been the controller, or [the node has restarted](consumer-skips-after-restore-without-controller.md).

**Test.** `test_consumers_that_sleep_through_a_restore_go_back_to_where_it_cut_the_log` in `tests/kafka-clients`, with librdkafka, Java and franz-go.
In `consumers-skip-after-a-snapshot` the same three meet a cut within the second of their last batch.

**Cost.** Consumers make one more request after each change of leader. On a new connection, one that starts beyond offset 0 may wait up to two seconds. Neither was measured.

**A second fix.** Only clients with Fetch 12 or later were made to check. Java from 2.4 and librdkafka from 2.1 know epochs and use Fetch 11, so the door now goes by the
library's name and version. A client with an unknown name, which may be franz-go, is refused once if it names an epoch. librdkafka 2.3 was tried in the case above, and the test is
`a_consumer_that_knows_epochs_checks_whatever_its_name_and_its_version_of_fetch`.

**A third fix.** A librdkafka with another name and version was refused at most once, and did not check if the leader's epoch was the one that it knew. A client with an unknown name is now treated
as librdkafka is, unless it opens its connection as franz-go does, with the correlation id 0. franz-go is spared because it ignores metadata without epochs, and would be slow to find new leaders. The tests are
`a_librdkafka_that_hides_what_it_is_checks_too` and the case `renamed-consumer-skips-after-restore`, in which librdkafka 2.6 skipped a record. It costs an unknown client that knows no epochs, numbers its requests from 1 and uses Fetch 9 or later
ten seconds at each new connection on which it starts beyond offset 0.

**What remains, and why no fix is possible.** A client that knows no epochs, such as kcat with librdkafka 2.0, sends only an offset. Take two runs in which a restore cuts the log at 100,
and it then grows to 250. In one the consumer had read the undone log up to 200, and slept since. In the other it has read the restored log up to 200 from a node that then died.
The new leader gets the same fetch at 200 in both. The first needs to go back, and the protocol's only means is `OFFSET_OUT_OF_RANGE`, at which the second would jump to the end and lose records.
Only a gap in the offsets after every restore would tell them apart, and offsets are promised to have none. See `known_issue_a_consumer_that_knows_no_epochs_skips_after_a_restore`.

Committed offsets have [a page of their own](committed-offsets-lose-their-epoch.md). A client that names its old epoch
and gets no metadata for ten seconds while its leader is up is served unchecked, or after two if the restored leader has that same epoch
(`known_issue_a_consumer_that_gets_no_metadata_for_ten_seconds_skips_after_a_restore`).
librdkafka 2.6.1 is in that position even with metadata: its trace shows that it ignores metadata without epochs, so it checks only if the restored leader's epoch is higher than the one that it knew.
`renamed-consumer-skips-after-restore` therefore fails about every other time. Other versions before 2.16 were not traced. See `known_issue_a_consumer_that_never_forgets_skips_if_the_restored_leader_has_its_old_epoch`.
No fix was tried; one would have to make leaders' epochs rise across a restore.
Two later bugs have pages of their own: [an outage after the restore](consumer-skips-after-restore-and-outage.md), and [a restore within one second](restore-within-a-second.md).
