# A table's keys went to other partitions than their old rows

**Found by** the tester of clients, also in `taken-over-table-keeps-its-former-writers-rows`.

**How it showed.** A job was removed and started with more partitions, and `SELECT` then gave 34 rows for 20. A job took over a table that librdkafka had filled, and a new sink had old counts for 15 to 20 of 40 shops.

**Cause.** Compaction goes by partition. A key that moves leaves its old row for good.

**Fix.** A start does not grow a compacted output that has records. An `INSERT` that takes over a table reads it first, and is refused if a key is in another partition than the job would choose. A job places Avro and Protobuf keys by their JSON, which no client does, so it takes over no such table of several partitions from clients. The tester of the first fix found that in `taken-over-table-with-avro-keys-keeps-old-rows`.

**Tests.** Both cases.

**Cost.** Taking over a table reads it once.
