# A producer whose batches are all equal is refused from its next epoch on

**How it shows.** An application sends the same value with the same timestamp, such as a tick stamped with the start of the day. Then any one of its records fails, on any partition.
From then on each tick fails with `UNKNOWN_SERVER_ERROR`, until the application sends that partition something else or is restarted. Nothing is lost in silence or doubled.
Timestamps from the clock do not meet this. Java did not either, before its batches [got a checksum](java-doubles-behind-an-expired-batch.md).

**Cause.** The failure makes the client take a new epoch. The next tick begins that epoch and equals a stored batch, so it is [taken for a possible retry](new-epoch-doubles-a-retry.md).
The refusal makes the client take another epoch, and leaves the window as it was.

**A fix is left to try.** One such batch is, byte for byte, a retry. But a client has only so many unanswered batches, and retries none on the connection that refused it for good.
The door could count those refusals, and let a batch pass once there have been more than the client can have had in flight. The log would need a new flag, so that it keeps the checksum without comparing it.

**Test.** `known_issue_a_producer_of_equal_batches_is_refused_from_its_next_epoch_on` in `crates/tagline/tests/kafka/renumbering.rs`.
