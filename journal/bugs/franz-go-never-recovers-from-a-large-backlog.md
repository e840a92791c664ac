# franz-go never recovered from a large backlog

**Found by** a stress test of release 0.5.0, with the library at its defaults.

**How it showed.** A producer wrote 2,000 records of 5,000 bytes a second to 100 partitions on one shard, and all nodes were down for 8 to 10 s.
In five runs of seven, only about 1,550 of its 20,000 records were acknowledged a minute after the cluster was whole. The leader had hung up about 150 times.

**Cause.** A node took Produce requests of up to 64 MiB. franz-go fills them up to 100 MiB, which is Kafka's default limit, and sends the same request again after each hang-up.

**Fix.** The limit is 100 MiB, and each budget on the way has room for one such request on the smallest node: partly received requests, waiting requests, and batches that wait for their shard.
The batches of requests of over 16 MiB have a budget of their own, so that they leave room for others. A sender has 2 s for each 16 MiB, so a long request needs no faster link.

**Test.** `a_request_of_nearly_the_size_that_kafka_takes_is_stored`.

**Cost.** A node may hold 72 MiB more of partly received requests, and up to 256 MiB more of waiting batches.

**What remains.** Other requests are still limited to 8 MiB, where Kafka takes 100 MiB. A first draft raised that too. It was left out, because such a request counts four times its size and would not fit a small node's budget,
and nobody has checked what the group coordinator does with one. No client is known to send one.
