# Journal

Each file records one design decision: the problem, the options with their numbers, the choice, and the guesses that were wrong.
Its figures are from when the decision was made, and many are from single runs, as the page says. [docs/benchmarks.md](../docs/benchmarks.md) has the present figures, and [earlier-benchmarks](earlier-benchmarks.md) those of earlier code.
To understand the design from its root, start with [ordering.md](ordering.md). [Details behind the manual](details-behind-the-manual.md) has the thresholds that the manual leaves out.

[bugs](bugs/README.md) has a page for each bug that was found since `76aff74`, and [reviews](reviews/README.md) has independent reviews of fixes and redesigns, all made by models.

Older pages use some older words. The *door* is the Kafka broker, a *beat* is a heartbeat, a *life* is a process's incarnation, a store's *cut* is a checkpoint, and a *sick* node is a degraded one.

## The log

- [ordering.md](ordering.md): one order over many shards, without a sequencer; [ordering-model](ordering-model) is the experiment behind it
- [verdicts-at-apply-time.md](verdicts-at-apply-time.md): commands are judged when they are applied, not by the leader
- [storage.md](storage.md): one stream of writes, checksummed pages, and tables by tag
- [value-logs.md](value-logs.md): input is written once, and nothing is rewritten that is about to die
- [returning-replicas.md](returning-replicas.md): a restarted replica does not trust its disk
- [clean-stops.md](clean-stops.md): a replica that was stopped cleanly returns beside a dead peer
- [cluster-identity.md](cluster-identity.md): a random id, agreed before any node runs, and checked before a folder is written
- [catching-up.md](catching-up.md): a replica that is far behind copies by tag
- [timeouts.md](timeouts.md): short, and still right on a slow cluster
- [flapping.md](flapping.md): leaders that kept changing on a starved machine, and a `status` that saw nobody
- [sick-nodes.md](sick-nodes.md): a node that is much worse than its peers gives up its leads
- [proving-loss.md](proving-loss.md): a node is blamed for lost packets only once its peers' links are known to be sound
- [moving.md](moving.md): partitions and tasks change shards, and keep their names
- [wrong-clocks.md](wrong-clocks.md): age by uptime, and refusing producers while all clocks are implausible
- [limits.md](limits.md): what had no limit, or no way out
- [producer-table.md](producer-table.md): short-lived producers are summarised, not forgotten

## Durability and recovery

| Page | Decision | What settled it |
| --- | --- | --- |
| [crash-notes](crash-notes.md) | A crashed process proves its disk by a note in its machine's memory. | With one rack of three down, any crash stopped shards. |
| [two-running-formats](two-running-formats.md) | A build opens every release's data, and runs beside only the one before it. | 29 branches kept the faults of format 20 alive. |
| [disk-identity](disk-identity.md) | Only `tagline init` creates a cluster, and each shard's log names its disks. | Two missed mounts used to lose 200 of 200 acknowledged clicks. |
| [recovery](recovery.md) | `tagline recover` shows a plan, and acts only on that plan. | No record was lost without warning in 3,000 simulated disasters. |
| [backups](backups.md) | A backup cuts all shards at one position, while everything but the data path waits. | A position alone orders only two of nine kinds of dependency between shards. |
| [restores](restores.md) | A restore creates a new cluster, whose offsets follow from the time. | kcat missed 100 of 150 new records, and now misses none. |
| [cut-links](cut-links.md) | Connections are relayed around a broken link. | Charges wait at most 844 ms, instead of until the link is back. |
| [formats](formats.md) | Stored types only grow, and a shard switches format at a Raft entry. | Each of 18 formats had refused the previous one's data. |
| [rolling-upgrades](rolling-upgrades.md) | A cluster keeps its format until the operator raises it. | Billing stayed right through an upgrade at 1,000,000 events/s. |
| [migrating-old-folders](migrating-old-folders.md) | Formats 14 and 15 are rewritten as format 18, offline. | None of 220,000 impressions was charged again. |

