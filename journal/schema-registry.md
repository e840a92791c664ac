# The schema registry

Each node serves Confluent's API from its own copy of one tag on the control shard. Any node appends, and a fence acts as compare-and-swap. Ids follow the clock.

## The problem

Ad logs are Avro or Protobuf, and their serializers do not start without a registry. With 0.5.0, every registry call got an empty 404, and billing rejected all 1,200 events
that Confluent's serializers wrote in a trial. A second system for schemas would be a second thing to replicate, secure and back up, and a restore of one without the other misreads Avro in silence.

## Where it is stored

| Option | Verdict |
| --- | --- |
| In the catalog | The catalog stops at 5 MiB, and goes to every worker and command. |
| A compacted stream, as Confluent's `_schemas` | Users could write or delete it, and retention would have to be taught to spare it. |
| **A tag on the control shard** | Chosen. Backups, restores and recoveries needed no change. It is in the catalog's space, which users cannot read, and which a full follower may still copy. |

The tag is never trimmed. No schema is ever removed, so a snapshot would save only the small entries for versions and settings. The limit of 256 MiB is for life instead.

## Who writes

| Option | Verdict |
| --- | --- |
| The control shard's leader, with other nodes forwarding | The first plan. It needs a message for every kind of request, a takeover, and parsing beside the controller. |
| Unfenced appends that name their predecessor, with losers ignored by readers | Every lost race would leave a schema's bytes in a tag that is never trimmed. |
| **Any node, after a fence** | Chosen. The fence says where the tag ends, and ends all earlier writers. A change costs two commits, and racing nodes back off at random. |

A node parses and compares before it fences, so the window for a race is one round trip. One race is left by the fence: a node decides on an id, the shard is recovered to a state that still has its fence,
and its append then lands with an id that the lost history also gave out. So an entry names the offset at which it expects to land, and is void elsewhere. A recovery skips offsets, so that always shows.
An entry also names its predecessor's stamp, by which a node finds that its copy is of an undone history.

`store/tests.rs` runs four nodes over a log that loses requests and answers, delays them for seconds, and is restored to random points.

## Ids

An id has 31 bits, and a restore cannot know how many the lost history gave out.

| Option | Verdict |
| --- | --- |
| Count from 1, and skip a fixed number at a restore | Two restores of one backup give the same ids. |
| A hash of the schema | With 31 bits, 10,000 schemas collide with a probability of 2%, and a collision with a lost schema cannot be seen. |
| Skip to the seconds since 2026 at a restore | The first plan. A burst of 100 ids after one restore overtakes a second restore a minute later. |
| **No id above the seconds since 2026** | Chosen. The skip is then always enough. It costs a limit of one id a second just after a restore, when only lost schemas need ids. |

Ids also never trail the clock by more than a million. That keeps them far from the small ids of other registries, so imports do not collide, and a record from elsewhere is rejected instead of misread.

## How a task gets a schema

A task must not reject a record because the registry is slow or down, since a rejected click is lost revenue.

| Option | Verdict |
| --- | --- |
| The broker resolves each id before it stores a job's input | The first plan. Records that were stored before the job, or by the log's own protocol, would still need another way. Producers would stall for one bad record. |
| Each worker follows the registry's tag, and a record counts only if its schema's stamp is lower | Stamps of two shards are not in wall-clock order, so a skewed clock would reject good records. |
| The worker scans each slice for ids before the task gets it | It would decompress all input twice, JSON too. |
| Record each missing id in the registry | Garbage would fill a tag that is never trimmed. |
| **The source stops at the record, and the worker asks a node** | Chosen. JSON costs one test of a byte, and the task's marker records the outcome. |

An absence is valid only for records that were in the log when it was confirmed, so a task forgets absences when its feed gets new slices. At first each unknown id cost a question of its own, and one batch of 3,000 values with different ids delayed a charge by 13 s.
So an answer now names the whole range of free ids around the one that was asked for. Clearing the cache when it was full also made a task look for ever through one slice with over 1,024 ids, so it is cleared only between slices.
A JSON object behind an unknown id asks nothing, as in earlier releases. It is validated once for each id, because Avro can begin with `{` and end with `}`. The Avro of the numbers -62 and -63 is even valid JSON, so an empty object goes by its schema.

The type of bare Protobuf is a stream's setting, but a job copies it into its parameters. A task that read the setting itself would decide differently after a takeover, and would need the catalog for any malformed record.

### An id that a restore has lost

This was the first decision. Tasks [now wait](bugs/restore-that-loses-a-schema-loses-later-clicks.md), since an operator can see the wait and end it.

