# After an outage in which the nodes' clocks stood still, valid events were acknowledged and then rejected for good

**How it showed.** In `clocks-stand-still` the nodes woke two hours behind, and billing's rule 7 rejected 200 valid events as being from the future.

**Cause.** To the nodes such an outage looks like a short one. Only the producers know better, and their timestamps were not looked at.

**Fix.** On a stream that a job reads, a shard refuses a batch whose Kafka timestamp is 59 minutes or more ahead of the logged time, with an error that clients retry.
A retry of a stored batch is still recognised. Batches whose timestamps are over a minute apart are not merged, so other producers go on. `status` warns of it.
An event whose own `ts` is absurd is stored and rejected as before, and so is one whose Kafka timestamp is over a century ahead, which no clock explains.

**Tests.** `an_input_whose_producers_clock_is_far_ahead_is_refused_until_the_log_has_caught_up` in `crates/log/src/shard/tests.rs`, and
`an_input_with_timestamps_far_ahead_is_not_merged_with_other_producers` in the accumulator's.

**Cost.** A producer whose clock is an hour ahead, or that copies such a `ts` into the Kafka timestamp, is now held up on that partition until its own timeout.
Items have a new field, and there is a new refusal.

**What remains.** The log can only go by Kafka timestamps, and only once a job reads the stream. An absurd `ts` that is copied into the timestamp looks
just like a right one that meets clocks that stood still, so it waits and gets no reject. That has a `known_issue_` test in `crates/log/src/shard/clock/tests.rs`.
Other batches' timestamps cannot vouch for the log's clock either: after an outage, producers first send what they had kept from its start.