- [restored-logs.md](restored-logs.md): a task notices that the log has lost what it read
- [halting.md](halting.md): a replica that cannot decode an entry, or whose state differs, stops and is mended
- [workers-ahead-of-the-log.md](workers-ahead-of-the-log.md): running workers go on from a backup of all nodes
- [power-cuts.md](power-cuts.md): a test on real processes that fails without fsync
- [ballast.md](ballast.md): a ballast file for disks that another program fills

## Billing and the engine

| Page | Decision | What settled it |
| --- | --- | --- |
| [an-old-job](an-old-job.md) | `bench/aged` makes a job a week old in minutes, and puts it through its operations. | Every benchmark had a short `grace`. |
| [remembering-charges](remembering-charges.md) | Billing remembers each charge for a horizon, and refuses only what is older than a forgotten one. | A stalled producer has 100 of 100 clicks charged, where it had none. |
| [waiting-on-evidence](waiting-on-evidence.md) | A click waits while older impressions still arrive. The nodes' signs of a backlog stay. | A shipper that was 23 s behind had 500 of 500 clicks charged instead of 249. Without the signs, a backlog of clicks had 138 of 700. |
| [room-for-state](room-for-state.md) | A job that is short of room gives up only what it never promised, unless its user says otherwise. | Dropping promised state by default gave wrong bills. |
| [archives](archives.md) | Old state goes to immutable segments by event time, with no index in memory. So billing holds events for a day, and charges for a week. | Input that is 90 minutes late has 300 of 300 clicks charged by default, where it had none. |
| [waiting-clicks-on-demand](waiting-clicks-on-demand.md) | An id's waiting clicks are one entry, which is fetched when it is needed. | An archive could not keep an id's rows in order. |
| [chained-jobs](chained-jobs.md) | A job's markers carry its watermark to the jobs that read it. | After an outage, a chained job counted 485 of 1,000 rows. |
| [lookups-from-tasks](lookups-from-tasks.md) | The task that has a key answers its lookups, through an undo log. A node's copy stays for when no task runs. | Copies failed from 1.5 million keys. Tasks served 100 million. |
| [finding-records](finding-records.md) | A search by key reads every partition, and one by time goes by timestamps. | A key can be in any partition. |
| [age](age.md) | State is dropped by an age clock in the log, and not by the watermark alone. | After a 30 s outage, 548 of 2,429 clicks went unbilled. With age, none did. |
| [forwarding](forwarding.md) | Tasks check each event's partition, and forward only the misplaced events. | With two client libraries, three quarters of valid clicks went unbilled. |
| [expiring-by-age](expiring-by-age.md) | Each expiring entry stores when it was logged. | That adds one or two bytes to about 22. |
| [cold-state](cold-state.md) | State that is held only for the grace moves to disk, behind Bloom filters. | An entry takes 3 bytes of memory instead of 31. |
| [adjustments](adjustments.md) | Refunds go through the ledger, which sends bad ones back to the first task. Carried fields have types of their own. | Under faults and rescales, each bad adjustment has exactly one reject. |
| [events-as-they-come](events-as-they-come.md) | Billing accepts long ids, any spelling of a number, and Kafka's usual framings. | A usual event takes 1.0% more instructions. |
| [input-warnings](input-warnings.md) | Tasks report what they see in their input, and `status` warns. | One empty partition withheld all `spend` rows for 600 clicks, unnoticed. |
| [lookups](lookups.md) | A node answers lookups from its own copy of a table. | One key took 21 ms instead of 428. |

