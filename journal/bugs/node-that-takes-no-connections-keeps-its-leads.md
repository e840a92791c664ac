# A node that takes no new connections keeps its leads

Open. A test of the core found it. The case is [`node-that-takes-no-connections-keeps-its-leads`](../../tests/cases/node-that-takes-no-connections-keeps-its-leads).

A firewall dropped new connections to one node, and the worker was restarted. 0 of 100 clicks were charged in 70 s.

`is_unreachable` in `node/src/health/mod.rs` goes only by answers that could not be delivered, and peers keep their old connections. No fix has been tried. The lead is to have peers dial afresh now and then, and tell the node.
