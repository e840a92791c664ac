# An independent review of the last six fixes

**Verdict.** Keep all six. `6a37088` opened one narrow way to lose an acknowledged record without `--force`, which has since been closed. The others were not broken.
The scenes ran in the simulator, or in a rehearsal of a job. No random runs were made, and none on real processes. Only the scene that lost a record was kept as a test.

| fix | attempt | how | result |
| --- | --- | --- | --- |
| `6a37088`, a vouch beside a remembered leader | A replica prepares to stop at each of 60 points of a copy, and the stop never comes. The others save a record, the leader is cut off, and an operator vouches. | Tested | It remembered the leader each time. The vouch counted, and the audit found nothing lost. |
| | A machine is restored with its memory in the middle of a copy, and its node has lost another shard. | Tested | **A record was lost** to [a vouch that should have been refused](../bugs/vouch-passes-for-a-remembered-leader.md). With the fix undone, it was not. |
| `4d2bffc`, the stored note of a loss | Another shard writes 800 records on the same node, which has four power cuts. Both emptied voters are then vouched for, without `--force`, while the only copy is cut off. | Tested | The note outlasted each restart, and the shard stayed stopped. |
| | Power fails at ten moments up to a second after a vouch. | Tested | Nothing was lost, and no note outlived the recovery. Up to 100 ms after the vouch, the operator had to give it again. |
| `4d2bffc`, and `088a379`, a node that took itself for new | A shard of one replica, or of three, moves away and back twice. All power fails in each move, at 30 different moments. | Tested | No replica claimed a loss, no operator was needed, and the audit passed. |
| `088a379` | A node that really is new is taken for one that has lost its copy. | Read | It gets its vote only once it has entries, and the rule passes over founders. The scene above has no node that its first topology leaves out, so it does not test this. |
| `1179674`, a skip after a restart | A replica that may have applied the entry reports that it has not. | Read | It reports a doubt until its poll has ended and it has applied all that its peers reported. A skip after a restart now needs `--force` even where it would lose nothing. |
| `d091546`, the question after a leap | The answer shows an old reading of an idle shard's clocks, or no answer comes. | Read | The query goes through a proposal, which carries a fresh reading. A failure that the session cannot retry makes the task believe the leap, as it did before. |
| `613b3d3`, timers on two streams that meet | Four more jobs: sessions merged with timers, timers merged with a plain stream, two stages of timers on each side, and sides of different depths that write one stream. | Tested | The rows were those of a live run, at every timing and in both layouts. |
