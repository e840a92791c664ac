# A replacement is a rescale to other code

**Problem.** A query could not be changed. Adding one address to a filter in front of billing meant removing billing, since a new job would have written every click again.
An [upgrade](job-versions.md) swaps code task by task, so both versions must share their stages and shuffles.

**Decision.** A replacement plans a new generation, as a [rescale](rescaling.md) does, but with another release. That gives it copying ahead of time, closing markers, holds, fencing of zombies, backups and cancelling for nothing.
It differs in two ways. Stores are paired by a table in the catalog, and not by their numbers. And the old tasks end stage by stage, since a new task cannot read an old shuffle.

| option | verdict |
| --- | --- |
| Stop, then start a new job at the old offsets | It loses the records in shuffles, and pauses for as long as the state takes to load. |
| Let new tasks read the old shuffles, as in a rescale | The new job may have no such shuffle, or send other columns through it. |
| Cut all partitions at one position of the log | Tasks read ahead, so it needs a pause that is agreed beforehand. Nothing needs it, since partitions have no order among them. |
| **Close the first stage, and let each later one run dry** | Chosen. The pause is about two commits for each stage, whatever the size of the state. |

**Workers need both codes.** Only the old code can drain its shuffles, and a new task decodes its parents' changelogs by the old job's list of stores. SQL's workers always have both.

**Who waits for whom.** A new task waits for the old tasks that had its partitions or keys. It also waits for those that wrote its output partitions. Otherwise an old upsert could land after a new one and stay for ever.

**No watermark rises for the cut.** Flink's `stop --drain` ends event time, which closes every window early. Here the old job writes only what is complete, and open windows go over with their operators.
Events that wait in a sorter go over too if their form and senders are the same. If not, the old job takes them early, and the command says so. Waiting for them instead could take for ever, since a partition may be quiet.

## Which operators are the same

Rust jobs name their state. SQL numbers its operators, so a new stage renumbers them. There an operator is known by what it computes from which fields (`sql/src/run/identity.rs`).

- **Filters are no part of that.** A changed `WHERE` is the commonest change, and a sum that went on under the new filter is what its user wants.
- **Operators that pass retractions are one.** If a filter between them changed, a retraction would be dropped although its row had passed, or the reverse.
- **An earlier release's plan counts with its former functions,** even after its [conversion](sql-plans-of-earlier-releases.md). Nothing records that a conversion has ended, and a row that it has not reached would be retracted by the wrong function.
- **A join's copy of a table is rebuilt** by reading the table again. That is no loss if the table is compacted.

The comparison is between two graphs that are built in one program, so nothing about it is stored, and its hash may change in any release. That is also why jobs from 0.5.0 need no record.
The manifest (`dataflow/src/evolution/manifest.rs`) holds only what this comparison needs. Upgrades still compare recorded facts.

## Checks

`simulate replace` replaces a job again and again under load and faults, by editions that add and remove stages, change their tasks, and sign their amounts. It checks that each payment counts once, and that each partition changes edition at one cut.
`tests/sql/generated_replacements.rs` draws both queries from seven kinds with filters, lookups and unions in front. For each partition it looks for a cut at which plain loops give exactly what the two have written.
`tests/sql/replacing.rs` and `tests/jobs/replacing.rs` cover windows, timers, sorters, tables and chains.
The case `old-jobs-are-replaced-amid-faults` replaces jobs of release 0.5.0 on real processes, through kills, a frozen worker and a restore.

**A wrong guess.** A new task was ready once it had caught up with its parents. The tasks of an added stage have none, so they never were, and 25 of the first 40 seeds hung.

**What the generated queries found.** Rows wait in `OVER` for the watermark, in stores that counted as its lasting state. A replacement that dropped the operator dropped them too, so they took effect in neither job. The old job now finishes them, as it does for a deduplication.

They also found that rows which wait in a lookup passed the old job's steps before it and the new job's after it. A filter that moved from behind the lookup to before it would then stop none of them.
Such rows now go over only if one of the two sides is unchanged. Finishing them in the old job at every change was rejected, since they may then miss a table's latest version.