- [job-api.md](job-api.md): owned events, and one graph a task
- [markers.md](markers.md): what goes in a marker, and when
- [state.md](state.md): why there is no snapshot
- [state-on-demand.md](state-on-demand.md): taking over from sealed indexes, and state beyond memory
- [standbys-by-default.md](standbys-by-default.md): a large task can have a standby that keeps only its indexes
- [seeded-hashes.md](seeded-hashes.md): producers cannot choose keys that collide
- [copies-or-references.md](copies-or-references.md): whether the join logs its impressions again, or points at its input
- [silent-partitions.md](silent-partitions.md): bounding state while a partition says nothing
- [pacing-and-late-events.md](pacing-and-late-events.md): a bill does not depend on how much memory was in use
- [unreadable-state.md](unreadable-state.md): types that cannot be read back are refused, and each value is checked
- [outputs-that-came-first.md](outputs-that-came-first.md): topics that were made before their job
- [running-input-again.md](running-input-again.md): a removed job's outputs are not written again unasked
- [asking-about-the-past.md](asking-about-the-past.md): state as of a position, and the marker behind an output
- [annexes.md](annexes.md): annexes: more state for the operators of jobs that are running already

## SQL

| Page | Decision | What settled it |
| --- | --- | --- |
| [generated-tests-of-sql](generated-tests-of-sql.md) | Replacements and stacked operators are tested on generated plans. | Tests that list cases miss what nobody has listed. |
| [sql-plans-of-earlier-releases](sql-plans-of-earlier-releases.md) | Old SQL plans get the corrected functions wherever no state depends on the former ones. | Converting their stored rows was not built. |
| [sql-against-flink](sql-against-flink.md) | Generated expressions are compared with Flink's recorded answers. | Fixing differences one report at a time had left eleven more. |
| [sql-for-pacing](sql-for-pacing.md) | Nested values are canonical JSON. Windows with an offset, a zone or steps have an operator of their own. | A new kind of value would have changed every job's stored state. |
| [sql-state-ttl](sql-state-ttl.md) | SQL's state expires by logged times, and rows wait so that their order is fixed. | Rows that came as they arrived would have expired a key in one run and not in another. |
| [tables](tables.md) | An event joins the table versions that precede it in the log. | The join equals a six-line model in every tested schedule. |
| [sql](sql.md) | SQL is a stored plan from our own planner, run by one built-in job. | DataFusion's planner was estimated at 95 more crates. |
| [sql-speed](sql-speed.md) | SQL keeps its interpreter, and stores rows as bytes. | It went from 2.73 to 1.33 times the CPU of Rust. |
| [nexmark](nexmark.md) | SQL is raced against Flink under two loads, with Flink tuned for each. | One paced run would have shown a draw on a query where Tagline was over four times dearer. |

## Changing a running job

| Page | Decision | What settled it |
| --- | --- | --- |
| [evolving-state](evolving-state.md) | Values are converted when read, and written in both forms until an upgrade is final. | An upgrade with 5,000 keys converts fewer than 500 values. |
| [growing-a-job](growing-a-job.md) | New inputs, shuffles and outputs are appended to the job's plan. | None of 300 fresh simulator seeds failed. |
| [key-groups](key-groups.md) | A key's group is computed from its hash, and is not stored. | Separate stores for each group wrote 1.8% to 42% more bytes. |
| [rescaling](rescaling.md) | A rescale copies small state ahead of time, and leaves expiring state where it is. | Copying billing's impressions within 30 s would take about 1 GB/s. |
| [replacing-a-job](replacing-a-job.md) | A replacement is a rescale to other code, whose old tasks first empty their shuffles. | Two versions share no shuffles, so nothing may be left in one. |

- [job-versions.md](job-versions.md): whether new code may inherit old state
- [recorded-wiring.md](recorded-wiring.md): a job's wiring is recorded
- [time-in-handovers.md](time-in-handovers.md): time in handovers

## Kafka and other systems

