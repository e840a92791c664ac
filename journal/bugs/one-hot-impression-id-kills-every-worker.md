# The waiting clicks of one impression id were all released in one commit, which killed each worker in turn.

**How it showed.** In `one-hot-impression-id-kills-every-worker`, 2,000,000 clicks of one id wait behind one that is dated ahead. When the watermark passed it, the worker
outgrew its container, and so did each successor. The audit's `test_avalanches.py` had met a milder form: no row came until all 200,000 were made.

**Cause.** All that one call of a process does goes into one commit, and the join emptied the queue in one call. An impression also rewrote every click that it made a duplicate.

**Fix.** One call releases at most 256 clicks, and leaves the rest to a *chore* (`dataflow/src/api/chores.rs`). A chore is a key in the task's state, for which the process is called
between turns of input. A timer that is due at once would not do: no commit may come before a timer that its own watermark has passed.
An impression now changes only the click that it charges, and notes once which of the others are duplicates (`billing/src/waiting_clicks.rs`).
A click's reason is final once it is due, so no outcome depends on how far a release has come.

**Tests.** In `billing/tests/hot_ids.rs`, the two tests named `…_are_released_in_small_commits`. Another there compares long queues with a plain model of the rules, under takeovers.

**Cost.** The join has three more stores, so the format changed. A click that waits takes a few more lookups; speed was not measured.
Later charges and windows no longer wait for a long release, so its `unbilled` rows can come after them.
