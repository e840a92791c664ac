# Each repeat of an expired impression went through all the clicks that waited for its id, which stalled the worker for hours.

**How it showed.** In `stale-repeats-of-one-impression-stall-a-worker`, 50,000 impressions from a clock that was never set name the id of 100,000 waiting clicks.
Sound clicks were not charged, in any partition of that thread.

**Cause.** An impression that has expired when it comes is not held, so the next one is no repeat. Each took every waiting click out of the queue and put it back.

**Fix.** An impression that the watermark has passed can match nothing, and looks at no click. That alone would leave the same stall to a clock that is slow by just under
`attribution`. So the queue is searched as a tree, and a node that was searched in vain remembers the earliest time in it that is still to be matched (`billing/src/waiting_clicks.rs`).
The times that one id's impressions can match only rise, so a node is searched again only when one more of its clicks is passed for good.

**Tests.** `stale_repeats_of_an_impression_do_not_go_through_its_waiting_clicks` and the one after it, in `billing/tests/hot_ids.rs`. They count visits, and use no clock.

**Cost.** A queue that has been searched keeps one more entry for every 63 clicks. The first search of a long queue still reads all of it in one turn, but writes only those entries.
