# An upgrade split a group whose key had a text from within a ROW

**Found by** the author of [the change that caused it](connects-nested-decimals-are-not-read.md), and listed as KI-144. No release has it.

**How it showed.** A `STRING` within a `ROW` or a `MAP` got Connect's date as `1` from release 0.6.0, and as `1970-01-02` afterwards. A running job then counted one day under two keys.

**Cause.** The readings of parts came to go by their types, and a part of text got the reading of a whole column of text.

**Fix.** Such a part keeps what Connect has written, as in the release. Parts that are numbers or times still get their values.

**An option that was not taken.** New plans could have had the new reading. But no plan knows whether its records have envelopes, so replacing any older job with a text in a `ROW` would have cost its state.

**Test.** `a_text_within_a_row_or_a_map_keeps_what_connect_has_written_as_in_the_last_release` in `sql/tests/sql/binary.rs`.

**Cost.** A decimal in such a part is base64 from Connect's envelope, and digits from Avro.
