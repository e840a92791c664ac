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

**A fourth fix.** Before 2.8, librdkafka ignores metadata without epochs, and checks only when it is told a higher epoch than it has ever known. A restored leader seldom has one, so the client was
served unchecked once its refusal had timed out. So was any client that got no metadata for ten seconds. In `old-librdkafka-skips-after-restore`, 2.1 and 2.3 skipped a record in two runs of two, and 2.6 read nothing more in one.

- Such a librdkafka is now told its leader's epoch plus the seconds on the shard's clock (`api/rising_epochs.rs`). A restore takes terms back, but not time. So is a client of an unknown name that may be librdkafka.
- Each rise costs a check, so a connection keeps its reading of the clock for a whole term. It takes a new one only when its fetches are being refused, or after 16 requests for metadata that were under 30 s apart.
- A client that names another epoch than its leader's is refused until it has checked, or names a different one. That no longer times out, and does not in Kafka either.
  Nor does the refusal of Java that names none, or of a librdkafka whose requests show that it knows epochs. Its version does not show that: kcat with `client.software.version=3.0` was at first refused for good
  (`a_librdkafka_that_knows_no_epochs_is_not_refused_for_ever_if_it_gives_a_later_version`).
- One rise serves for all of a stream's partitions on one shard. Without that, a renamed 2.16 that was assigned nine partitions one by one made 45 checks. With it, it makes three, as before.

Raising the epochs of all clients was rejected. They would need a replicated counter, and so a new format, or else would rise with the clock and make librdkafka 2.16 check more often, which can
[deadlock it](librdkafka-deadlocks-in-a-check.md). Java, franz-go, and a librdkafka from 2.8 on that gives its version are told what they were told before.

The tests are `a_consumer_that_never_forgets_is_refused_until_its_epoch_has_risen` and `a_consumer_that_gets_no_metadata_is_refused_for_as_long_as_it_names_another_epoch_or_none`, which were expected failures,
and `only_a_librdkafka_that_cannot_forget_is_told_an_epoch_that_rises_within_a_term`. The tests that had a client with another epoch served after ten seconds now have it served once it has heard of its leader.
That case and `renamed-consumer-skips-after-restore` held in every run.

It costs those clients more checks. Through six restarts of single nodes under load, 2.1, 2.3 and 2.6 made 36 to 72, against 30 to 48 before. A renamed 2.16 made 32 both times, though it can make more.
None missed or repeated a record, and none waited longer than the 2.8 s seen before. A consumer whose requests for metadata went to other nodes waited 5.5 s for a newly assigned partition. Between faults they made no check at their default settings, and one for each partition every three seconds when they asked for metadata five times a second.
They ignore the hints in refusals, whose epochs are lower, and find a new leader through metadata. In one run of six restarts, the longest wait of a 2.6 producer went from 0.14 s to a second. A new reading costs the shard a query. They must be restarted if the log's time is put back,
and once in 2043, when the added seconds wrap. If a restore undoes a move, the clock needs twelve days to make up for it, and a consumer that cannot forget is refused until it is restarted
(`known_issue_a_consumer_that_never_forgets_stops_if_a_restore_undoes_a_move`). Before, it skipped records or stayed at the wrong node.

**When the log's time is put back.** This fix brought in a stall, which is open (`known_issue_a_client_that_never_forgets_stops_if_the_logs_time_is_put_back`). After `clock accept` had put the time back by two hours,
consumers with 2.1, 2.3 and 2.6, renamed or not, stopped when one node was stopped, and did not read on when it returned. They skipped nothing. A 2.6 producer waited for that node to return.
Producers with 2.1 and 2.3 went on, as did all other consumers, a renamed 2.16 among them. The fix stays, because a stall after a rare act of an operator is better than skipped records after a restore.
Two cures were considered, and neither was built. A shard could add all its setbacks to the epoch, but then a move to a shard without them would lower it, for clients that started long afterwards too.
A node could tell a refused client one more than the epoch that it names, but a client whose leader has died names none to any live node.

**What remains, and why no fix is possible.** A client that knows no epochs, such as kcat with librdkafka 2.0, sends only an offset. Take two runs in which a restore cuts the log at 100,
and it then grows to 250. In one the consumer had read the undone log up to 200, and slept since. In the other it has read the restored log up to 200 from a node that then died.
The new leader gets the same fetch at 200 in both. The first needs to go back, and the protocol's only means is `OFFSET_OUT_OF_RANGE`, at which the second would jump to the end and lose records.
Only a gap in the offsets after every restore would tell them apart, and offsets are promised to have none. See `known_issue_a_consumer_that_knows_no_epochs_skips_after_a_restore`.

Java, or librdkafka from 2.8 on, is still served unchecked if the restored leader has the very epoch that it knew, and it gets no metadata for two seconds while that leader is up
(`known_issue_a_consumer_that_gets_no_metadata_skips_if_the_restored_leader_has_its_epoch`). It sends the same fetches as one that has only reconnected and has had its metadata over an older connection,
which would never check and so cannot be refused for ever. A fix is possible, since rising epochs for these clients would leave no such timeout. That was built and tried on a healthy cluster that had been restarted, and was not kept.
Three Java consumers, each assigned nine partitions in turn, waited up to 18 s for one, against 2 s without it. Both libraries would also lose their hints, and a librdkafka 2.16 that asks for metadata often would check
every 16 requests, each time at the risk of its deadlock.

Committed offsets have [a page of their own](committed-offsets-lose-their-epoch.md).
Two later bugs have pages of their own: [an outage after the restore](consumer-skips-after-restore-and-outage.md), and [a restore within one second](restore-within-a-second.md).
