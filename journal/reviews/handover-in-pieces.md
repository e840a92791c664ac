# An independent review of the handover in pieces

The reviewer did not write [the change](../bugs/one-writer-fills-the-producer-table.md#a-crowd-held-up-a-move) (`a0d29ec`).

**Verdict: keep it.** No attempt doubled or lost a record. One fault could leave partitions sealed for good, and [has been fixed](../bugs/slow-handover-starts-again-for-ever.md): all the pieces had to go within ten seconds.

## What was tried

The tests that are named are in `crates/log/src/shard/producers/tests/moves.rs`. The rest was judged by reading. No move in several pieces was run on real processes.

| attack | result |
| --- | --- |
| Two controllers drive one move, or one dies between pieces | It holds. Each mover covers every producer in order before it gets the last piece, the windows are frozen, and a piece for a tag that has arrived is ignored. `two_movers_whose_pieces_end_at_different_producers_leave_none_behind` is new. |
| A move is given up or repeated | It holds. A seal is not judged again once all has left, so no later piece is refused. A tag that has left is expected by the move that sealed it, so no withdrawal can take it away between pieces. |
| A producer is forgotten, summarised or changed between pieces | It holds. Pieces are cut by key and not by tier, all of a producer's windows go in one piece, and each piece brings the bounds on what was forgotten. A sealed tag takes no write, merged or single. |
| A stream is deleted in mid-move | It holds, whichever home hears first. `a_move_goes_on_without_a_stream_that_either_home_retires_between_two_pieces` is new. |
| Snapshots | It holds. Adopted pieces are ordinary entries of the table, and nothing else is kept. The new tests reload the state from a checkpoint. |
| A user sends `SealRest` | It is forbidden, even to an administrator, like every command that the screen does not list. It is vetted as a seal is. |
| The new home is short of room | No step is refused for disk space, so that alone cannot leave a move sealed. But the pieces, 49 MB for a full table, are then written into the reserve, and again with each attempt. That was not tried on a full disk. A table that overfills is a known issue. |

## The tests that were replaced

| old test | was it wrong? | is its replacement as strict? |
| --- | --- | --- |
| `known_issue_a_crowd_of_producers_that_keeps_writing_holds_up_a_move` | Its bug is fixed. | Yes. The same 14,000 producers on 64 partitions are all recent, and the very first seal must succeed, where the old test allowed four. |
| `a_move_takes_along_a_redeployed_fleet` | Yes. It assumed a single message. | Stricter. It has 14,000 producers for 10,000 and a limit of 5 MiB a message for 8 MiB. The restart, the count of repeats and the next offset are checked as before. |
| `a_move_that_is_too_large_waits_rather_than_leave_behind_a_producer_that_may_still_retry` | Yes. It demanded the wait that was the bug. | Stricter in what it was for. Every producer's retry must be recognised at the new home, none may be forgotten for the move, and the partitions must stay closed until the last piece. |
