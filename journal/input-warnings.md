# Warning of input that puts results at risk

Tasks count what they see in each input and send it with their reports, and `status` turns that into four warnings. The case that settled it: billing
charged 600 clicks over ten minutes of event time, wrote no `spend` row because one `bids` partition was empty, and `status` showed nothing wrong.

## The problem

Every warning was about the cluster. A job that rejected all of a stream for hours had no lag and no failing task, so it looked healthy, and no metric moved.
The partition with the lowest watermark was named by `job show`, but only to somebody who already suspected it.

## Options

These were weighed by reasoning. Only the last was built.

| where the facts come from | why not |
| --- | --- |
| `status` reads the job's `rejects` stream | It works only for a job that writes such a stream, and says nothing of watermarks or late events. |
| Counters in the task's stored state | They would survive a takeover, but would add to every commit and to the stored format, for figures on which no result depends. |
| Counters in memory, sent with each task's report | Chosen. It costs an addition and two comparisons for each event. A takeover resets the counts, as it does the task's other counters. |

A worker's heartbeat may hold 1 MiB. With an error of 200 bytes for each of four streams, about 1,000 tasks on one worker would have filled it, and the worker would have been
taken for dead just when its input was bad. So a heartbeat carries the text of only the latest error of each job and stream.

## Thresholds

- **Recent means recently read,** by the worker's clock, and not recently logged. Otherwise a job that works through a day's backlog would reject it in silence.
- **One reject is enough for a warning.** A share would need a window of counts, and one rejected click is still money. The warning gives both counts, and the alert on the metric uses a share.
- **A partition is blamed only against the others.** Comparing the lowest watermark with the present would warn of every backfill and every idle job.
- **An empty partition is blamed once an event has waited two minutes,** in event time. Waiting two minutes of real time would miss a backfill, and warning at once would greet every new job's first event.
- **Late events count only where a window, a timer or expiring state goes by their time.** The first rule was "wherever anything can read the watermark", and it warned of `budgets`, whose `ts` means nothing.

`tagline wait` takes every warning as a reason to wait, so one bad record would have stopped a rolling restart for five minutes. These warnings are therefore also listed under their job, and `wait` leaves them out.
