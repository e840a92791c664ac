# Tombstones with Confluent's keys missed their rows

Fixed. It was found by the tester of data formats and connectors, and the case is [`tombstones-of-confluents-keys-miss-their-rows`](../../tests/cases/tombstones-of-confluents-keys-miss-their-rows).

**How it showed.** Under a JSON Schema the key 333 was rejected. Under the Avro schema `"bytes"`, a tombstone did nothing.

**The cause.** Any eight bytes were taken for a binary number, and Java writes such Avro without its length.

**The fix.** A key whose id is a registered JSON Schema is JSON. Outermost Avro bytes are the whole payload, unless that begins with its own length.

**The test** is `keys_are_read_as_confluents_serializers_write_them` in `crates/schema/src/tests/reader.rs`.

**The cost, and what is left.** Serializers write those bytes in both ways. A key without a length whose first byte happens to be the right one, as one random digest in 256 has, is still read without that byte.
