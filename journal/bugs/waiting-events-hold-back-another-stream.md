# Sessions stayed open although every watermark had passed them

**Decision.** Events that need no order pass the sorter at once, and waiting events hold back only the watermarks by which they are sorted. No stored job changes its shape.

**How it showed.** A job deduplicated clicks, joined them to a table of publishers, wrote that stream, and cut it into sessions. Both inputs' watermarks passed the sessions,
and no row came until one more click did. Without the sink in the middle, the rows came.

**Cause.** The clicks and the publishers share a group of shuffles, since they meet later. Deduplication needs the clicks sorted, so the whole group was sorted, by the clicks' watermark alone.
The last clicks wait there until that rises again, and so did the publishers behind them. Each waiting event also held the publishers' watermark at what its sender had then.
Without the sink, the window asks for both streams to be sorted, which makes the group serial and hides the fault.

**Options.**

| option | verdict |
| --- | --- |
| Sort by both watermarks, as without the sink | It is correct, but it holds the first stage to one task. It also changes the shape, so a stored job of this kind could not resume. |
| Hold the publishers' watermark only at each waiting event's own time | An old publisher that waits behind a new click still holds it. |
| Release a waiting event once it holds a window back | Timing would then decide the order that deduplication sees. |
| **Let the publishers pass** | They come from another input, so no order between the two was promised. A click's own watermark no longer counts the publishers', or timing would decide whether it is late. |

**What remains.** If one input feeds both a sorted and an unsorted shuffle of a group, and another input feeds only the unsorted one, all still wait, since that input's order must be kept.
Windows behind that shape close when the sorted input's watermark next rises. No result is wrong.
The expected failure is `known_issue_sessions_stay_open_if_one_input_feeds_both_a_sorted_and_an_unsorted_shuffle`.
We built the second option for it: a waiting event held an unsorted shuffle's watermark only at its own time. That closed the session promptly, but gave wrong rows. The waiting event is punctual by its sender's watermark,
and a later step may give it an earlier time, so one session of four came out as three rows. `an_event_that_waits_in_such_a_job_may_yet_extend_the_session` now guards against that. The event cannot leave early either, since its input's order must be kept.

**Tests.** `outages/partly_sorted.rs`.
