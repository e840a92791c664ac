# An independent review of the budgets for groups, requests and subscribers, and of the rights for new requests

## What was attacked

| Attack | Result |
| --- | --- |
| Short Kafka requests that copy large groups; wide commits, offset lists and Produce requests on many connections | **Broken, and [fixed](../bugs/requests-hold-more-than-is-counted.md).** Eight loads each took a node past 2.5 GiB. |
| Floods of seeks, last slices, descriptions and checksums in the log's own protocol | **Seeks grew without limit, and checksums were not counted. [Fixed](../bugs/native-calls-queue-without-limit.md).** |
| The new requests, inquiries and commands, against the screen | By reading, no user gains a right. `SavedCatalog`, `Topology` and `NoShardsFrom` are refused to all users, and `ForgetStop` is for administrators. `AcceptLoss` was refused even to those, which is [fixed](../bugs/administrator-cannot-give-up-lost-records.md). |
| A subscriber that finds the feed's 64 MiB used up | By reading, safe. It falls behind in the same way as one that is out of credit. |
| Offsets near 2^59, stamps, and the warning about certificates | Nothing was found by reading. The warning does not cover an authority's own certificate. |
| The new tests of `groups/size_tests.rs` and `request_budget.rs` | Each fails without its fix. Eight changes were tried one at a time: no limit on joins, none on assignments, no share for small users, no bound on that share, no founder in a snapshot, no room from members that go, no eviction, and eviction of the smallest. |

## What remains

- The limits on groups are for each shard. One user can fill about 512 MiB on every shard, so a node that leads many shards needs that much for each. This was [fixed](../bugs/groups-fill-every-shard.md) later.
- A Kafka connection that is closed for a budget gets no error, since the protocol has none. The reason is in the node's log.
- No honest client was run at a documented limit, beyond the project's own tests.

## Tests that were changed

| Test | Verdict |
| --- | --- |
| `kafka/src/groups/tests.rs` | As strict. Calls only gained the user. |
| `kafka/src/groups/size_tests.rs` | Stricter. The expected failure allowed 3 GiB of members, and its successor demands a refusal within 256 MiB, with the right error. |
| `server/tests/cluster/three_nodes.rs` | As strict. It gained helpers, and its check of offsets only moved. |
| `security/src/authorizer.rs` | Stricter. It keeps both assertions, and adds one for a writer. |
| `tagline/tests/security/expiry.rs` | The same assertion, no longer expected to fail. |
