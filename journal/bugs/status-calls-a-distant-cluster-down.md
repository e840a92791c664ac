# Three wrong answers of `status`

These were N36 on the list of known bugs of 2027-01-08. Earlier fixes had left them over.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With round trips of 0.9 s, every node was called down. | Connecting used up the time for an answer. | If no node seems up, the command takes up to five seconds to connect, and asks again. Merely asking again failed, since each attempt hung up. | The case `status-calls-a-distant-cluster-down` |
| Without a leader, a replica that was far behind was listed as in sync. | Only a leader judged that. | It must have applied as much as every replica that answers. A lone replica's own word stands, since nobody knows better. | The case `lagging-replica-is-in-sync-without-a-leader` |
| A drain that could not end showed only as "draining". | Nothing looked for a successor. | A warning says that too few nodes are up, or no worker that can run the tasks. | `a_drain_that_cannot_end_says_why_and_fails_once_it_is_undone` |
