# Debezium's interval was a million times too long

It was found by a test of that day's fixes on 2027-01-09, as the case `debeziums-interval-is-a-million-times-too-long`. 90 s were stored as 25,000 hours, and a
numeric without a scale was rejected.

**Cause.** The decoder of logical types knew neither `MicroDuration` nor `VariableScaleDecimal`.

**Fix.** It knows both, and takes a time of over a day, as MySQL has.

**Test.** `a_value_is_decoded_only_for_a_column_that_would_misread_it`.
