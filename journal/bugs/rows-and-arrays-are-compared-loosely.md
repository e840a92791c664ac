# Lists and arrays were compared loosely

**Found by** the review of SQL, on real processes.

**How it showed.** With a null city, `(id, city) <> (1, 'Bern')` was true. In a list or an array, 0.1234567891 equalled 0.123457.

**Cause.** A list became a `ROW`, which is compared whole, after a cast to a common type that may drop places.

**Fix.** A list is compared field by field. Any other nested comparison, or a map's key, is refused if it would drop places.

**Test.** `a_list_is_compared_as_its_parts_are` in `crates/sql/tests/sql/values.rs` and the test after it, and the case of this name.
