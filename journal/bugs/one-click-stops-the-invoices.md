# One click stopped the invoices

It was found by the independent test of everyday use on 2027-01-08, as the case `one-click-stops-the-invoices`. A click whose id had U+0000 stopped the sink,
and no change of the table let it go on.

**Cause.** The sink sent that character raw, which Postgres refuses for any type.

**Fix.** A `bytea` column gets such a string in hexadecimal, and the error for any other column names that cure. With `text` columns the sink still stops until
the table is altered: changing the id would be a wrong answer, and billing promises to charge any id of 1 to 512 bytes.

**Test.** `test_text_with_a_zero_byte_fits_once_its_column_is_of_bytes`.