| Page | Decision | What settled it |
| --- | --- | --- |
| [flinks-sink-through-pauses](flinks-sink-through-pauses.md) | Flink's exactly-once sink is run through pauses of single nodes. | Through 100 pauses it lost nothing, and with 0.6.0 it lost 411 records. |
| [transactions](transactions.md) | A transaction is staged out of sight, decided by one command, and published by a copy. | In Kafka's layout, one open transaction on `clicks` would stop cutoffs for as long as it lasts. |
| [schema-registry](schema-registry.md) | Schemas are a tag on the control shard, to which any node appends. Ids follow the clock. | Skipping ids at a restore was not enough: a burst overtakes the next restore. |
| [schema-parsers](schema-parsers.md) | Avro and Protobuf schemas are read by parsers of our own, which go only by what a schema says about bytes. | The libraries refused schemas that Java and protoc take, and one small schema could end a node. |
| [converting-sinks-tables](converting-sinks-tables.md) | An old sink's keys are converted once, by reading its stream again. | Old tables kept getting shifted times. |
| [client-libraries](client-libraries.md) | An unrecognised client gets the strict rules for retries. | After a franz-go purge, 40 of 40 acknowledged records are stored, instead of 20. |
| [compaction](compaction.md) | Compaction copies the surviving records to a second tag. | A topic settles at 1.5 to 2.5 times its live size. |
| [kafkas-tools](kafkas-tools.md) | Tagline serves the admin calls that it can answer truthfully. | Of librdkafka's 22 admin subtests, 12 pass instead of 5. |
| [postgres-sink](postgres-sink.md) | A sink's offsets and fence commit in Postgres, with its rows. | The table equals the stream in 1,000 seeds of each of three fault models. |
| [backlogs](backlogs.md) | Reads of old records stay open between fetches, and yield to urgent input. | One consumer reads 1,570 to 1,900 MB/s instead of 740 to 870. |

- [record-batches.md](record-batches.md): reading and checking batches ourselves
- [accumulator.md](accumulator.md): merging a fleet's small batches, and holding back bulk
- [fetch.md](fetch.md): serving polls from a log that pushes
- [consumer-groups.md](consumer-groups.md): groups and producer ids without the control shard
- [stuck-clients.md](stuck-clients.md): clients that stuck on "Unknown partition"
- [leader-epochs.md](leader-epochs.md): epochs and hints, so that clients find a new leader at once

## Running a cluster

- [catalog.md](catalog.md): the catalog, and who gets a copy
- [liveness.md](liveness.md): noticing that a worker is gone
- [planned-moves.md](planned-moves.md): draining, restarting and upgrading without a crash's pause
- [task-weights.md](task-weights.md): tasks are placed by the processor time and memory that they take
- [copy-pacing.md](copy-pacing.md): copies start slowly, and yield to commits
- [following-first.md](following-first.md): a new replica follows at once, and copies history with spare capacity
- [stand-ins.md](stand-ins.md): five voters while one rack of three is gone, which was tried and is not in use
- [security.md](security.md): keeping others out of four protocols on one port
- [slow-clients.md](slow-clients.md): one budget for half-sent requests, and evicting idle connections
- [watching.md](watching.md): metrics and a console that cost nothing until asked
- [lag-from-the-log.md](lag-from-the-log.md): a stalled job shows, whatever its tasks say
- [hung-tasks.md](hung-tasks.md): a thread that stops turning loses its tasks, and a task that hangs everywhere is set apart
- [idle-traffic.md](idle-traffic.md): idle shards go quiescent, and quiet links are pinged once in ten seconds

## Many machines

