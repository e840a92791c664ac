# Once one producer with timestamps in the future was forgotten, older producers of its user were refused for good

**How it showed.** It was found by reading [the fix for forgotten retries](forgotten-producer-doubles.md), and has no script.

**Cause.** A shard refuses a producer that it may have forgotten, unless its timestamps are later than all that were forgotten. One wrong timestamp, such as one in
microseconds, raised that bound beyond reach. Every producer that was forgotten from then on had each batch fail until it was restarted.

**Fix.** A producer whose timestamps are later than the logged time is not forgotten. So the bound is in the past, and records with the present time pass it.
Such producers may keep a sixteenth of the table and 100,000 pairs, those furthest ahead first, so that they cannot fill it.

**Test.** `a_few_producers_with_times_in_the_future_do_not_shut_out_those_that_were_forgotten`.

**Cost.** A sweep that forgets walks the summarised producers twice.

A producer whose small batch was merged with such a batch used to count as being ahead too, even if it was another user's. Numbered batches whose timestamps are over a minute apart
are no longer merged (`a_numbered_batch_does_not_take_on_another_producers_time_in_the_future`).

**A second fix.** The likeliest times in the future are in microseconds or nanoseconds. The door now divides any that is beyond the year 2100 by a thousand until it is not, and the producer table goes by that
(`Item::plausible_ms`). A retry gets the same time again, so it is still recognised. The record keeps its own timestamp. The tests are `a_timestamp_in_the_wrong_unit_does_not_put_its_producer_in_the_future`
and `an_absurd_time_shuts_nobody_out_if_a_plausible_one_is_given_for_it`. Such a batch is not merged, and items have a new field.

**What remains.** Times between now and 2100 are taken as they are. Beyond their share, such producers are forgotten as before (`known_issue_many_producers_with_times_in_the_future_shut_out_those_that_were_forgotten`). Nothing is lost or doubled.
Once a producer is forgotten, its retry of a batch that was stamped ahead looks like another forgotten producer's new batch, when that time has come. To tell them apart the shard must keep
the ids or the times of all such producers, and its memory is bounded. Letting present times pass was tried, and stored eight retries twice
(`the_retry_of_a_forgotten_batch_with_a_time_in_the_future_is_not_stored_again`). Ranges of times would make the refusal rarer, and have not been tried. They would need the time of every record,
since librdkafka regroups its records at a new epoch, and a shard is told only each batch's latest. The door could supply those times. One range would not do, because a time that is minutes ahead
and one that is years ahead would together cover all that lies between.

A producer's own timestamp can shut it out too. Once it has been summarised, which takes over 200,000 pairs on the shard, a [new epoch](new-epoch-doubles-a-retry.md) must begin later than all that it has stored.
If one of those times was in the future, each of its batches for that shard fails until then, or until it is restarted. Java and franz-go now get past that
[after a few refusals](equal-batches-are-refused-after-a-new-epoch.md), but librdkafka does not
(`known_issue_one_time_in_the_future_shuts_a_summarised_producer_out_at_its_next_epoch`). Nothing is lost in silence or doubled.
