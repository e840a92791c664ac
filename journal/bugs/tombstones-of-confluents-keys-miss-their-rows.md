# Tombstones with Confluent's keys missed their rows

Fixed. It was found by the tester of data formats and connectors, and the case is [`tombstones-of-confluents-keys-miss-their-rows`](../../tests/cases/tombstones-of-confluents-keys-miss-their-rows).

**How it showed.** Under a JSON Schema the key 333 was rejected. Under the Avro schema `"bytes"`, a tombstone did nothing.

**The cause.** Any eight bytes were taken for a binary number, and Java writes such Avro without its length.

**The fix.** A key whose id is a registered JSON Schema is JSON. Outermost Avro bytes are the whole payload, unless that begins with its own length.

**The test** is `keys_are_read_as_confluents_serializers_write_them` in `crates/schema/src/tests/reader.rs`.

**The cost, and what is left.** Serializers write those bytes in both ways. A key without a length whose first byte happens to be the right one, as one random digest in 256 has, is still read without that byte.

**Why no reader of the record can fix that (KI-119).** The bytes `02 05` are the key `05` with its length, and the key `02 05` without one. Both serializers register the same schema and get the same id, and a tombstone has no value to compare with. So two streams with the same tombstone need different rows deleted.

| Option | Why it was not taken |
| --- | --- |
| Always take the whole payload, as Confluent's Java does | Every key from a serializer that keeps Avro's rules would change, and release 0.6.0 has stored such keys. |
| Delete the rows of both readings | With numbers as keys, deleting 5 would also delete 517. |
| Reject a key that has two readings | Every key that has its length has two. |
| Go by the stream's earlier keys | A reader that starts later would read the same record otherwise, and one stream may have both kinds of producer. |

A cure must be told which serializer writes the stream, by a new setting, or must have a sink keep each row's key as bytes. Neither was built. `known_issue_a_key_of_bytes_loses_a_first_byte_that_equals_its_length` shows the fault.
