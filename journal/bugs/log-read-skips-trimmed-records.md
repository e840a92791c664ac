# `log read` passed over trimmed records in silence

**Found by** the independent test of the log on 2027-01-08. Its case is `log-read-skips-trimmed-records`.

**How it showed.** A read from a trimmed position exited 0 if the whole tag had been trimmed.

**Cause.** The read's end came from the last retained slice, and there was none.

**Fix.** The end is the tag's last stamp, even if that slice was trimmed.

**Test.** `a_read_from_a_trimmed_position_fails_even_if_nothing_is_left`.
