# What went wrong

Case: `lasting-push-back-loses-clicks`. Found by an independent test of suspected bugs, by a model that had not written the code.

With syncs 150 ms slower and a grace of five minutes, impressions fell behind by 18 s each minute. After 17 minutes or more, up to 7% of the clicks had gone unbilled.

## Cause

Nodes held a normal stream back for 30 s of each minute, whether or not it had caught up in the other 30 s. Age ran on meanwhile.

## Fix

Nodes now pace only bulk streams. The consent, the spells and the threshold of five minutes are deleted. A normal stream also bypasses the window of 4 MiB in flight, and shares the reserve of memory that only urgent input had. An input of a join is never bulk, which closes the same gap for other jobs.

## Test

`a_slow_log_is_sent_as_much_of_a_normal_stream_as_of_an_urgent_one`, `a_job_that_is_too_slow_for_a_normal_stream_leaves_its_lag_in_the_log` and `no_input_of_a_join_is_bulk`.

## Cost

See [the other case of push-back](copy-of-billing-holds-impressions-past-the-grace.md#cost).
