# A sink's error showed a record's values to any user

**Found by** an independent test of a secured cluster, by a model that had not written the code. Its case is `sinks-error-shows-a-records-values`.

**How it showed.** A row broke a constraint, and one of its fields contained ", column ". A user with no rights then read the rest of the row in `sink show`.

**Cause.** Every user saw sinks' errors, so secrecy depended on parsing Postgres's messages correctly.

**Fix.** A sink's errors [reach only users who may read its stream](status-shows-records-to-any-user.md).

**Test.** Only the case shows it.
