# A node that was off while all its peers were replaced runs on alone (open)

It calls only the addresses that its folder and its command line give. If nobody is there, it starts with its old topology, and tells clients that no shard has a leader. No fix was tried.

**Test.** `known_issue_a_node_whose_peers_were_all_replaced_while_it_was_off_runs_on_alone` in `tagline/tests/control/replaced_peers.rs`.
