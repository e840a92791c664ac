# A replica whose state has diverged serves wrong answers until digests are compared

**How it shows.** Bad memory or a bug changes a replica's state where no checksum reaches. In the test one bit of a producer's id flips, so that replica stores a retry as a second record,
and serves it. The next [comparison of digests](../halting.md#the-digest) halts it, if a majority outvotes it. No crash, pause, cut or damage to a disk causes this.

**What was tried.** Digests bound the time, to 10 s for a small state and to 64 comparisons for a very large one. They do not close the gap.

**A trial that was not kept.** The shard's state kept a running checksum of what each entry did. Replicas sent it to each other after applying, and each held its answers and deliveries
until a majority had reported the same one. Leaders had to announce each commit at once. That is one more round trip for every record, and up to eight more messages for an entry among three replicas.

| what was run | result |
| --- | --- |
| The test below | The retry was no longer served. |
| One bit of a hold flipped on the leader, and then `Describe` | **The wrong answer was still given.** No entry had touched that state, so the checksums agreed. Any other query reads the state in the same way. |
| The tests of halting | Four failed, since a halted follower can no longer help to get anything answered. So one halted and one dead replica stop the shard. That also prevents [the loss by a forced skip](forced-skip-loses-later-records.md). |
| The simulator's 297 tests | Two failed. In seed 3 of `minority`, calls stayed unanswered beside one lasting fault, and `a_slow_follower_is_still_counted_on_in_a_new_term` had a producer refused. Their causes were not found. |

**What is left to try.** The trial could be finished. Followers would have to work out the answers to queries too, and checksum what a read takes from the index. A replica that cannot get its answers confirmed would have to let their askers go.
That would cover state that is wrong on a minority of replicas, at the cost above.

[A later review](../reviews/drains-and-vouches.md#two-open-bugs) saw no small and safe fix, and tried none.

**What no fix can cover.** A Kafka client takes each answer from one node. Whatever that node has checked, the same bad memory or bug can change an offset afterwards, and a batch's checksum does not cover its offset.
Nor can any node tell if most replicas are wrong in the same way, as after a bug that they all have.

**Test.** `known_issue_a_replica_that_has_diverged_serves_until_digests_are_compared` in `crates/server/tests/cluster/wrong_state.rs`.
