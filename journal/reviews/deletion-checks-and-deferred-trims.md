# An independent review of the check for deletions, and of trims that are put off

It covers `9c64613` and `d97fdfc`. All of it was done by reading, unless a test is named. Neither fix was undone.

## Findings

| Finding | Outcome |
| --- | --- |
| The check rests on every shard of a topic having retired it before a successor exists. The controller only held back its answer, so clients could [use the successor earlier](../bugs/old-offset-in-a-topic-made-again.md), and a commit could still be saved under the old topic. | Fixed. `a_name_is_not_given_out_again_while_a_shard_has_yet_to_retire_its_deleted_stream` failed before. The lost commit itself was not staged. |
| A shard other than the group's counts as silent after a second, even if it has a leader. If the topic's shards and the control shard all stay that slow, commits are refused, and a new consumer gets no offsets. Before, both were only slow. | Kept, since nothing is lost and a longer wait would hold up heartbeats. `docs/kafka.md` spoke only of leaders, and now says so. |
| The changed test took its number of rounds from the constant that it tests, so a far longer delay would have passed. | It now has a number of its own. |

## Commits and offsets (`9c64613`)

| Question | Verdict |
| --- | --- |
| Is a commit still lost? | Only as above. A deletion that follows the check is concurrent with the commit. A deletion waits for the anchor, every later home and the target of a move, so an old catalog leads to a shard that knows. |
| Can a consumer stick? | Not for longer than the shards are silent or slow. A live partition cannot pass for a retired one, since a trim point never passes the last slice. All pauses of silent shards end together, and the group's own shard is always asked. An offset in a deleted topic is left out once the catalog has the deletion. |
| Do commits go on without the control shard? | Yes. It is asked only if the first shard of the topic was silent, or all are being passed over, or the node has never heard of the topic. While it is down, an election on a topic's only shard can refuse that topic's commits for three seconds more, with an error that clients retry. |
| Are the client suites less dependable? | We see no likely way. A commit is refused only after its first shard and then all the others, the control shard too, have been silent in turn. The suites were not run for this review. |

## Trims (`d97fdfc`)

| Question | Verdict |
| --- | --- |
| Can a hold stop retention for good? | No. The leader drops a trim only for a hold below it, and the next round lists that hold and trims up to it. An expiry that has lost all its trims is still a command, so that round is not skipped as needless. A leader that has yet to apply an entry of its term drops named trims only until then. |
| Can failed searches? | Not under one leader. The count is in its memory, so a damaged partition is not trimmed while leaders that all have the damage change more often than every 60 rounds. A search that fails can take three seconds, and a round has several, so 60 rounds can be many minutes. |
| Can it trim too much? | No. Both changes only take trims out. A trim that was put off is not kept, and is worked out again from the next listing and catalog. |

## The changed tests

`a_search_that_runs_into_damage_keeps_nothing_from_expiring` is **looser in one respect, and had to be**. It demanded that the damaged partition is trimmed in the first round, and now allows 61.
A damaged index and a busy shard give the same refusal, so the old demand was the bug itself: a trim without an offset after one failed search. No document promises a time for that trim.
The rest is as strict or stricter. The damaged partition must still be trimmed to the same stamp, every round must report its failure, and the sound partition must be trimmed in every round, now with its offset. We accept the change.

This review changed `nothing_is_said_of_a_name_while_a_shard_still_takes_writes_for_its_deleted_stream`, which relied on an unanswered request having made the stream. It now repeats that request with its token, as a client is told to.
Every assertion is kept.
