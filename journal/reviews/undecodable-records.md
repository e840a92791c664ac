# Review: undecodable records, new expected failures, and five limits

This is a review of `bf0708a..e8dc2f1`, and of the fix in `bf0708a` itself, by a model that wrote none of it. It was done by reading, except where a test is named.

## The [fix](../bugs/undecodable-record-leaves-an-old-catalog.md)

| Question | Answer |
| --- | --- |
| Can a node go back to an older catalog? | Not while it runs, since it takes only a higher version. After a restart it takes the newest that four peers have, as it does when the controller is out of reach. |
| Can it judge by a stale one? | Yes. An edit behind the record reached the other nodes only through the controller's node, and was lost to them if that died first. The gap also stayed open until 64 KiB of changes had been written, and any election meanwhile was the end of the controller. This is [fixed](../bugs/edits-after-an-undecodable-record.md), but for the moment that a snapshot takes. |
| Can it hang a healthy cluster? | No way was found. Without a gap the code does what it did before. |
| Can it trigger without damage? | No way was found. On a secured cluster no user can write the catalog's tag. |

Damage that still decodes is not noticed. If it hits the version that an entry builds on, nodes pass over that entry and those after it without a gap, and a new controller starts from the catalog before it.
That one field could be checked, but a changed value in any other could not. No test shows it.

No test on real processes now depends on a node asking its peers during a gap, since the snapshot comes first.

## The expected failures

All nine ran and failed for their stated reasons. Four are in the simulator or in a core without I/O, and cannot flake. The five on real processes wait for a state and not for a time,
with the suite's usual minute of patience. The coordinator cannot answer from memory after the record is planted, since each answer waits for an append. The test of a follower that is down
ends with its stated message whatever is slow or fails in its loop.

The new *passing* test could flake. If the control shard held an election after the record was planted, there was no controller and `stream create` failed. It now waits for the snapshot, and
takes another cluster only if a node has logged that an election came first. It asserts what it did before.

## The limits

| Limit | Judgement |
| --- | --- |
| Another program takes a disk's last byte | A bug. The node stays out of sync although most of its data has been deleted. It is now a known issue, with a test. |
| A user fills the producer table | Holding up a move is a bug, since it need never end, and a large honest fleet does it too. It is now a known issue, with a test. Forgetting idle producers stays a limit: a doubtful retry is refused, and neither dropped nor stored twice. |
| A replica is outrun by its shard | A limit of throughput. Commits go on, and once they need that replica the shard stops growing. |
| A search by time is slow | A limit of speed. The answer is right, and a longer timeout gets it. |
| Nodes run on another cluster's folders | A limit. The cluster that the folders belong to runs, with its records and its promises. |
