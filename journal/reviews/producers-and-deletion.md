# A review of idempotent producers against deletion, moves and forgetting

| seam | promise | outcome |
| --- | --- | --- |
| A topic is deleted while its producers are summarised | A newcomer gets in, and nobody is forgotten unless the room is needed. | [Its pairs kept their room](../bugs/deleted-topics-crowd-the-producer-table.md). It is fixed. |
| A producer is summarised just after its only topic was deleted | Nobody is forgotten before 15 minutes of silence. | [It was dropped at once](../bugs/deleted-topics-crowd-the-producer-table.md). It is fixed. |
| A producer writes to two topics, and one is deleted | A retry is stored once. | It held, in a new test. |
| A producer goes on with its numbers in a topic that was made again | Nothing is acknowledged unstored, or stored out of order. | It held, in a new test: the new topic has other tags, so the batch is out of order. |
| The same, and the connection has seen the old topic | The same. | It held, by reading: what a connection has settled, and its last first batch, are kept by tag and not by name. |
| Either home retires a stream between two pieces of a move | The other streams' retries are stored once. | It held, in an existing test. A retired tag is no longer awaited, so no piece brings its windows. |
| Either home forgets a producer during a move, or before it | A retry is stored once. | It held, in existing tests. The bounds travel with each piece, and only rise. |
| A retry reaches the old home after a move | Nothing is acknowledged unstored. | It held, by reading: the frozen window recognises only what was stored before the seal, and anything else is sent to the new home. |

A batch that was stored in the old topic, and whose answer was lost, can be stored in the new one when it is sent again. A request names its topic, so nothing tells that from a batch that is meant for the new one. Kafka does the same.

All tests here drive the shard's state machine. No real client was run.
