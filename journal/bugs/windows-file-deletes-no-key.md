# A file with CRLF deleted no key

**Found by** the independent test of compaction on 2027-01-08. Its case is `windows-file-deletes-no-key`.

**How it showed.** `stream write --tombstones` stored a carriage return as each key's value.

**Cause.** Only the line feed was removed.

**Fix.** `stream write` and `log append` take CRLF as a line's end.

**Test.** `a_windows_line_end_is_no_part_of_a_value` and `a_windows_line_end_is_no_part_of_a_record`.
