# A removed node that is switched on enrols itself again (open)

A node that the topology does not list asks to be added, and the catalog does not remember removed nodes. It may then be given replicas. No fix was tried. The node cannot
decide this alone, because one that joined after the backup from which a cluster was restored looks the same. Empty or disable a machine that you remove.

**Test.** `known_issue_a_removed_node_that_is_switched_on_enrols_itself_again` in `control/tests/controller/shards.rs`.
