# An upgrade of the cluster skipped input beside a source that read ahead

**Who found it.** The independent test of upgrades on 2027-01-08 found it, with the case `upgrade-skips-input-beside-an-ahead-source`.

**How it showed.** A job from an earlier release counted none of its 800,000 waiting events, and failed for good.

**Cause.** The new release put both sources in one feed, which went on from the further one's position.

**Fix.** It is [that for an added window](added-window-skips-input-that-reads-ahead.md).

**Test.** `an_input_that_reads_ahead_and_is_behind_loses_nothing_when_a_first_window_orders_it`.
