# One budget for half-sent requests, and evicting idle connections

A client's request of over 32 KiB reserves its whole length from one budget, in a pool for its size. A sender that is slow while others wait
loses its place. When a node has too many connections, it closes the idlest and does not refuse the newest.

## The problem

A test from outside stopped 31 Kafka connections halfway through requests of 64 MiB, and the node kept 1 GiB for them. The Kafka door had no budget.
Reading showed more. The log's own protocol had a budget, but 16 connections that sent only a length could hold all of it for 30 s.
Three separate limits allowed 48,000 connections, whatever the limit on open files, and 8,192 silent ones stopped the node from accepting its peers.

## Options for memory

Only the last was built. The others were rejected by reasoning.

1. **Count bytes as they arrive, and close the worst holder when there are too many.** Nobody waits. But under an honest overload the worst holder is
   the one nearest to its end, so no request may ever finish.
2. **Count bytes as they arrive, and wait for more.** All holders can then be waiting for each other. Letting the oldest overdraw ends the deadlock,
   but clears stalled senders only one at a time, because one that waits cannot be told from one that has stalled.
3. **Reserve the whole length.** A holder waits only for its sender, and its buffer is allocated once. The danger is that a reservation is cheap.
   So a sender must first send 32 KiB, and must keep pace while anyone waits. With one queue, a few requests of 64 MiB would delay all others,
   so there are four, by size. Closing every slow sender would starve honest producers on slow links, so 64 MiB of them may stay.

HTTP requests and TLS handshakes are outside the budget. Each takes about 64 KiB at most, and there are at most 256 and 2,048 of them. Inside it,
someone who cannot log in could delay those who have.

## Options for connections

Refusing newcomers at the limit would refuse a peer that has restarted, since nobody knows that it is one until it has spoken. So the idlest are
closed. Those that have never spoken go first, but only when they are many, or else the newcomers would be the only victims.

## What remains

- Stalled senders delay requests of their own size: each takes its turn for 0.5 to 2.5 s. They cannot stop them, since the queue is in order of arrival.
- The small buffers are not in the budget. At 20,000 connections they come to about 700 MiB, if all are filled.
- Whole requests that wait for the log, and answers that a client does not read, are limited for each connection and not for the node.
- Without TLS, anyone can claim to be a peer, and so be exempt.
