# A window's partial aggregate of over 4 MiB stops its job for good (open)

**How it shows.** In `oversized-pane-stops-a-job-for-good.patch`, one key has 120,000 distinct users in a window, or one key is 5 MB long. The task panics at each attempt to close the window.

**Cause.** The pane is committed as state while it grows, and is shuffled as one event, which may take 4 MiB. New code finds the same pane in the state.

**What remains.** No fix was tried. It needs events that span markers. Nothing is lost or wrong, but the job must be removed and started afresh.

**Tests.** The two `known_issue_…` tests in `stream/tests/jobs/oversized_panes.rs`.
