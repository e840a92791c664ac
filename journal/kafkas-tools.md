# What Kafka's tools need

**Tagline serves the administrative calls that it can answer truthfully, and refuses the rest.** With that, MirrorMaker 2, distributed Connect and Streams run unchanged, and 12 of librdkafka's 22 admin subtests pass, where 5 did.

## Decisions

- **An ACL is never widened.** A right covers a prefix, so an ACL for a literal topic is refused. `ALL` on every topic would make an administrator of the cluster, so it must be asked for on the cluster.
- **Settings without an effect are kept and reported.** Tools read back what they have set, and change it again if it differs.
- **Deleting an unknown setting succeeds.** MirrorMaker deletes each setting that its source leaves at the default.
- **DeleteRecords needed no new command.** An expiry already names the first offset that is left, and that offset may lie inside a batch.
- **Share groups and the new group protocol stay unannounced.** The Java client then says that the cluster does not support them, and for groups it names the setting to change. Its share consumer logs that and goes on polling.
- **A commit of offsets that is in doubt for one topic fails for all, if it is from librdkafka.** We had believed that every client retries the partitions that failed. librdkafka retries only if all did.

## Outside tests

These ran once, against three nodes without logins. They were not run against Kafka beside it.

| suite | passed | failed, and what it needs |
| --- | --- | --- |
| librdkafka 2.17, quick tests that need a broker, without those named for transactions and share groups | 80 | 0109, 0115 and 0119 set ACLs with Kafka's script, which they were not given. 0129 needs transactions. |
| its admin subtests | 12 | Three need ACLs without logins, two place replicas by hand, two change a broker's settings, and one changes SCRAM credentials. Two expect a committed offset's leader epoch back, which is left out on purpose. |
| franz-go 1.22, `pkg/kgo`, including tests that need no broker | 139 | One each needs transactions, `__consumer_offsets` and batches over 4 MiB. One needs to run in its source directory. Ten skipped themselves. |

In the first run, 0030 and 0051 got `NOT_COORDINATOR` in the cluster's first 20 seconds, on an overloaded machine. They passed in the second, and the cause was not traced.
That first run also showed four gaps, which are closed: authorized operations, groups' type, which records of a batch lack a key, and `INVALID_TOPIC_EXCEPTION` for a name that no topic can have.
