# A session outstayed the watermark

**Found by** the independent test of SQL on 2027-01-08. The case is `session-outstays-the-watermark`.

**How it showed.** With a gap of 30 minutes, a session that ended at 10:30 was not written with the watermark at 10:37.

**Cause.** Rows are aggregated in panes of a quarter of the gap before the shuffle, and a session waited for the last pane that could extend it.

**Fix.** New SQL jobs use panes of one millisecond. The cost is that a key's rows are shuffled one by one, unless they share a millisecond. Running jobs keep their panes, which are in their state.

**Test.** `a_session_is_written_as_soon_as_the_watermark_has_passed_its_end`.
