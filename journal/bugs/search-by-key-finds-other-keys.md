# A search by key found other keys

Fixed. It was found by the tester of Kafka's protocol, and the case is [`search-by-key-finds-other-keys`](../../tests/cases/search-by-key-finds-other-keys).

**How it showed.** A search for one of three consecutive ids of 22 digits gave all three records.

**The cause.** Keys were compared as `serde_json::Value`, which rounds such numbers.

**The fix.** Their digits must be the same too.

**The test** is `numbers_that_round_to_one_double_are_different_keys` in `crates/metadata/src/record_filter.rs`.
