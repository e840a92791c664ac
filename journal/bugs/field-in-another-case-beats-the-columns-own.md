# A field in another case beat the column's own

**Found by** the independent test of SQL on 2027-01-08. The case is `field-in-another-case-beats-the-columns-own`.

**How it showed.** `{"N":null,"n":"0"}` gave the column `N` the value 0, and `{"e":"report","E":1001}` was rejected because `report` is no number.

**Cause.** The reader parsed each field as it came, and took a null value for a missing field.

**Fix.** It chooses each column's field first, and parses afterwards. Two more faults in matching names were mended with it. Case was ignored only in ASCII, and a record with the fields `schema` and `payload` was unwrapped even if those were the table's columns.

**Test.** `a_field_in_another_case_counts_only_if_the_columns_own_is_missing` and `a_record_is_no_envelope_if_the_table_describes_its_fields`.
