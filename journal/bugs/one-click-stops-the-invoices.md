# One click stopped the invoices

It was found by the independent test of everyday use on 2027-01-08, as the case `one-click-stops-the-invoices`. A click whose id had U+0000 stopped the sink,
and no change of the table let it go on.

**Cause.** The sink sent that character raw, which Postgres refuses for any type.

**Fix.** A `bytea` column gets such a string in hexadecimal, and the error for any other column names that cure. With `text` columns the sink still stops until
the table is altered: changing the id would be a wrong answer, and billing promises to charge any id of 1 to 512 bytes.

The guide's table had `text` ids, so a click could still stop its sink. They are now `json`, which holds every id exactly, and the key is a generated column with the
advertiser's escaped name. `bytea` would not do, since Postgres reads the ids `a` and `\x61` as the same bytes. No cure is possible for a `text` column. Any text
that the sink put in place of such a string could be another record's own, so two advertisers would share an invoice or collide in the key.

**Test.** `test_the_guide_prints_what_it_says_and_its_table_takes_any_charge` and `test_text_with_a_zero_byte_fits_once_its_column_is_of_bytes`.
What remains is shown by `test_known_issue_text_with_a_zero_byte_stops_a_sink_whose_column_is_text`.
