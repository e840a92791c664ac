# `job explain` counts a charged click as waiting

**Found by** a review of billing and its engine at release 0.6.0. Its case is `explain-counts-a-charged-click-as-waiting`.

**How it showed.** With one waiting click, `waiting_count` was 2.

**Cause.** A click that is charged behind one that waits keeps its place in the queue, and the explanation counted places.

**Fix.** It leaves out the charged clicks that it passes while it lists the first hundred. A queue can have millions, so from format 23 on each id's charged places are counted as well.

**Test.** `a_charged_click_is_not_counted_as_waiting_however_many_wait_before_it`.

**Cost.** A click that waited for its impression takes one more write and one more removal in a small table.
