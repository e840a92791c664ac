# A full node lost whole replicas, and kept copies that could not end

Both halves of `full-mark-evicts-a-whole-replica` were found by reading on 2027-01-09, and reproduced in the controller's tests. Neither was staged on real processes.

- If a copy had stalled on a node within the hour, that node was replaced in every moving shard, even where it was a voter. A shard that was healing then had two newcomers.
- A shard that `--replicas` had widened onto a node without room waited for ever.

**Cause.** The controller took every replica of a shard with a leaving node for a newcomer, and no replica of any other shard.

**Fix.** It remembers the voters that each leader last reported, and replaces only a full node that is not among them. A controller that has taken over during a copy goes by the order of the replicas.

**Test.** `a_full_node_keeps_its_whole_replicas_of_shards_that_are_healing` and `a_shard_that_was_widened_onto_a_full_spare_gets_another`.
