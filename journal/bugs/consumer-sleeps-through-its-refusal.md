# A consumer that slept after it was refused was served unchecked

**How it showed.** A [review](../reviews/consumers-after-a-restore.md) found it by reading, and a test of the door's rules showed it. It was not reproduced with a real client.
After a restore, a consumer is refused once, and stands still before it has had metadata. Its next fetch is served, so it can [skip records](consumer-skips-after-restore.md).
A pause of ten seconds was enough, or of two if the restored leader has the epoch that the consumer knows.

**Cause.** A consumer is refused until it has had time to ask for metadata. That time was measured by the node's clock, whether or not the client ran.

**Fix.** The time is now summed over the gaps between a connection's fetches, and no gap counts for more than a second (`api/fetch/validation.rs`).

**Tests.** `a_sleep_does_not_count_as_time_to_ask_for_metadata` failed before the fix. `a_consumer_that_sleeps_after_every_fetch_is_not_refused_for_ever` gives the bound.

**Cost.** A client that never checks, and waits for over a second between fetches, is refused 2 or 11 times on a new connection, however long that takes.
At their default settings, librdkafka 2.0, 2.6 and 2.16 read on after a restart about as soon as before.

**What remains.** A client that keeps fetching for those two seconds, and gets no metadata, is still served unchecked if the restored leader has the epoch that it knew. That is in the README's known issues.
