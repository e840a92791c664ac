# A deleted schema's reference came to mean another schema

Fixed. It was found by the tester of data formats and connectors, and the case is [`deleted-schema-refers-to-another-schema`](../../tests/cases/deleted-schema-refers-to-another-schema).

**How it showed.** After both were deleted for good and the reference's subject was registered anew, a consumer read 12 units and 99 cents as 99 and 12.

**The cause.** Only live schemas counted as referrers, and a version's number is given out again.

**The fix.** A version to which any schema refers cannot be deleted permanently. Never reusing the number would still have left those consumers with a 404.

**The test** is `a_version_that_a_deleted_schema_refers_to_is_never_deleted_for_good` in `crates/registry/src/tests.rs`.

**The cost, and what is left.** Such a version can only be deleted softly.
