# Sixty records of nine bytes took a sink's worker past a gigabyte

Fixed. It was found by the tester of data formats and connectors, and the case is [`tiny-avro-records-take-a-sinks-memory`](../../tests/cases/tiny-avro-records-take-a-sinks-memory).

**How it showed.** Each had 10,000 items that take no bytes, under a field's name of 2,000 letters.

**The cause.** A record could become 64 MiB of JSON for each column, and a sink decoded a whole transaction, which is sized by stored bytes.

**The fix.** All that is read of a record may have 4 MiB, and 4 KiB more for each of its bytes. A sink writes in halves whatever becomes over 32 MiB together. The halving alone kept the worker at 288 MiB, but it then needed over 90 s to have Postgres refuse 1.2 GB.

**The test** is `the_fields_of_one_record_share_that_limit` in `crates/schema/src/tests/limits.rs`.

**The cost, and what is left.** A transaction that becomes over 32 MiB is partly decoded twice.
