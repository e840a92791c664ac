# After an outage in which the nodes' clocks stood still, valid events were acknowledged and then rejected for good

**How it showed.** In `clocks-stand-still` the nodes woke two hours behind, and billing's rule 7 rejected 200 valid events as being from the future.

**Cause.** To the nodes such an outage looks like a short one. Only the producers know better, and their timestamps were not looked at.

**Fix.** On a stream that a job reads, a shard refuses a batch whose Kafka timestamp is 59 minutes or more ahead of the logged time, with an error that clients retry.
A retry of a stored batch is still recognised. Batches whose timestamps are over a minute apart are not merged, so other producers go on. `status` warns of it.
An event whose own `ts` is absurd is stored and rejected as before, and so is one whose Kafka timestamp is a year or more ahead, which no outage explains
(`a_timestamp_further_ahead_than_clocks_can_have_stood_still_holds_nothing_up`). While the log's time is before 2026, its clocks were never set, and the bound is a century.

**Tests.** `an_input_whose_producers_clock_is_far_ahead_is_refused_until_the_log_has_caught_up` in `crates/log/src/shard/tests.rs`, and
`an_input_with_timestamps_far_ahead_is_not_merged_with_other_producers` in the accumulator's.

**Cost.** A producer whose clock is an hour ahead, or that copies such a `ts` into the Kafka timestamp, is now held up on that partition until its own timeout.
Items have a new field, and there is a new refusal.

Clocks that did stand still for over a year would have valid events rejected.

**What remains, and why no fix is possible.** The log can only go by Kafka timestamps, and only once a job reads the stream. Take two runs. In one the nodes' machines are all suspended for a day,
their wall and monotonic clocks with them, and a producer then sends a valid click with the right time. In the other nothing is suspended, and the producer sends a click that is a day ahead.
Every clock on every node shows the same in both, and the bytes are the same. The first click must not be stored yet, because rule 7 would reject it for good. The second must be stored at once to get its reject.
A wait loses nothing, so both wait (`known_issue_an_absurd_event_time_that_is_also_the_kafka_timestamp_holds_its_producer_up`).

Other timestamps cannot vouch for the log's clock. After an outage, producers first send what they had kept from its start, and those that were suspended with the nodes agree with them for as long as nobody
sets their clocks. To refuse the batch for good, as Kafka does, would free the producer, but fail every valid event of the first run.