| Page | Decision | What settled it |
| --- | --- | --- |
| [eighty-minutes](eighty-minutes.md) | Billing is run at its default parameters until it archives, and then meets faults. | No earlier run had reached its full state. |
| [no-mesh](no-mesh.md) | Up to 128 nodes, each leads. Nodes ask a few neighbours, and close unused connections. | Among 100 idle nodes, each had 254 connections, and now has 14. |
| [detecting-once](detecting-once.md) | A new controller and a new reader build on the timeout that Raft has sat out. | A dark rack's tasks waited for three timeouts in a row. |
| [rescale-reads](rescale-reads.md) | A rescale's new tasks read from all followers again. | They all read from one, and a busy job's rescale took 14 s instead of 9. |
| [at-full-size](at-full-size.md) | Where the time goes on separate machines, from 2,000,000 to 20,000,000 events/s. | The median is 1.6 times the limit. Busy hosts set the tail, and a takeover's indexes the cost of a failure. |
| [crowds](crowds.md) | In a cluster of over 64 nodes, callers spare the control shard's machines. | 497 machines of one core start in 44 s. The controller's loss costs 6 s among 250, where it cost 19, and 12 s among 497. |
| [slow-links](slow-links.md) | A node whose round trips are far longer than its peers' loses its work. | A link that only queued was never noticed. |
| [paused-machines](paused-machines.md) | A process whose timers fire far later than its peers' loses its work. | A machine under a CPU quota kept its tasks for 17 s, or for ever. |
| [twelve-machines](twelve-machines.md) | Up to 32 nodes each lead a shard, with up to four first-stage tasks on each. | Twelve machines held 10,000,000 events/s at a p99 of 180 ms. |
| [a-lost-rack](a-lost-rack.md) | After a rack's loss, two nodes find the leaders, redialling backs off, and takeovers are spread. | In an earlier build, the longest wait fell from 18 s to 2.4 s. |
| [four-shards-a-node](four-shards-a-node.md) | Each of 8 to 32 nodes leads four shards, with different next leaders. | Five seconds after a rack's loss at 20,000,000 events/s, the median wait was 101 ms, and no longer growing. |
| [starved-machines](starved-machines.md) | More full markers may be in flight, and a node that its host starves hands over its leads. | With one such machine among twelve, the p99 fell from 8,323 ms to 877. |
| [full-machines](full-machines.md) | A small machine with no CPU to spare paces its producers. | In an earlier build, the p50 fell from 30.6 to 23.8 ms. |

- [a-thousand-machines.md](a-thousand-machines.md): no process may outgrow its cluster
- [cells-and-push-limits.md](cells-and-push-limits.md): one shard for three nodes, and a limit on the packets that a shuffle pushes
- [a-starved-crowd.md](a-starved-crowd.md): why overload fed on itself, and telling it from failure
- [sizing-runs.md](sizing-runs.md): the runs behind the advice on sizing
- [controller-at-scale.md](controller-at-scale.md): moves of replicas are planned when something has changed, and run side by side

## Speed of the log nodes

