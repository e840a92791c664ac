# Billing reads junk and times without a zone as UTC

**Found by** a test of the fixes to billing, before they were released.

**How it showed.** With `field.clicks.ts` set, times that ended in `Z-05` or `Zulu!!`, or had no zone, were read as UTC, while `+00:00` was rejected. Local times thus missed their impressions without a reject.

**Cause.** [Printed times](protobuf-views-cannot-be-sent-again.md) were read by a lenient parser, which ignores what follows the seconds.

**Fix.** They are read as a `jiff::Timestamp`, which needs `Z` or an offset and heeds it.

**Test.** `a_time_that_a_parameter_names_may_be_as_stream_read_prints_it`.

**Cost.** What `stream read` prints for Avro's `local-timestamp` types needs a `Z` before it is sent again.
