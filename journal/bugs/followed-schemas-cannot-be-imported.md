# Schemas that had been followed could not be imported

Fixed. It was found by the tester of data formats and connectors, and the case is [`followed-schemas-cannot-be-imported`](../../tests/cases/followed-schemas-cannot-be-imported).

**How it showed.** 3 of 3 imports were refused with "another schema has the id", and a later click was rejected.

**The cause.** A copy's digest is made from its id, and an import compared digests.

**The fix.** An import parses the schema that has its id, and compares identities. It then indexes the identity, so that producers find the id.

**The test** is `a_copy_from_a_followed_registry_can_be_imported_although_it_could_not_be_registered` in `crates/registry/src/tests.rs`.
