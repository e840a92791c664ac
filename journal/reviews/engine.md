# An independent review of the fixes in the stream engine, billing and the commands

## What was attacked

| Part | How | Found |
| --- | --- | --- |
| A reused impression id | Read against rule 1; paced against unpaced on 1,800 seeds, with crashes | The first fix charged an id again while its first use was still held. [Fixed](../bugs/reused-impression-id-depends-on-pacing.md), and the chain of superseded impressions is gone. |
| The sorter | Live, after a backlog and across takeovers, on streams of unequal widths | Results of connected streams depended on timing. [Fixed](../bugs/outage-changes-what-timers-do.md), but for timers that follow only the narrower stream. |
| A quiet partition | Read | Events wait without bound in the task's state, as the guide says. The table moves to the worker's cache, but about 100 bytes for each event stay in memory. |
| `run_deferred`, `Clock::foresee` | Read | Nothing. |
| The probe of stored types | Standard types, and types that contain themselves or each other | Honest types that contain each other were refused. [Fixed](../bugs/upgrade-accepts-a-changed-type.md). |
| Lookups, search by time, rollback, lag, `stream read`, closed pipes | Read | Nothing. |
| A restarted static leader | Read; no client was run | Nothing. Its own assignments are never handed out, so a cooperative assignor costs at most a rebalance. |
| `in_sync` after an election | Read | A sound follower can be left out for a tick or two. That errs on the safe side. |

## Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `billing/tests/pacing.rs` | The comparison of paced and unpaced jobs takes the number of ids. | As strict: the old test has the same seeds and traffic. |
| `dataflow/src/task/lazy_restore.rs` | It counts deferred steps that have a record, where it counted waiting events. | As strict in what it is about: the same record must be blamed. |
| `stream/tests/jobs/{state,planning}.rs`, `tagline/tests/kafka/fetch.rs` | Visibility, a new field, imports. | As strict. |
| `tagline/tests/billing.rs` | Three processes that miss their agreed start are started again with more notice. | As strict: only a run that never began is repeated, and all three must succeed. |
| `tests/cases/search-by-time-freezes-the-kafka-door` | It also plants a real record from the future, and has it trimmed. | Stricter: without that, the search no longer goes far. |

The review itself replaced one test, `an_id_that_comes_back_after_its_attribution_is_a_new_impression_and_both_get_their_clicks`, which demanded the
charge that rule 1 forbids. Its successor checks both sides of the limit, paced and unpaced. It also had `play` in `outages.rs` take a width for each stream,
which leaves the input of the older tests as it was.
