# A lookup denied a key that was written with spaces

A model that used the product as a new user found it. A SQL job counted views by user and campaign, and a lookup with the key as Python's `json.dumps` writes it got 404. A bidder would take that for "never shown".

**Cause.** A SQL job keeps each row of its result under the text of its record's key, and the node compared texts. Rust jobs' structs were already matched by value. The same fault hid `1.5` for the stored `1.50`, a time
with a `T`, and an escape such as `\u00e9`.

**Options.** Compacting any key that looks like JSON would be wrong for a `STRING` key, where `{"a": 1}` and `{"a":1}` are two keys, and could not order the fields. Storing keys in another form would change every job's state.

**Fix.** The job's plan has the key's columns. The node reads the key by those, and writes it again with the job's own writer. An object that lacks a column gets 400. `tagline job state` does the same.
That command also told answers apart by their wording, so a header now has a code.

**Test.** `a_row_is_looked_up_by_its_keys_value_however_that_is_written`.
