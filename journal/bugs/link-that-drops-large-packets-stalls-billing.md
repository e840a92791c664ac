# A link that dropped only large packets stalled billing

**Found by** the test of the core.

**How it showed.** The link from one node to one worker dropped packets of over 1,400 bytes. 1,105 of 2,000 clicks were charged in 100 s, and `status` had no warning.

**Cause.** Greetings and pings are small. So each new connection won its race against the relays, fell silent at its first slice, and was made again.

**Fix.** Once two of a client's connections to a node have been answered and have then fallen silent, a way to that node counts only after it has carried 3,000 pings in one frame, and their answers (`log/src/net/link_test.rs`).
That goes for the direct way, for each relay, and for the return from a relay. If no way passes, the node is out of reach, and the worker loses its tasks as it does behind a cut link.

**An option that was not taken.** Padding every greeting would need a new format, and would cost each connection of a large cluster.

**Test.** The case of this name, which needs a network namespace.

**What remains.** The links between nodes are not tested in this way. Nor is a link that passes packets of 3,000 bytes and drops larger ones.
