# A lookup of a table with JSON keys needs the whole object

A lead from the independent test of SQL, by reading. It is no bug.

A lookup goes by the record's key, byte for byte, as it always has for a key of several columns. To take the bare value too would give some keys two readings, since a `STRING` may itself be the text of such an object.
Jobs of earlier releases write plain keys, and are looked up as before. `docs/sql.md` now says which key is meant, and `a_key_is_written_in_the_format_that_is_declared` shows it.
