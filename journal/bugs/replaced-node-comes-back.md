# Two processes could act as one node, and each form a majority

**How it showed.** A backup was tried on spare machines beside the cluster (`backup-tried-on-spare-machines`). A machine was replaced, and the old one was switched on
again (`replaced-node-comes-back`) or woke from a freeze (`replaced-node-wakes-up`). Acknowledged records were lost in all three. Four new nodes with one id all took part
(`two-new-nodes-cannot-share-an-id`). Folders that were started at new addresses ran, served nothing and did not say why (`a-cluster-at-new-addresses-serves-or-says-why`).

**Cause.** A node took any connection that claimed a peer's id. The controller also let any beat change the address of the node that it named.

**Fix.** Each process draws an id, and a node believes one process for each peer: the last that answered at the peer's listed address
(`node/src/peer/processes.rs`). A caller that it does not know yet is called back there (`server/src/peer_verification.rs`). Source addresses play no part, so proxies and
listeners on 0.0.0.0 work as before.

- A process that another has followed at the address is never believed again, and its connections end at their next message. When it dials again it is told so, and exits with an error.
- A new process must hear from enough peers to cover every majority before it takes part, and each of those has dropped the old one by then. They tell the other
  peers, ahead of any further message, and those check the address again. Nodes that restart learn of replaced processes in the same way.
- Peers that all restart together forget the old process, but not its successor, and they name it. So a node that hears of another process with its own id, for the first time, leaves Raft and
  polls its peers again as after a restart (`Replica::poll_afresh`). It does not ask which of the two came first, since only a clock could say. A first version did, and exited if the other was later. That lost
  records if the old clock was ahead, and made a node exit with no twin if its clock had been set back (`simulate producers --seed 183839062754887`).
- A node does not start if a running process answers under its id at its own address, or if its folder lists it at another address. It exits if its id is listed at another address later.
- The controller ignores a beat from another address. It counts the beats on a connection only once the node has answered at its listed address. Otherwise a copy
  that runs elsewhere while the node is down would make it look alive, and keep its replicas from being replaced.

We did not record in the log which folder stands for an id. An old folder under a new process is only a rollback, which the poll covers, and it must be let in: it may be the
real disk, mounted late. The danger is an old *process*, which has polled already.

**Tests.** `crates/sim/tests/simulator/duplicate_nodes.rs`, with the planted bug `BelievesAnyCaller`; `crates/server/tests/cluster/duplicate_nodes.rs` on sockets; `a_copy_of_a_node_that_runs_is_refused`;
`a_second_process_with_a_nodes_id_does_not_take_its_place_in_the_catalog`; `the_beats_of_a_copy_do_not_count_while_its_node_is_down`. The simulator's random faults start backups beside their nodes, and replace machines that run on.
It fails any run in which a process is told to exit although no other has run beside it.

**Cost.** The greeting between nodes has changed, and there is a new kind of envelope. The first connection from each process costs one more, in the other direction. So two nodes
of which only one can dial the other get no new link, and a new controller calls every node once. A start waits up to a second longer if the node's own address drops its packets. A node polls again needlessly if a peer that was out of reach
at its start is the only one to have met one of its predecessors. It then gives up the lead, and like any node that returns it waits for its peers or for `tagline node vouch`.

**What remains.** Replaced processes are remembered only in memory, 64 for each peer. A peer that has forgotten both the old process and its successor has restarted, so its own poll should make up for that; this is argued, and not tested.
A copy that is started away from its address while its node is down is heard by no peer and by no controller, but nothing tells it to exit until that node is back.
