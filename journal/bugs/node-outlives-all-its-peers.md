# A node that was off while all its peers were replaced ran on alone

**How it showed.** The node started with its old topology, and told clients that no shard had a leader.

**Cause.** It called only the addresses that its folder and its command line gave. It held no replica any more, so no peer had a reason to call it.

**Fix.** The controller sends the topology to listed nodes that it does not hear, 16 of them every two seconds (`controller/src/agent/redial.rs`). A node ignores one of another history.

**Test.** `a_node_whose_peers_were_all_replaced_while_it_was_off_is_found_and_can_be_removed_for_good` in `tagline/tests/control/replaced_peers.rs`.

**Cost.** The controller goes on dialling dead nodes until they are removed. The control protocol has a new request.
