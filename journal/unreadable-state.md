# Types that cannot be read back are refused, and each value is checked

A job is refused at its start if probing shows that one of its stored or shuffled types cannot be read back. A task also decodes each value
before it commits it, and stops if the value differs. Only billing's held impressions opt out of the second check.

State is postcard, which does not describe itself. A test from outside ran a job with `skip_serializing_if` in its state, and another with
`serde_json::Value`. Both ran well, since a table keeps its values decoded, and neither could be restored after a restart.

The options:

- **A format that describes itself.** It would store most of these types, but every entry would carry its field names, and a hand-written
  `Deserialize` can disagree with its `Serialize` in any format. It was not built.
- **Only probe the types.** The probe that finds a type's anatomy shows where it needs such a format. It also makes up values, now both
  empty and filled, which shows the usual uses of `skip_serializing_if`. It cannot find a type that goes wrong for the number 13.
- **Decode each value, encode it again, and compare the bytes.** This refuses every `HashMap`, whose order changes. It also passes a
  value that leaves out a field and so has the very bytes of another: `{13, [1, 5]}` without its first field reads as `{2, [5]}`.
- **Probe, and compare a digest of what each value shows to serde.** Chosen. The digest ignores the order of lists and maps, and serde
  tells it when a field is left out.

The machine was too busy for timings to tell the builds apart, so we counted instructions with cachegrind, over 4 million events through
billing's tasks in memory. The counts include making the events, and "after" includes the seeded hash and the new pacing.

| instructions an event | before | after | after, with held impressions read back too |
| --- | --- | --- | --- |
| impressions only | 8,836 | 8,891 | 9,673 |
| the standard mix | 6,682 | 6,810 | 7,045 |

Reading back a held impression costs about 780 instructions, so `Expiring::without_read_back` exists, and billing uses it. Debug builds
check even then. The stored form of keys and values is unchanged.

This leaves room for state to evolve. A release already records each type's anatomy, so a later one can know how old bytes were laid out.
`#[serde(default)]` is accepted, and the check concerns only what the running code writes.
