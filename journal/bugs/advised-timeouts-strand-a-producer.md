# The advised timeouts stranded Kafka producers

**Found by** a tester of racks that drop all packets, after a run on twelve machines in which three of seven producers stalled for all 30 s of an outage.

**How it showed.** With a third of twelve nodes silent, 5, 8 and 6 of 240 franz-go producers waited 11 to 19 s at the advised settings. The advice for Java and librdkafka had never been measured.

**Cause.** A client sends one metadata request at a time, to a random node, so each silent node that it draws costs a timeout. In franz-go it costs up to twelve, since all requests for a node share a queue, and each retry in it dials twice.
No node can help, because the client is asking none that lives.

**Fix.** [The advice](../../docs/kafka.md#settings-for-quick-failover) has shorter timeouts, and a dialer for franz-go. `bench/fleet --quick-failover` follows it.

These are single runs of [`bench/dark-rack/run`](../../bench/dark-rack/run), with 240 producers and 24 consumers, on a machine that other work kept at a load of 100 to 200. No record failed.
A producer that sends seldom has idle connections to silent nodes, which Java prefers for metadata.

| library and settings | records a second from each | producers' median and longest wait, s | consumers' longest |
| --- | --- | --- | --- |
| franz-go, dial timeout 750 ms, as before | 50 | 4.0, 17.4 (starved) | 7.2 |
| 200 ms | 50; 12; 1 | 3.6, 10.1 (starved); 0.5, 5.1; 0.4, 2.7 | 7.5; 1.8; not timed |
| 150 ms, for those who give no dialer | 24; 50, in the case | 0.6, 4.6; 0.7, 6.3 | 2.1; not timed |
| 750 ms, with a dialer that fails at once for 3 s | 12; 1 | 0.7, 2.8; 0.1, 3.3 | 2.8; not timed |
| **The same for 250 ms** | 24 | 0.7, 2.9 | 3.6 |
| Java, request timeout 2 s, as before | 12; 1 | 2.2, 2.8; 0.2, 5.2 | 2.9; 2.5 |
| **1 s** | 1 | 0.1, 3.6 | 1.3 |
| librdkafka, 2 s, as before | 12; 1 | 3.0, 4.5; 0.0, 3.9 | 3.6; 2.6 |
| **1.5 s** | 12 | 2.8, 3.9 | 3.5 |

The two starved runs shared the machine with each other and a third. The shorter shunning is enough to empty the queue, and does not keep a client from a live node that was slow once.

**Cost.** Java and librdkafka give up on a slow node sooner, and send again. Five seconds is what we measured, and no hard bound: a client may draw every silent node in turn.

**Test.** The case of this name, which reads the advice from the manual.
