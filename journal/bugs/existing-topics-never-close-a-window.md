# The guide to existing topics never closes a window

**Found by** a test that followed the guide. The case is [`existing-topics-never-close-a-window`](../../tests/cases/existing-topics-never-close-a-window).

**How it showed.** 200 clicks were charged, and `spend` had no row.

**Cause.** Windows wait for all three event streams, and the guide has nobody write `bids`.

**Fix.** With `no-bids=true`, which the guide now sets, the watermark of `bids` follows the log's clock. A running job can gain that by `job upgrade`. It is no default, since rule 5 promises that an empty partition holds windows back.

**Tests.** The case, and `a_job_that_is_told_of_no_bids_closes_its_windows_without_them`.
