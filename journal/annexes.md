# Annexes: more state for the operators of jobs that are running already

**Problem.** Several operators needed an index, or a note of work under way, to stop being quadratic or making huge commits. A further named store changes a job's shape, so jobs of the last release would have refused their state.

| option | verdict |
| --- | --- |
| A second layout, for new jobs only | Running jobs would stay quadratic for ever, and both layouts would stay in the code. |
| Extra entries in the existing tables, under longer keys | They would have to use those tables' value types, and would show in inspections. |
| **Stores that are numbered after an existing one, and are no part of the shape** | Chosen. |

An annex follows its host through upgrades and rescales (`dataflow/src/graph/annex.rs`). It logs nothing until the cluster uses format 21, so the last release can read all state until `upgrade finish`.
Until then the operators work as they did, with their old costs. `tagline job state` shows the rows and versions in annexes, but not indexes or distinct values.
`tests/cases/hot-keys-go-on-from-the-last-release` takes jobs through that upgrade and back. Workers learn of the format from their duties, so they need no restart after the finish.
