# A time in microseconds made a backlog late

**Found by** a search of other systems' public bug reports. The case is `time-in-microseconds-makes-a-backlog-late`.

**How it showed.** One of 600 old events had microseconds for milliseconds. The 499 after it were rejected as late, and it had neither a result nor a reject.

**Cause.** `TO_TIMESTAMP_LTZ` only multiplied, so it made a time in the year 58,000, which moved the watermark to the present.

**Fix.** It gives null outside the years 0 to 9999. The reader also rejects any row whose time is outside them, however it was computed, which covers old plans. A wrong time that a `TIMESTAMP` can hold still moves the watermark.

**Test.** `a_time_that_no_timestamp_holds_is_null_and_moves_no_watermark`.
