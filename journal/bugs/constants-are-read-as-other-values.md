# SQL read some constants as other values

**Who found it.** An independent test of the core found it on 2027-01-09.

**How it showed.** `SELECT units * 1_000` gave `units * 1`, with no warning. The table has the other forms.

| written | cause | now |
| --- | --- | --- |
| `1_000`, `0b11`, `0X10`, `10k` | The parser ended the number early, and took the rest for the column's name. | A word that touches a number is refused. |
| `'a' 'b'`, `k 'a'`, `k ISNULL` | The second part became the name. | They are refused. A name after `AS` is as before. |
| `DECIMAL '0.25'` | That type has no fraction, so the value was 0. | It is refused. |
| `COALESCE(a_date, '2027-01-01')`, and the same in `CASE` | Any text beside a date was a timestamp. | The result is a date. |
| A doubled quote or brackets in `DATE_FORMAT` | The quote was dropped, and the brackets were written. | The quote is written, and the brackets are not. |

**Tests.** `no_part_of_a_constant_is_taken_for_a_name` failed before. `no_part_of_a_typed_decimal_or_of_a_test_for_null_is_dropped`, `a_text_that_stands_in_for_a_date_is_a_date`
and `a_pattern_for_times_has_quotes_and_brackets_as_in_java` were run only with the fix.

**Cost.** `v > 1AND v < 5` now needs a space. A script that only resumes an older job may keep the refused forms. Running jobs keep their plans, so a statement with one of the last two forms may no longer match its job.

**Not examined.** The same test saw each of these once. A date without leading zeros casts to null. A timestamp's constant loses what is below a millisecond. `\p{Alpha}` goes by Unicode,
`$` does not match before a last line feed, and `length()` in a JSON path gives null. A comparison rejects its row if the common type of its decimals overflows.
