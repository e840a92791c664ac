# A model's review of the answers, after the engine and the produce path were rewritten for speed

The rewrite changed no answer that the review could find. Two older bugs let an outage change a job's rows, and both are fixed. Billing has neither.

## What was found

| Finding | State |
| --- | --- |
| Timers behind a window and a stream [depended on timing](../bugs/outage-changes-what-timers-do.md#timers-whose-rows-are-merged-with-a-slower-stream) if their rows were merged with a slower stream. | Fixed. |
| [Sessions of a window's late rows](../bugs/outage-changes-what-timers-do.md#sessions-of-a-windows-late-rows) depend on timing if they meet another stream. | Fixed. |
| The audit's run 702 twice waited over 90 s for the cluster to heal, on an overloaded machine. No answer was wrong. | Not settled. See below. |
| Three of 209 generated jobs give other rows than the last release, even with no grace. Each merges two streams. Both builds give the same rows under every timing. | [Two deliberate fixes cause such differences](#rows-that-differ-from-the-last-release), and both answers are allowed. |

## What was checked

| Promise | Check | Result |
| --- | --- | --- |
| P1 to P5, idempotent producers, and billing's eight rules | The audit's runs 506, 705, 706, 1301 and 1302 | All were right. |
| P6 and P7 | Runs 709, 806 and 811, and the cases about clocks | All were right. |
| Rows that are due to the millisecond, a cutoff's commit, gaps, avalanches and large state | Five modules of the audit | All passed. |
| Every operator is exact under faults and through an upgrade | `test_jobs` and `test_poison` | Both passed. |
| Producers, consumers, time, full disks, and the upgrade from the last release | 61 scripts of `tests/cases` | 59 held. The other two are below. |
| Programs that follow the released documents keep working | The release's two examples and the eight samples of its guide | All compile, and their tests pass. |
| An outage never changes results | 3,901 generated jobs | Six depended on timing, and three still do. |

The generated jobs are trees of timers, expiring state, windows, sessions, joins and merges, in six layouts. Each got the same batches, with late events, in four ways: live, as a backlog,
across crashes, and across crashes with its state fetched on demand. The build from before the rewrite ran 223 of them, and gave the same rows for each. Rows were compared without their order.

Reading the changes found no fault in the watching of clocks, decoding ahead, the flags of changed stores, deferred bulk input, the new encoders and parsers, or the broker's queues.

## Rows that differ from the last release

The review's generator was not kept, so its three jobs could not be run again. We wrote another (`crates/stream/tests/jobs/outages/generated.rs`), and ran 368 of its jobs on both builds,
with and without late events. Five gave other rows, which is the same share. Each gave exactly the release's rows once one fix was switched off.

| Seeds | The fix | The difference | Why both answers are allowed |
| --- | --- | --- | --- |
| 369, 418 | [Events that need no order pass the sorter](../bugs/waiting-events-hold-back-another-stream.md) | This build has the rows of the last input too. | The release still holds them, until the watermark rises again. |
| 244 | The same | Some late events get a further row, and are not counted in their window's first. Every window's sum is equal. | Those events are behind their own partition's watermark. In the release, the other stream's watermark saved them. |
| 188 | The same | A join with no grace lacks 344 of 14,819 pairs. With no late events it lacks none. | Likewise. Neither build promises the pairs of late events without a grace. |
| 255 | [A rank counts only the watermarks that are sorted by](../bugs/outage-changes-what-timers-do.md#timers-whose-rows-are-merged-with-a-slower-stream) | A process sees a window's rows and another input's events in another order. | Only that the order is the same in every run is promised. |

The new generator also found a fault that both builds had. In 2 of 1,000 jobs, windows were merged with sessions of the same stream, and their last rows were missing after a backlog until more input came.
A window's panes are sent at a pace, so they were ranked by a watermark that their sender had reached long afterwards, and waited in the sessions' sorter for a higher one.
Panes that need no order now always pass the sorter.

## Missed deadlines

The machine's load average was 100 to 260 on 32 cores. `wide-producers-freeze-every-node` failed then on a debug build. At a load of about 20, release builds from before and after the rewrite both held,
with the same rate. `refuses-producers-before-it-reclaims` could not set its scene on the debug build, and was not run again.

Run 702 has forty producers, and all connections go through one Python proxy, which waited for a core for four fifths of its time. A build from before the relays passed the run once under that load.
When every connection is slow to be greeted, a caller now also tries three relays for each node. One command had 16 connections open in place of 4.
It is not shown that this caused the stall. These are the seconds that each `cut_leader` of a shorter run took to heal, while the machine's load varied:

| Cores for the whole run | Before the relays | With relays | With at most three probes for each caller |
| --- | --- | --- | --- |
| One | over 90 | over 90 | over 90 |
| Three | 7, 8, 13 | 49, 63, 20 (debug build) | 9, 10, 32 (debug build) |
| Three, again | 7, 17, over 36 | 5, 14, 24 | not run |

That limit on probes was not kept. Its gain is within this noise, and probes for a paused node could keep out those for a cut link.
