# An independent review of the fixes for late events, the end of time, a huge attribution and a second gap in the catalog

It covers the four fixes that came out of the [review of schedules](schedules.md). The new tests are in `crates/stream/tests/jobs/outages`, in `late_events.rs` and `end_of_time.rs`.
The tests of each finding were seen to fail before its fix.

## Findings

None of them touches billing.

| Finding | Outcome |
| --- | --- |
| In a source with lateness, an event after a heartbeat of `Time::MAX` was not refused. No watermark could pass its own, so it would have waited for ever, in silence. | Fixed. It is a bad record, as it is without lateness. |
| Nor was it refused in a job that sorts only late events. | Fixed likewise. |
| Since the fix, a late event waited for time to move even with one partition, where the guide says that nothing waits. | Fixed. A shuffle with one sender counts as ordered. |
| Late events with equal key, time and stamp took their order from arrival, if timers had made them or one record's events came by way of different tasks. A join's late pairs were ordered by a record that timing chose. | Fixed. A digest of the aggregate breaks ties, in place of the record. |
| Late events did not wait in front of an `already_partitioned` window that leads to a second one, whose rows then depended on timing. | Fixed. |
| The same, if the first window's rows are merged with shuffled events that are written out too. | [Open](../bugs/outage-changes-what-timers-do.md), with an expected failure. |

The fixes change the keys of the store of waiting late events. Each late event that waits is encoded once more, for its digest. More jobs refuse events after the end of time.

## What held

| Part | How | Verdict |
| --- | --- | --- |
| Billing's rows | Read, and its model run | Its window merges late events and none of its shuffles asks for order, so it gets neither the new store nor the new refusal. Rule 7 rejects a heartbeat at the end of time before the engine sees it. |
| Takeovers | Tested, with one after each step | A late event survives them, and leaves as soon as every partition is beyond its stamp. |
| Other jobs | Tested in all four timings | Sessions of rows, sessions of streams of unequal widths, and a second window behind a shuffled one give the same rows. |
| Upgrades | Read only | The store is part of the job's shape. It is drained whether or not the new version adds to it. |
| State | Read only | Each entry leaves with its event. While a partition is quiet the store grows, in memory, by one entry for each late event, as a window's further rows do. |
| The limit on `attribution` | Read, and its test run | Sound. Pacing still gets the whole value, which only makes it hold less back. |
| A second gap in the catalog | Read only | Sound. An undecodable snapshot leaves the gap's stamp as it is, and so starts no loop. A new read that passes an old gap can cost one needless snapshot. |

## The three changed tests

| Test | Verdict |
| --- | --- |
| The fourth timing in `outages.rs` | Accepted. The seeds, the input and the draws for faults are the same. In the three old timings the scheduler never acts, so it has nothing to drain. |
| The session of a late event | Accepted. It has the same job and input, and must now pass. |
| The end of time | Accepted. The input is the same, and the stop must give its reason. Only the backlog is run, but the test of the reject runs live, with takeovers. The old comparison still runs just short of `Time::MAX`. It left out lateness, which is tested now. |
