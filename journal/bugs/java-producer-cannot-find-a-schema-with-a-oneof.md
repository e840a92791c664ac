# Java's producer could not find a schema with a field after a oneof

Fixed. It was found by the tester of data formats and connectors, and the case is [`java-producer-cannot-find-a-schema-with-a-oneof`](../../tests/cases/java-producer-cannot-find-a-schema-with-a-oneof).

**How it showed.** With `auto.register.schemas=false` it got 40403, and could send nothing.

**The cause.** Java prints oneofs last, and the digest kept the order of fields.

**The fix.** The identity has the fields by number. For schemas that were stored without it, a lookup that finds nothing parses the subject's ten latest versions.

**The test** is `the_order_of_fields_makes_no_difference_even_to_a_schema_that_was_stored_without_its_identity` in `crates/registry/src/tests.rs`.