| Page | Decision | What settled it |
| --- | --- | --- |
| [the-fleets-load](the-fleets-load.md) | One generator makes the wide events of all three libraries, and each routine fault follows from the options. | The judge could not have seen three generators drift apart. Nothing was timed. |
| [where-the-fleets-time-goes](where-the-fleets-time-goes.md) | A task's read window grows with its rate. The mixed fleet's tail is the disk's, and its median the producers' own. | Writes of 30 ms make charges of several hundred. |
| [pacing-a-fleet](pacing-a-fleet.md) | Many producers of a job's input are always paced. | The cluster saved 0.6 to 1.2 cores, and the producers 1.1 to 2.5. |
| [recompressing](recompressing.md) | A job's input that fits no columns is stored in zstd. | A third fewer bytes, for a quarter more CPU. |
| [where-the-time-goes](where-the-time-goes.md) | Every process times each phase of a record's way. | The p50 is three commits and their beats. The p99 is the disk's slow spells, which a plain writer meets too. |
| [time-before-the-tail-work](time-before-the-tail-work.md) | The main job was timed in turn with 0.6.0, phase by phase. | The first fixes for format 23 cost no time that three runs show. |
| [time-after-the-tail-work](time-after-the-tail-work.md) | The same again, with stalled syncs and with librdkafka. | Those two gained. The main job's p99 did not, since its replicas share a disk. |
| [ahead-of-the-disk](ahead-of-the-disk.md) | A leader applies and answers committed entries before its own sync. | Three replicas hide any one slow disk. |
| [scouting](scouting.md) | A successor asks for its state before its events need it. | It now computes where it waited, and its core is the limit. |
| [librdkafkas-spin](librdkafkas-spin.md) | A crowd of idempotent librdkafka producers is paced on a busy machine. | They spin while a partition waits for an answer. |
| [a-shorter-beat](a-shorter-beat.md) | The beat stays at 2 ms. | Halving it gained nothing in three races of 130 s. |
| [reading-back](reading-back.md) | Nothing is read back into the page cache while the disk is slow. | The disk's slow spells should carry only the writes. |
| [one-absence](one-absence.md) | One rule says how long any sick machine is avoided. | Three rules gave a slow machine its work back too soon. |
| [twelve-machines-raced](twelve-machines-raced.md) | This version ran in turn with 0.6.0 on twelve machines. | Hosts vary more than any change, so only runs in turn can be compared. |
| [commit-path](commit-path.md) | A node sends before it applies, and writes jobs' input with direct I/O. | The p50 fell from 36.9 to 19.3 ms, of which the cached write-ahead log gives back about 3. |
| [direct-wal](direct-wal.md) | The write-ahead log is written directly, through io_uring, and read back into the page cache. | It saves the nodes a fifth of their CPU. Without reading back, takeovers take twice as long. |
| [log-threads](log-threads.md) | Leaders pace their rounds, and followers apply on other threads. | The p50 fell from 25.2 to 18.4 ms. |
| [one-beat](one-beat.md) | Busy leaders propose together, every 2 ms, and share each node's sync. | 200,000 events/s took 2.6 cores instead of 3.9, and 0.9 ms longer. |
| [broker-threads](broker-threads.md) | Urgent input is queued on the log's thread, and large requests go to a pool. | With 100 producers, the p99 fell from 179–627 ms to 146–160. |
| [quick-acks-and-profiles](quick-acks-and-profiles.md) | TCP acknowledges librdkafka's requests at once, and a profile-guided build is offered. | With Nagle, the p99 falls from 27 to 17 ms. The build saves 13% of the CPU. |
| [cost-of-a-request](cost-of-a-request.md) | Produce requests are read in place, and handled in rounds. | With 100 producers the p50 is 36 to 49 ms. No saving of CPU was shown. |
| [decoding](decoding.md) | Avro and Protobuf are read in place, by tables compiled from the schema. | That takes under half of the time of the libraries, which are the oracle of its tests. |
| [columns](columns.md) | Jobs' bulk JSON is stored as templates and columns. | A bid takes 15 to 25 bytes, where lz4 takes 40 to 52. |
| [overload](overload.md) | Bulk input is paced by the measured delay of urgent records. | A third above capacity, the p99 was 182 ms. |

- [bottlenecks.md](bottlenecks.md): following the bottleneck on one machine
- [slow-seconds.md](slow-seconds.md): a long run's worst second was the disk, and not expiry
- [pushing-from-followers.md](pushing-from-followers.md): who pushes the shuffle
- [beside-the-leader.md](beside-the-leader.md): tasks beside their shards, and what a packet costs
- [cheap-slices.md](cheap-slices.md): three-byte headers, batches by tag and a congestion window
- [plain-lag.md](plain-lag.md): overload should be plain lag

## Speed of the workers

| Page | Decision | What settled it |
| --- | --- | --- |
| [wide-events](wide-events.md) | Wide events stay in their producers' batches, and tasks skip unread fields with vector instructions. | 400,000 events/s took 8.9 cores instead of 12.0. The disk limits one machine. |
| [cost-of-a-round](cost-of-a-round.md) | Bulk records wait until an urgent one arrives, or for 50 ms. | Workers went from 5.3 to 4.7 cores at 2,000,000 events/s. |
| [cost-of-an-event](cost-of-an-event.md) | Operators are not polled between events, and lookups are prefetched. | Billing went from 1,000 to 798 ns for each event. |
| [operators-take-batches](operators-take-batches.md) | Stateless operators take batches, which are then released in order. | Billing went from 5,482 to 3,541 instructions for each event. |
| [latency-tail](latency-tail.md) | A separate thread touches fresh memory first, and a worker's round ends after 0.4 ms. | Stalls of about 9 ms fell from 26 in 20 s to one. |
| [peers-and-threads](peers-and-threads.md) | The peers run under the same franz-go load, and workers keep a quarter of the cores. | Twice the threads take over a core more at 2,000,000 events/s, for no better p50. |

