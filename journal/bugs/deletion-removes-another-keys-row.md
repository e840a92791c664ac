# A deletion removed another key's row

**Found by** the independent test of SQL on 2027-01-08. The case is `deletion-removes-another-keys-row`.

**How it showed.** The tombstone of 3224115, as eight binary bytes, deleted row 123. Between two jobs, deleting the text `{"k":"x"}` deleted `x`.

**Cause.** The reader took a value's framings off every key, and then tried it as an object.

**Fix.** A raw key is read byte for byte. `raw` is refused for anything but one `STRING`, since Flink means binary numbers by it. With no format, eight bytes that start with a zero are rejected.

**Test.** `a_deletion_whose_key_has_two_readings_is_rejected` and `a_key_format_that_would_not_be_honoured_is_refused`.