A producer that runs on after a restore may use an id that the backup lacks, and jobs reject those records. Waiting instead was considered, since the lost ids are known to lie between the last that the backup has and the restore's floor.
It was not built. Nothing brings such a schema back by itself, because a restarted producer gets a new id. So the wait would stop the whole partition, with every other producer's clicks, until an operator imported the schema,
and for good if nobody has it any more or a damaged record falls in that range of a million ids. A reject costs only those records, pages at once, and can be undone: the id is never given to another schema, so it can be imported, and the records sent again.

No reader can do better. Take two histories with one backup, after which a producer registers the Avro record `{a, b}` in the first and `{b, a}` in the second. Both get the same id, and can write the same bytes.
The restored cluster then has the same state and input in both, the right rows differ, and Kafka's protocol has no way to ask a producer for its schema. These were weighed on paper, and none was built.

| Option | Verdict |
| --- | --- |
| Refuse to store a record whose id is in the lost range | Serializers do not register again after an error, so the records would be lost at the producer, where now they are kept. Other binary values that begin with a zero would be refused too. |
| Make the id a hash of the schema, so that registering it again brings the id back | A producer that runs on never registers again, and a job has rejected its records by the time that another does. A guid in a header works like this already. |
| Read it by the subject's latest schema | Avro is then misread without an error. |
| Have `restore` take the schemas of a later backup, or a node's copy | It helps only if those have survived, and an import does the same by hand. It is the one that is worth building. |

## What reading costs

The goal was no more CPU than JSON, and billing's tasks miss it on the standard load. These are nanoseconds of CPU an event, from three alternating runs of `FORMAT=... event_cost billing 100 4 10`
on a machine that was far too busy for exact figures. All three formats gave the same digest of the output.

| JSON, as columns | Avro | Protobuf |
| --- | --- | --- |
| 846, 1,094, 1,040 | 1,354, 1,099, 1,240 | 1,602, 1,870, 1,425 |

JSON has been parsed by the broker and arrives as columns, while binary records are decompressed and decoded one by one. So the log's nodes should spend less on them, which was not measured.
The next steps are to recognise a known frame without looking for JSON and headers, and to store binary records as columns too.

## Outputs

An output is written as JSON first, and then encoded by its schema. That is slower than encoding events directly, but one encoder serves serde's types and SQL's rows, whose upserts are kept as JSON anyway.
Billing's outputs are 2% of its events. The libraries' own conversions from JSON were not used: Avro's has no decimals or times from text, and Protobuf's needs RFC 3339 and takes no decimal for a string.

A binary key is encoded after its partition has been chosen by its JSON. Going by its bytes, as Kafka's clients do, would have moved every key whenever its schema got a new id, and the task that has a key's state would not own that partition.

SQL's times start in the year 0, where Protobuf's start in the year 1, and the decoder gives any earlier time as a number because Postgres has no year 0. So the writer rejects such a row, where the next job used to.

The command that starts a job registers the schemas, and the ids become parameters. If tasks registered them, an incompatible schema would fail a running job instead of a command.

## Following another registry

The first plan had the controller copy all of the other registry's schemas in the background. That cannot show that an id does not exist, so a question on demand was needed anyway, and then it is all that is needed.
It also copies only the schemas that are read, out of what may be a company's whole registry. The price is that a schema which is first met during an outage waits for its end.

Versions are not copied, since a part of them would give wrong answers to `latest`. So the cluster's own API is closed while it follows.
A plain 404 is taken for an outage, because a proxy gives one while its backend is being replaced. A server that lags behind its peers can truly deny a new id, which is why a denial must last two seconds. That figure was a guess, and a denial now [needs a higher id as its witness](bugs/registry-behind-one-url-loses-clicks.md).

## Comparing schemas

`apache-avro` parsed [at first](schema-parsers.md), but its `can_read` takes no names from references, and reports a union or an enum that only partly fits as a success of a second kind. Our own check is 170 lines.
No maintained crate compares Protobuf or JSON schemas. The `jsonschema` crate would only have checked a schema against its draft, and was left out.

Avro's own canonical form drops defaults and logical types, and the library's serialization drops the attributes of primitive types, such as Debezium's `connect.name`. Either would give two schemas one id.
So the digest is over the JSON with full names and sorted keys. Protobuf's is over the text that we print from the descriptor, which is also what a client gets for a schema that came as a descriptor.

Confluent's Java serializers are not on Maven Central, so only the Python ones are tested. The compatibility rules follow Confluent's documented behaviour, and have not been compared with its server.
