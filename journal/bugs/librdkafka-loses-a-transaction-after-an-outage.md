# A commit returned, and its records were not there

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** The commits of the orders 1, 3, 4, 5 and 6 returned, and the topic lacked order 3. With 20 producers and six restarts of all nodes, 7 of 32,917 committed transactions were lost.

**Cause.** A batch was staged, its producer did not learn that, and the program aborted. librdkafka takes no new epoch then, and gives the batch's sequence numbers to the next transaction's records. The table of producers still had the aborted batch, so it acknowledged the new one as a retry.

**Fix.** From format 23 on, a slot keeps the numbers and checksums of its own last five batches for each partition, and they end with the slot. The table keeps only the number at which the producer stopped, and nothing there makes a batch a retry.

A transaction's first batch for a partition is taken at once if it follows on from that number. Otherwise it may have overtaken another, or be a late copy. It is then refused with a retriable error, and taken when it comes again on the same connection with no earlier batch before it, since every client retries from its oldest batch. Numbers may be skipped only after an abort, or where the shard does not know the producer.

**Options that fail.** Checksums in the table are not enough, since a program may send the very same records again after an abort. To take any number for a first batch lets the second of two batches in flight overtake the first.

**Tests.** The case, `crates/log/src/shard/transactions/tests/numbering.rs`, and the generated clients of `crates/tagline/tests/kafka/transactions/unruly_clients.rs`.

**Cost.** Each transactional record takes one more CRC, and a slot up to about 150 bytes for each partition. A producer that reuses or skips numbers waits for one retry. The old rule holds until `tagline upgrade finish`.
