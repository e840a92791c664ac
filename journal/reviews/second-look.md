# An independent review of what the other reviews changed

## What was attacked

| Part | How | Found |
| --- | --- | --- |
| Reused impression ids under pacing | Read. Every charge was compared with a plain model of rules 1, 2 and 6, on 600 seeds with at most 40 ids, two partitions on one task, frequent takeovers, and in half of them no memory for state. | Nothing. |
| The memory that this takes | Read | Nothing is kept until pacing leaves impressions in the log. While one backlog lasts, each new filter takes at least 8 KiB more than the last, so they reach about 6 MB each after a billion impressions. |
| Watermarks that catch up | Read. 600 seeds with a leap of the clocks, idle spells, pacing and takeovers, against the same model. | No impression lost its charge or had two, every click had one outcome, and no window or `no_impression` row was early. |
| A producer that counts again within an epoch | Read; no client was run | A move of over 20,000 pairs also drops the checksums, which the journal did not say. A first batch that equals the old first batch [passes for its retry](../bugs/purged-topic-drops-records.md). |

Both comparisons are in `crates/billing/tests/rules.rs`, with 60 seeds each. The first fails if the ids of a backlog are not followed after a second takeover, and the
second if a watermark catches up past that of rule 6.

## Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `billing/tests/pacing.rs`, an id that comes back | Replaced | The old test was wrong: it demanded a charge for an id that rule 1 still held. The new one is stricter, since it checks both sides of the limit, and takeovers. |
| `stream/tests/jobs/outages.rs` | `play` takes a width for each stream. | As strict: the older tests draw the same random numbers and send the same records. |
| `billing/tests/clocks.rs`, heartbeats after a leap | A heartbeat that is ahead on purpose must close its window without losing the leap. | As strict: it is still exact to the millisecond on both sides, and now at the time that rule 6 gives. |
| `control/halts.rs` | The nodes are paused first, and a shorter log is filled up. | As strict: only the scene changed. |
| `control/inspection.rs` | Charges are ordered by their positions. | It no longer checked that one ledger's positions ascend, which is promised. That check is back. |
| `kafka/fetch.rs`, 120,000 partitions | It asks again on `NOT_LEADER_OR_FOLLOWER`. | One such error hid all other wrong answers in its response. Every response is now checked. The test no longer shows it if this fetch sometimes costs a node its lead. |
| `audit/run.py` | A restore may come before the traffic. | As strict: without one, the count of earlier sends is zero and the same records are sent and read. With one, reading starts after the restore, so those runs say nothing of a consumer that lives through it. |
