# Lookups denied IP addresses and the empty key

**Found by** an independent test of sinks and lookups, by a model that had not written the code. Its case is `lookups-deny-addresses-and-the-empty-key`.

**How it showed.** A node answered 404 for keys that had values, and `state --key` printed no entries.

**Cause.** Text that did not fit a key's stored form counted as an unknown key, no route matched the empty key, and the command took every 404 for an absent value.

**Fix.** Such text gets a 501, and the empty key has a route. The command reads the changelogs itself unless the node says that the key has no entry.

**Test.** `crates/stream/tests/jobs/lookups.rs` checks the refusal, and the case checks the rest.

**The same mistake elsewhere.** The text of a key that is stored as bytes, such as a `Uuid`, was taken for those bytes, and still got a 404. A table with such keys now gives a 501 for any that it does not find.

**A regression.** After the first fix, one table's 501 made `tagline job state --key` drop what other tables had, so it failed for a job whose tables have different types of key. It now passes over
such a table if another has the key. `crates/stream/src/cli/lookup.rs` has the test.

**Not a bug.** The same test saw a variant `B(())` shown as `"b"`, where serde gives `{"b":null}`. Its stored bytes and shape are those of a unit variant, and a lookup shows a value as it is stored. No other value has that text.
