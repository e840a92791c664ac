# A key that is an array was not found by its slice

**How it showed.** In `array-key-is-not-found-by-its-slice`, `get(id.as_slice())` compiled, and found none of the keys that had just been set.

**Cause.** State is found by its key's stored bytes. Lookups took any form that the key can be borrowed as, and a slice is stored with its length while an array is not.

**Fix.** Lookups take the forms that implement `Lookup` (`state/src/borrowed_key.rs`), each of which is stored as the key is. A slice now finds its array.

**Test.** `a_key_is_found_by_each_of_its_borrowed_forms` in `stream/tests/jobs/state.rs`.

**Cost.** A job that looks keys up through a `Borrow` of its own no longer compiles until it implements `Lookup`.
