# What went wrong

Case: `copy-of-billing-holds-impressions-past-the-grace`. Found by an independent test of billing, by a model that had not written the code.

Billing ran with a grace of 5 s beside a copy with the default grace, and syncs were slow for 30 s. Impressions waited over 20 s in the nodes, and about 500 of 1,200 acknowledged clicks went unbilled.

## Cause

Nodes held back a normal stream if any job that read it agreed. A job with a short grace could withhold its consent, but could not veto another's. Clicks passed meanwhile, and aged.

## Fix

Nodes now pace only bulk streams. The consent, the spells and the threshold of five minutes are deleted. A normal stream also bypasses the window of 4 MiB in flight, and shares the reserve of memory that only urgent input had. An input of a join is never bulk, which closes the same gap for other jobs.

## Test

`a_slow_log_is_sent_as_much_of_a_normal_stream_as_of_an_urgent_one`, `a_job_that_is_too_slow_for_a_normal_stream_leaves_its_lag_in_the_log` and `no_input_of_a_join_is_bulk`.

## Cost

If impressions and clicks alone are more than the log or the job can take, nothing keeps the delay of clicks near 120 ms any longer. The job falls behind, and charges are late by as much. Up to 16 MiB of a normal stream can be in flight on a shard, in front of a click.

## Options that were rejected

Putting each job's grace in the catalog would have cured this case, but not [lasting push-back](lasting-push-back-loses-clicks.md). Stopping age during push-back would have let state grow for as long as an overload lasted. It [stops now](merged-impressions-wait-past-the-grace.md) only if the log itself is too slow.
