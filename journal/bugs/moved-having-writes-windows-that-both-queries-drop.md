# A moved `HAVING` wrote windows that both queries drop

**Found by** a test of the operator's tools. The case is [`moved-having-writes-windows-that-both-queries-drop`](../../tests/cases/moved-having-writes-windows-that-both-queries-drop). Release 0.6.0 has it too.

**How it showed.** `HAVING MAX(paid) > 100` became `WHERE paid > 100`, and `HAVING HOUR(window_start) >= 6` became `WHERE HOUR(ts) >= 6`. Both replacements kept the open windows, and then wrote one of hour 3 whose `MAX` was 5.

**Cause.** Behind a window, only conditions on its keys were taken for ones that could move in front of it.

**Fix.** Every condition behind a window counts (`sql/src/run/identity.rs`). If one goes while another is added in front, the open windows are dropped, which needs `--allow-drop`.

**Tests.** `conditions_on_a_windows_times_and_values` in `sql/tests/sql/mutated_replacements.rs`, and the case.

**Cost.** A change of a `HAVING` that has nothing to do with a new `WHERE` now drops the windows too, unless the old condition stays.