- [staged-indexes.md](staged-indexes.md): a task starts before its indexes are built
- [marking-on-output.md](marking-on-output.md): committing at once, against a timer
- [reading-ahead.md](reading-ahead.md): the ledger reads ahead, against in order
- [bulk-in-tasks.md](bulk-in-tasks.md): processing bids late and in batches, and why we removed that
- [hot-path.md](hot-path.md): a node's one thread, in the marker storm
- [thrift.md](thrift.md): entries go at once to one follower only
- [stampede.md](stampede.md): what a takeover does to the tasks around it

## Testing and upkeep

| Page | Decision | What settled it |
| --- | --- | --- |
| [seen-once](seen-once.md) | Faults that one run showed, and that nobody has repeated, are no known issues. | They have no test and no remedy. |
| [parts-of-large-types](parts-of-large-types.md) | A method belongs to the part whose state it changes. | `Replica` had 284 methods, any of which could touch any field. |
| [ci-queue](ci-queue.md) | CI is one queue, and its seeds follow from the code. | It took 36 minutes, and one change of timing in seven failed it by chance. |
| [refused-on-another-machine](refused-on-another-machine.md) | A worker starts at once, queues of calls are long, and CI reports on its machine. | A commit that had passed CI failed it elsewhere. |
| [oracles-by-age](oracles-by-age.md) | No watermark excuses a lost click in any checker. | A join that had passed every check charged only 1,572 of 6,000 clicks. |
| [sweeping-seeds](sweeping-seeds.md) | CI keeps drawing fresh simulator seeds. | It catches a fault of one seed in 20,000 in one run of nine. |
| [splitting-the-crates](splitting-the-crates.md) | One script split three crates into ten. | All 17 simulator subjects gave the same fingerprints before and after. |
| [ci-time](ci-time.md) | CI overlaps what depends on no clock, and nothing else. | For 400 s, a suite that needs one core had all 32. |
| [dependencies](dependencies.md) | `raft` 0.7, protobuf 2 and `humantime` stay. | Three of 293 crates have an advisory, and the one vulnerability does not apply. |

- [simulator.md](simulator.md): a cluster in one thread, replayed from a seed
- [chaos.md](chaos.md): faults for real processes, without root
- [oracle.md](oracle.md): checking every answer at two million events a second
- [fleet-load.md](fleet-load.md): measuring with the clients and settings that a user has
- [audit.md](audit.md): every promise, checked from outside
- [marathon.md](marathon.md): one seeded run of all features against each other, and its short form
- [admitted-limits.md](admitted-limits.md): what has become of each limit that the documents admitted at `76aff74`
- [unreleased-work.md](unreleased-work.md): the features that were taken out before the bugs of that commit were fixed
- [what-the-fixes-cost.md](what-the-fixes-cost.md): speed and recovery before and after those fixes
- [fixes-that-await-ci.md](fixes-that-await-ci.md): fixes that await a full CI run
- [simulated-cluster-recovery.md](simulated-cluster-recovery.md): recoveries under the real controller
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes since 41a63c04 cost

Smaller decisions were added to older pages: [commits need not wait for a replica's whole copy](catching-up.md#when-commits-wait-for-the-copy), [a busy node is not a degraded one](sick-nodes.md#a-busy-node-is-not-a-degraded-one),
[each stage is balanced separately](task-weights.md#each-stage-is-spread-by-itself), and [the highest loads are encoded beforehand](fleet-load.md#a-load-that-is-encoded-beforehand).
