# A node that took no new connections kept its leads

A test of the core found it. The case is [`node-that-takes-no-connections-keeps-its-leads`](../../tests/cases/node-that-takes-no-connections-keeps-its-leads).

A firewall dropped new connections to one node, and the worker was restarted. 0 of 100 clicks were charged in 70 s.

**Cause.** A node found itself unreachable only by answers that could not be delivered, and its peers keep their old connections.

**Fix.** From format 23, a leader that no peer has called for ten seconds asks one to call it. If that fails, it asks three in each second (`node/src/port_check.rs`).
After five rounds in which peers were heard and none got through, it is sick in the same way as a node that Kafka's clients cannot reach, until a call arrives.

**Options.** A node could call itself through a relay, with no new message, but `status` would take each try for a cut link. A plain call to itself does not pass its firewall.

**Test.** The case.

**Cost, and what remains.** Each leader gets one more connection every ten seconds, and takes up to 16 s to notice. It needs two peers that are heard.
A firewall that lets the nodes through and keeps only workers or clients out is not noticed this way.
