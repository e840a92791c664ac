# Staged indexes and the order of refunds, each beside an older feature

A model that wrote none of this code read [staged indexes](../staged-indexes.md) and [position timers](../adjustments.md#judging-a-refund-in-the-logs-order) where they meet older features.
It then ran real processes of `06890400`, through the command line and librdkafka. **It found no new loss or wrong answer.** An earlier build panicked at the first forwarded event of a job with adjustments, which `d349eae0` had fixed by then.

Each row below ran once, at a load of about eight times the machine's cores. Fifteen runs with refunds were first started all together, and ran out of time or could not form their cluster. They show nothing, and the rows are from runs of a few at a time.

## Refunds

[`refunds-amid-changes.py`](../bugs/scripts/adjustments/refunds-amid-changes.py) has three nodes and three workers, and sends every record to a random partition.
It sends 600 refunds as soon as their clicks are acknowledged, and those must be applied. It sends 600 more six seconds before their clicks, and those must be rejected. Every advertiser's ledger was right in each of these.

| Paired with | How |
| --- | --- |
| Nothing | This is the control. |
| Takeovers and zombies | Each worker was killed twice. In another run each was frozen for 6 s. |
| Failovers | Each node was frozen for 4 s. |
| Rescales | Three changes of tasks, more partitions, and two changes of partitioner. |
| Moves | New shards and a rebalance, while the job was stopped, and before two replacements and three rescales. |
| Upgrades | `carry` was added and rolled back. A job that had gained `adjustments` by an upgrade was stopped for 9 s, and another was rescaled and replaced. |
| Replacements | Two in a row. A job of one task was also stopped, killed and replaced. |
| A backup and a restore | The stopped job had most of its input still to read. |
| Clocks | The cluster's clocks were ten minutes ahead for some seconds, and then came kills, a stop or freezes. It was not checked that positions were then ahead, so this is weak evidence. |

The cases `shorter-grace-frees-a-full-disk` and `full-disk-is-cured-as-status-says` also held with `adjustments` set, the second with eight partitions. They send no refunds, so they show only that the markers which carry positions do not keep a full disk from being cured.

## Staged indexes

[`clicks-meet-staged-indexes.py`](../bugs/scripts/adjustments/clicks-meet-staged-indexes.py) has two joins hold 840,000 impressions. With each change it sends first clicks on old impressions, second clicks on charged ones, and repeats of those impressions.
Each first click must be charged once at its price, and each second must be a `duplicate`.

| State | Changes, in turn | Result |
| --- | --- | --- |
| Indexed in memory | Replacement, move, kill, more partitions, kill | Right. |
| Cold | Kill, upgrade, rescale, kill, more partitions, kill | Right. The logs show 80 runs made from staged fingerprints. |
| Cold, in workers of 64 MiB, with `adjustments` | Kill, replacement, move, kill, more partitions, kill | Right, with 159 such runs. |
| Set up to be cold, with standbys and 1.7 million impressions | Kill, zombie, rescale, kill, restore, kill | Right. |

Three more runs of the larger size ran out of time before their final comparison. They had the right number of charges after each step, among them a rollback, zombies and restores.

## By reading only

- **A push of stamps is no longer harmless.** [Any reader may push them](../bugs/user-without-rights-pushes-stamps.md) an hour ahead. Positions then creep, so for that hour adjustments are judged as when the log's time is far ahead:
  whether a later click pays for a refund can depend on timing. No total goes below zero, and nothing is applied twice.
- **A filter that a replacement moves in front of an `OVER` or a deduplication** does not apply to the rows that wait there, so they are written although both queries would drop them.
  The manual says that a new condition applies to new rows. Only a lookup finishes its waiting rows in that case.

## Not tried

A lossy recovery, compaction of the inputs, the upgrade from release 0.5.0, a user without rights, and the replacement of SQL jobs were not run.

`status` often gave too few records in "has rejected 600 of 955 records", where 1,200 had been read. Those counts start again with each instance of a task, which may explain it. It was not traced.
