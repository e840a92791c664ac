# Patterns and dates differed from Flink's, unlisted

**Found by** a search of other systems' public bug reports. The case is `patterns-and-dates-differ-from-flink-unlisted`.

**How it showed.** Eleven expressions differed, such as `$` before a last line break, `\p{Punct}` and `TO_TIMESTAMP('2027-1-3 9:05:07')`.

**Cause.** Patterns went to Rust's engine with only eight escapes rewritten, and [the last fix](functions-differ-from-flink-unlisted.md) mended only what had been reported.

**Fix.** Nine now agree. `REPLACE` of the empty text and a date plus hours are listed. [Generated expressions](../sql-against-flink.md) look for the rest of the kind.

**Test.** `patterns_and_times_are_read_as_java_reads_them` and `generated_expressions_have_flinks_types_and_values`.
