# A forgotten transactional producer was refused for good

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** Each of four starts got `UNKNOWN_SERVER_ERROR` for its first record.

**Cause.** A restart keeps a transactional producer's id. The table of producers refuses an id that it may have forgotten, unless the batch's time is later than all that it forgot.

**Fix.** A staged batch can only be a retry within its slot, so the table no longer judges it. See [librdkafka-loses-a-transaction-after-an-outage.md](librdkafka-loses-a-transaction-after-an-outage.md).

**Tests.** The case, and `a_producer_that_the_shard_does_not_know_goes_on_with_its_count`.
