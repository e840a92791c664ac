# Rescaling a running job

**Decision.** A job's work is cut into *lanes* when it starts: one for each input partition, and one for each key group after a shuffle. A task is a fixed
set of lanes with one changelog, one writer and one tag for each shuffle, as before. A rescale makes a new *generation* of tasks. Each old task ends with a
last marker, and each new one goes on from the last markers of its parents. Small state is written again. Large state stays in the old changelogs, and is
fetched from there on demand.

## The problem

The only way to change a job's tasks was to remove the job, and with it the ledgers. Three things make that hard to do live.

- State is large. Billing at a million events a second holds 168 million impressions, about 10 GB before replication.
- State is opaque. A process may keep a table under any key, so nothing can tell which entries belong to which events.
- A click pays for every slice and byte of two markers. Whatever makes rescaling possible is paid for all day, by jobs that never rescale.

## Options

Only the last was built. The figures for the others are estimates.

| option | for | against |
| --- | --- | --- |
| Each lane has its own changelog, cursors and shuffle tag, and a task only commits its lanes together | A handover is an ordinary takeover of one lane. | Every job costs what it would at its largest. A ledger marker with three charges has three changelog slices, not one. Each window sends 352 × 352 slices, not 88 × 12, and each lane reads all watermarks. |
| Each lane has its own changelog, and tasks share the rest | No task ever reads another's changelog. | Still a slice for each lane in each marker: about a third more slices for billing. |
| Copy each key's state to the new task | Nothing of the old tasks is left. | It cannot divide opaque state, and it writes 30 GB in each rescale. |
| Running tasks give and take lanes, and senders switch tags | A small change moves only a few lanes. | Tasks, reads and stores must all change shape while they run, and each sender's switch needs its own protocol. |
| **New tasks, made from their parents' changelogs** | A task never changes. A handover is a takeover that replays other changelogs first. | Every task is replaced, also for a small change. A task with several parents has several cursors to merge. |

## The parts, and why they are so

**A generation is another job in the catalog.** It gets its own id, and so its own writers, holds and spaces, which the rules for removed jobs already
delete. Numbering new tasks on within one job would have left every old writer in its shard for ever. Only the hold on the input keeps one name throughout.

**Parents close by a marker.** The first idea was that children fence their parents, which needs no help from those. But a parent may have staged outputs
that are not delivered yet, and several children would have had to agree on who delivers them, before any wrote the same partition. A last marker needs
no agreement. It also has room for the cursors and watermarks, and tells the receivers that this sender has ended. A parent that has crashed is restored
like any task, and then closes.

**No sender switches.** A task writes only the tags of its own generation. A new receiver reads its parents' tags in the same read as its own, and passes
over the events of other lanes. A lane's old and new sender are on one shard, so that read keeps their order. This is why later stages go first, and why
a parent and its children move between shards together. The controller's order only saves time: the simulator closes tasks in any order.

**Watermarks count an old sender until it closes, and its children from then on.** Waiting for all new senders would have held every window for the
whole rescale. A child's clock for each lane starts where its parent's was, so none goes back.

**Places go on rising.** A new changelog's first place is past the end of all old ones, so a block's place says which changelog has it. The stores did not
change at all. What a takeover would replay is written again at once, so no replay ever reaches further back than the parents.

**Key groups: enough for four times the first tasks.** A fixed 128 or 512 would be more generous to small jobs, but each group has its own blocks, indexes
and share of a marker. Four times gives a ledger task about 30. A commit looks only at the lanes that changed, and the others once in 64 KiB.

## What the steady state costs

`billing/tests/marker_costs.rs` runs 100 tasks on 352 partitions in memory, with the same input and turns for each build. Before is the parent of 57a0072.

| job | markers | slices, before and after | bytes, before and after |
| --- | --- | --- | --- |
| billing, 2 million events and a window's end | 33,590 in both | 126,955 and 126,255 | 80.0 and 81.5 MB (+1.8%) |
| a small expiring entry for each event, after a shuffle | 13,660 in both | 76,042 in both | 7.9 and 8.5 MB (+7%) |
| the same, writing records without a key | 13,660 in both | 49,631 and 76,042 | 5.2 and 7.3 MB (+42%) |

The second is the worst case for key groups: nearly every event of a marker changes another group, and pays 14 bytes for that group's delta. The third
is a real loss. A task used to put all keyless records in its first partition. Now each goes to the partition of its key group, as a keyed one does, because
a key's records would otherwise change partition, and so lose their order, in a rescale.

## What a rescale costs

`bench/billing --tasks 100 --partitions 352`, with 20 to 50 s of attribution, rescaled to 400 and back, with every answer right in each run. The machine was shared with
builds and other loads (load averages of 26 to 107 on 32 cores), so at the full rate the other seconds say as much as the rescale does. These runs do not
have ten minutes of state.

| events/s | up: time, and worst second's p99 | down | the other seconds' p99 |
| --- | --- | --- | --- |
| 100,000 | 6 s, 18 ms | 4 s, 46 ms | 11 to 53 ms |
| 1,000,000 | 15 s, 179 ms | 5 s, 118 ms | 65 to 259 ms |
| 1,000,000 | 21 s, 276 ms | 6 s, 332 ms | 90 to 247 ms |
| 1,000,000 | 21 s, 1,778 ms | 6 s, 590 ms | not recorded; the whole run's p50 was 142 ms |
| 1,000,000 | 13 s, 141 ms | 13 s, 281 ms | 63 to 253 ms |
| 1,000,000, twice in one run | 20 s, 233 ms; 21 s, 729 ms | 12 s, 190 ms; 12 s, 204 ms | 94 to 281 ms |

So these runs do not show that no second's p99 is over 150 ms, with a rescale or without. In the first four, a merge handed over four times as many old tasks at once
as it does now. The first seconds of a merge, in which the ledgers change hands, were among the worst in several runs. The 729 ms came about when a window closed.

A table of 6 MB goes through three rescales with under a twentieth of it written again each time (`stream/tests/jobs/rescaling.rs`).

## What was wrong at first

- One cursor for each read is not enough after a merge. One parent may be far ahead of another, and its input may be trimmed to there. Starting from the
  slower would read all that is retained again, and starting from the faster would skip events. So inherited tags each have their own start. The planted bug
  `one-cursor` does the latter.
- A partition that pacing reads a second time may be worked off beyond the point that the new task's first read has reached. Its progress must not count
  for the other tags. This was found by reading, and no test is known to reach it.
- A block may have been written before its task left a shard and after it returned. A read of only its bytes took the gap for a hole (293e9a8). The rescale
  seeds found that.

## Not done

A rescale cannot be cancelled. It replaces tasks whose lanes do not change. It does not spread a job over more shards by itself. Partitions and key groups
cannot be added.
