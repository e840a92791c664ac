# Records in Protobuf cannot be sent again

**Found by** a test that followed the guide to existing topics. The case is [`protobuf-views-cannot-be-sent-again`](../../tests/cases/protobuf-views-cannot-be-sent-again).

**How it showed.** Views were piped from `stream read` into `stream write`, and none of 10 clicks was charged.

**Cause.** `stream read` prints a timestamp in ISO 8601, and billing took only numbers from JSON.

**Fix.** If a parameter `field.INPUT.ts` names the time, JSON may have it as such a text, with `Z` or an offset. Other inputs keep their quicker reader, and rule 7 as it was.

**Tests.** The case, and `a_time_that_a_parameter_names_may_be_as_stream_read_prints_it`.
