# Debezium's 90 seconds became 25,000 hours

Fixed. It was found by the tester of data formats and connectors, and the case is [`debeziums-avro-times-are-stored-as-other-values`](../../tests/cases/debeziums-avro-times-are-stored-as-other-values).

**How it showed.** A sink stored an interval, a time and a day as other values, with no reject. Connect's JSON was right.

**The cause.** The library dropped `connect.name`, so the counts were taken as plain numbers.

**The fix.** One table (`batch/src/time.rs`) gives those names their meaning in both encodings. A column of times gets an error for a date that has no text. Rust jobs, and columns of text or `json`, still get the number, since a job that expects one would otherwise reject every record.

**The test** is `what_connect_names_in_avro_reads_as_it_does_in_its_envelope` in `crates/schema/src/tests/meaning.rs`.

**The cost, and what is left.** The first fix gave a column of text the date too. A tester showed that an upgrade then split one day's group, and its row in Postgres, in two. So such a column still differs between Avro and Connect's envelope.
