# A sink stored times with offsets from GMT hours off

**Found by** the independent test of clients and connectors on 2027-01-10. Its case is `sink-stores-times-with-gmt-offsets-hours-off`.

**How it showed.** `23:00:00 GMT+08:00` was stored 16 hours off, and JavaScript's `GMT+0100` four days off. The manual's own example for a `time` column was rejected, and so was `\xyz` for a `bytea`.

**Cause.** Postgres reads `GMT+n` as a zone of POSIX, which counts westward, and `0100` as a hundred hours. Its `timetz` takes no `T` after a date. Any text that began with `\x` was passed on as hex.

**Fix.** The name before such an offset is dropped, and so is the `T`. In a key the record does not fit instead: an earlier release may have made its row under the wrong time, and a corrected key would leave that row behind without a word. Only valid hex is passed on.
The first fix left out `timetz` and ranges (KI-122). They now follow the same rule, as do multiranges and a user's own ranges of times.

**What remains.** Rows that were stored wrongly stay so. The text of a composite type is still Postgres's to read.

**Test.** `test_an_offset_after_gmt_lies_to_the_east_and_is_refused_in_a_key`, the test after it, and `only_an_offset_that_follows_a_bare_name_of_utc_is_found`.
