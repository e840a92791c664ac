# Read Avro and Protobuf in place, by tables

**Decision.** Libraries parse a schema, and `crates/schema` compiles it into a table of types. One walker for each format reads a record by that table, a level at a time and without copying.
Both the JSON of a whole record and the choice of a few fields by path are written once, above those walkers.

## The problem

Billing, SQL and the sink read only flat JSON, and ad logs are mostly Avro or Protobuf. Billing needs four fields of a record that may have sixty, two million times a second.

## Options

These are nanoseconds for a flat bid of four fields, each the least of 300 rounds, in the same minutes on a busy machine. So trust the ratios.

| Decoder | Avro | Protobuf |
| --- | --- | --- |
| The libraries' own values: `apache-avro`, `prost-reflect` | 330 | 370 |
| A toy plan, with no unions, nesting, merging or escapes | 49 | 50 |
| Tables, first version | 137 | 198 |
| **Tables, with copies of the visitor for strings and longs, and a word-wise search for escapes** | 100 | 157 |
| The same, for those four fields among 64 | 500 | 720 |

`serde_json`, borrowing, took 215 for the same bid. `cargo run --release -p tagline-schema --example decode_cost` gives the last two rows.
The libraries allocate for every field, wanted or not, and their memory is not bounded by the record's size. `serde_avro_fast` has another licence, and nothing like it exists for Protobuf.

The two changes of the fourth row were made together, and were not timed apart. They did not help wide records, whose time goes to skipping: 7 to 9 ns a field. What is left above the toy is mostly
the check of UTF-8, which is a call for each string, and Protobuf's two passes. The first finds each wanted field's last value, since a later one may replace it.

## What was decided about meaning

- **Fields match by name, by the writer's schema.** No reader's schema exists, so nothing needs resolving when a schema evolves, and a topic may mix formats.
- **An absent proto3 scalar is its zero,** and an absent `optional` is null even if proto2 gives it a default.
- **A wanted field with the wrong wire type is an error.** Java's library skips it as unknown, which would bill a price of zero for a record that was written with another schema. Bytes after an Avro record are an error for the same reason.
- **A value is judged only if it is read.** Skipped strings are not checked, and a skipped Protobuf message is not entered. So `stream read` may refuse a record that billing took.
- **The column chooses the form of a time.** A `timestamp-micros` is text for a timestamp column, its own count for a number, and milliseconds for billing. One outside the years 1 to 9999 is given as its count, since it often means "never".
- **The parts of a split Protobuf message are joined in an arena.** We first meant to apply each part in turn. That cannot give a nested value as one piece of JSON, and a `oneof` has to forget earlier parts.

## Limits

Avro has values of no bytes, so ten bytes can hold 2^62 nulls, and thirty types can describe a billion empty records. Limits on the schema would refuse honest ones. Instead each record may have 65,536 values and 32 more for each of its bytes,
which keeps the time in proportion to the input. A nested Avro value counts once for each level that passes over it. Nesting ends at 100 levels, as in Protobuf's libraries, and a record's JSON at 64 MiB.

## Tests

The libraries are the oracle, on random schemas and records that are whole, joined or damaged. CI runs 400 schemas of each format, and 20,000 passed once. They found one fault of ours: an `int` was read as a `long`.
They also showed that `prost-reflect` does not check the wire type of a map or a group, so there we may refuse what it takes.
