# Other records passed for a retry within one transaction

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** A transaction of the records 1 to 4 was committed after one broken connection, and the topic had 1, 1, 3 and 4.

**Cause.** KafkaJS sends a record without a key to another partition when it retries, and gives its sequence number to the next record. Transactional batches had no checksums.

**Fix.** They have a checksum of their keys and values, which no library changes in a retry. A batch with a staged batch's numbers and another checksum is out of order, so KafkaJS's send fails and the program aborts.

**Tests.** The case, and `other_records_under_the_numbers_of_a_staged_batch_are_refused`.
