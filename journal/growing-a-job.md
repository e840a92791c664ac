# A running job grows by appending to its plan

**Decision.** An upgrade may add inputs, outputs and shuffles. They are appended to the job's plan, are read with cursors of their own, and have their stores numbered
after all others. Nothing that exists is renumbered or rewritten, so such an upgrade costs what any other does. `simulate releases` adds all three at a random moment,
and requires the added windows to equal those that were always there. None of 300 fresh seeds failed.

## The problem

Types of state [could already change](evolving-state.md), but a team that knows Flink also expects to add an operator or an output, and to change a gap. Four of five such changes were refused,
in words like "shuffle 2 would be new". The only way on was a new job, which charges every kept click again.

## The options

None was raced, since they differ in what they can lose and not in speed.

| question | rejected | chosen |
| --- | --- | --- |
| Which new shuffle is which old one | Flink's operator ids. Released jobs have none, and events on their way carry shuffles' numbers. | New ones come last. An upgrade is refused if an old state or output would lie behind a new number. |
| Tags for a new shuffle | More spaces. A job's spaces are consecutive, and the next belongs to someone else. | Free indexes of the job's first space, which has room for 48. |
| Where a new input starts | In the feed of the others. A feed has one cursor for each shard, so it would skip whatever came before that task's upgrade. Rewinding the feed would read all kept input again. | A feed for each upgrade. The price is that it has no fixed order with older inputs. |
| Rolling it back | The old release would have to carry positions in tags that it does not know. | It is final. A new output alone can be rolled back. |
| Another `attribution` | Storing it in each impression. That costs bytes in 336 million entries, and the floor would still be in the old terms, so a longer one would charge old input again. | An expiry stays `ts` plus the first attribution, and the floor waits for the difference. |
| Another gap | Panes of the new width. An open pane of the old width could arrive after its session had closed. | Panes keep their width, so the gap can shrink only to a quarter. |

Both of the last two need a value from the job's start. The upgrade that first changes it adds a parameter such as `initial-attribution`, so a job that never changes stores nothing more.

## A wrong guess

We first let a new input be merged in anywhere. Before a sorted shuffle, it sets the sender's watermark back, and that watermark ranks the events. A test got one key's events in the order
1, 5, 6, 7, 8, 2, 3, 4. Such an upgrade is now refused.

## Not done

A job cannot gain a stage, which needs new tasks. It cannot drop an input or a shuffle, which needs their events drained and their holds released. A fixed window cannot change its size.

## Mechanisms that were deleted

The special case for new outputs of the first stage became one kind of addition.

## Replays

`--from`, `--until` and other names for outputs are parameters that exist only if they are given, so no stored type and no fingerprint changed. They go by the time at which a slice was logged,
which needs no decoding and is the same in every replay. Seeking to `--from` would save reading the earlier input. It was left out because a partition with nothing after that time would
never get a position, and so would count as lagging and never be trimmed.
