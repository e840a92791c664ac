# Clients that did not read their answers could take all of a node's memory

**How it showed.** In the case `unread-answers-take-all-memory`, a user with no rights asked for a node's status millions of times on each of many connections, read nothing, and took the node past 2.5 GiB.

**Cause.** Each connection in the log's own protocol could have 256 MiB unread, and nothing limited the sum.

**Fix.** All of them share 512 MiB, which is counted again after every 16 MiB of responses. Beyond that, the node closes the connections with the most bytes times waiting time. Users who logged in go before the cluster's own workers while they hold over half. The node's connections to itself are exempt.

**Test.** The case, and the tests of the choice in `crates/server/src/client_budget.rs`.

**Cost.** Over 32 readers that are all a full 16 MiB behind can now be cut off, and must connect again. The reason is in the node's log; the client sees only a closed connection.
