# A default limit on size deleted input that the user had asked to keep

**Decision.** The default of 1 GiB on a job's input goes as soon as the user sets any retention for that stream, by any interface.

**How it showed.** `job start billing --input-retention 7d` kept 1.5 GB of bids for under a minute.

**Options.** Dropping the default altogether would fill a trial's disk in minutes at 2,000,000 events/s. Lifting it only for `--input-retention` would leave the same fault in
`stream alter --retention` and Kafka's `retention.ms` and `retention.bytes`. So the rule is in `Stream::limited`, through which all of them pass. A stream notes whether its size
was asked for, so that a user's own 1 GiB stays.

**What remains.** Format 18 did not note that. A stream of that format keeps its 1 GiB until its retention is set again, which the changelog says.

**Test.** `the_default_size_of_an_input_gives_way_to_any_retention_that_is_asked_for`.
