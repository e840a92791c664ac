# A link that drops only large packets stalls billing

Open. A test of the core found it. The case is [`link-that-drops-large-packets-stalls-billing`](../../tests/cases/link-that-drops-large-packets-stalls-billing).

The link from one node to one worker dropped packets of over 1,400 bytes. 1,105 of 2,000 clicks were charged in 100 s, and `status` had no warning.

Greetings and pings are small, so the direct call always wins `Call::race` in `log/src/net/relay.rs`. The controller replaces the stalled task, but on the same worker. No fix has been tried. The leads are to pad the greeting, and to put a stalled task on another worker.
