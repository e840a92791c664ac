# Journal

A file for each design decision: the problem, the options with their numbers, the choice, and the guesses that were wrong. Figures are those
of the day. The last ones before the bug fixes are in [docs/benchmarks.md](../docs/benchmarks.md). Start with [ordering.md](ordering.md).

[bugs](bugs/README.md) has a page for each bug that was found since `76aff74`, and [reviews](reviews) has the attacks on their fixes.
A review names tests as they were then, and some have since been renamed or replaced. The bug's page has the present ones.
[admitted-limits.md](admitted-limits.md) says what has become of each limit that the documents admitted then.
[unreleased-work.md](unreleased-work.md) says what was taken out before them.
[what-the-fixes-cost.md](what-the-fixes-cost.md) compares speed and recovery before and after the fixes.

**The log**

- [ordering.md](ordering.md): one order over many shards, without a sequencer; [ordering-model](ordering-model) is the experiment behind it
- [verdicts-at-apply-time.md](verdicts-at-apply-time.md): commands are judged when they are applied, not by the leader
- [storage.md](storage.md): one stream of writes, checksummed pages, and tables by tag
- [migrating-old-folders.md](migrating-old-folders.md): formats 14 and 15 are written again as format 18, offline
- [rolling-upgrades.md](rolling-upgrades.md): the cluster's format is part of its topology, and an operator raises it
- [formats.md](formats.md): stored types only grow, and a shard switches rules at an entry
- [value-logs.md](value-logs.md): input is written once, and nothing is rewritten that is about to die
- [returning-replicas.md](returning-replicas.md): a restarted replica does not trust its disk
- [clean-stops.md](clean-stops.md): a replica that was stopped cleanly returns beside a dead peer
- [cluster-identity.md](cluster-identity.md): a random id, agreed before any node runs, and checked before a folder is written
- [recovery.md](recovery.md): `tagline recover`, a plan that is shown and confirmed, in place of vouching
- [disk-identity.md](disk-identity.md): `tagline init`, and an id for each disk in each shard's log, in place of guesses about empty folders
- [catching-up.md](catching-up.md): a replica that is far behind copies by tag
- [timeouts.md](timeouts.md): short, and still right on a slow cluster
- [flapping.md](flapping.md): leaders that kept changing on a starved machine, and a `status` that saw nobody
- [cut-links.md](cut-links.md): connections go round a cut link, and nothing is placed around it
- [sick-nodes.md](sick-nodes.md): a node that is much worse than its peers gives up its leads
- [proving-loss.md](proving-loss.md): a node is blamed for lost packets only once its peers' links are known to be sound
- [compaction.md](compaction.md): survivors are copied to a second tag, and the shard points at the copy; [kafkas-tools.md](kafkas-tools.md) has what else Connect, MirrorMaker and Streams need
- [moving.md](moving.md): partitions and tasks change shards, and keep their names
- [wrong-clocks.md](wrong-clocks.md): age by uptime, and refusing producers while all clocks are implausible
- [limits.md](limits.md): what had no limit, or no way out
- [producer-table.md](producer-table.md): short-lived producers are summarised, not forgotten

**Jobs**

- [sql.md](sql.md): a stored plan that one built-in job runs, and one rule for every join by time
- [job-api.md](job-api.md): owned events, and one graph a task
- [markers.md](markers.md): what goes in a marker, and when
- [forwarding.md](forwarding.md): each key's placement is checked, and misplaced events and state go to their own partitions
- [state.md](state.md): why there is no snapshot
- [state-on-demand.md](state-on-demand.md): taking over from sealed indexes, and state beyond memory
- [expiring-by-age.md](expiring-by-age.md): when an entry goes, and how old input is told from new
- [cold-state.md](cold-state.md): what is held only for the grace costs disk, and little memory
- [seeded-hashes.md](seeded-hashes.md): producers cannot choose keys that collide
- [copies-or-references.md](copies-or-references.md): whether the join logs its impressions again, or points at its input
- [age.md](age.md): no producer's time settles another's events
- [tables.md](tables.md): an event sees the versions that are before it in the log, and idleness is measured in age
- [silent-partitions.md](silent-partitions.md): bounding state while a partition says nothing
- [pacing-and-late-events.md](pacing-and-late-events.md): a bill does not depend on how much memory was in use
- [unreadable-state.md](unreadable-state.md): types that cannot be read back are refused, and each value is checked
- [job-versions.md](job-versions.md): whether new code may inherit old state
- [growing-a-job.md](growing-a-job.md): an upgrade appends inputs, shuffles and outputs to the plan, each with a cursor of its own
- [lookups.md](lookups.md): a node answers for one key from its own copy of a table, once the log has confirmed that it is current
- [evolving-state.md](evolving-state.md): values are converted as they are read, and written in both forms until an upgrade is final
- [events-as-they-come.md](events-as-they-come.md): long ids, any spelling of a number and the usual framings, for 1% more instructions
- [outputs-that-came-first.md](outputs-that-came-first.md): topics that were made before their job
- [running-input-again.md](running-input-again.md): a removed job's outputs are not written again unasked
- [asking-about-the-past.md](asking-about-the-past.md): state as of a position, and the marker behind an output

**The Kafka door**

- [record-batches.md](record-batches.md): reading and checking batches ourselves
- [accumulator.md](accumulator.md): merging a fleet's small batches, and holding back bulk
- [fetch.md](fetch.md): serving polls from a log that pushes
- [broker-threads.md](broker-threads.md): which of the Kafka broker's work runs on which thread
- [cost-of-a-request.md](cost-of-a-request.md): what 100 producers cost the broker, and where their clicks wait
- [columns.md](columns.md): storing jobs' bulk input as templates and columns
- [overload.md](overload.md): pacing bulk by the delay of commits and of tasks, and what background work costs
- [backlogs.md](backlogs.md): reads that last from fetch to fetch, and that yield to urgent input
- [consumer-groups.md](consumer-groups.md): groups and producer ids without the control shard
- [stuck-clients.md](stuck-clients.md): clients that stuck on "Unknown partition"
- [client-libraries.md](client-libraries.md): an unrecognised client gets the strict rules
- [leader-epochs.md](leader-epochs.md): epochs and hints, so that clients find a new leader at once

**Running a cluster**

- [catalog.md](catalog.md): the catalog, and who gets a copy
- [liveness.md](liveness.md): noticing that a worker is gone
- [planned-moves.md](planned-moves.md): draining, restarting and upgrading without a crash's pause
- [task-weights.md](task-weights.md): tasks are placed by the processor time and memory that they take
- [copy-pacing.md](copy-pacing.md): copies start slowly, and yield to commits
- [security.md](security.md): keeping others out of four protocols on one port
- [slow-clients.md](slow-clients.md): one budget for half-sent requests, and evicting idle connections
- [watching.md](watching.md): metrics and a console that cost nothing until asked

**Speed**

- [bottlenecks.md](bottlenecks.md): following the bottleneck on one machine
- [slow-seconds.md](slow-seconds.md): a long run's worst second was the disk, and not expiry
- [marking-on-output.md](marking-on-output.md): committing at once, against a timer
- [reading-ahead.md](reading-ahead.md): the ledger reads ahead, against in order
- [pushing-from-followers.md](pushing-from-followers.md): who pushes the shuffle
- [beside-the-leader.md](beside-the-leader.md): tasks beside their shards, and what a packet costs
- [latency-tail.md](latency-tail.md): where a long run's slow seconds wait: fresh memory, closing windows, long rounds, and the host
- [cost-of-a-round.md](cost-of-a-round.md): letting bulk wait for a click, and cheaper markers and answers
- [bulk-in-tasks.md](bulk-in-tasks.md): processing bids late and in batches, and why we removed that
- [cost-of-an-event.md](cost-of-an-event.md): what an event costs a task, what made it cheaper, and why operators went on passing single events
- [operators-take-batches.md](operators-take-batches.md): how operators take batches with no change to any result, and what columns and prefetching after shuffles gain
- [key-groups.md](key-groups.md): the fixed groups of keys that a rescale can hand over
- [rescaling.md](rescaling.md): giving a running job other tasks, more partitions or another partitioner
- [hot-path.md](hot-path.md): a node's one thread, in the marker storm
- [cheap-slices.md](cheap-slices.md): three-byte headers, batches by tag and a congestion window
- [log-threads.md](log-threads.md): paced rounds, followers that apply on other threads, and sockets that move when a node is full
- [direct-wal.md](direct-wal.md): why a larger copy in memory did not make a direct write-ahead log the default, and how the tests of bad disks reach io_uring
- [commit-path.md](commit-path.md): sending before applying, direct writes, short time slices, and why io_uring is an option
- [thrift.md](thrift.md): entries go at once to one follower only
- [stampede.md](stampede.md): what a takeover does to the tasks around it
- [overload.md](overload.md): overload should be plain lag
- [a-thousand-machines.md](a-thousand-machines.md): no process may outgrow its cluster
- [cells-and-push-limits.md](cells-and-push-limits.md): one shard for three nodes, and a limit on the packets that a shuffle pushes
- [twelve-machines.md](twelve-machines.md): what limits machines of 8 cores, and the defaults that suit them
- [a-lost-rack.md](a-lost-rack.md): surveys for metadata, slower redialling, and takeovers that are spread out
- [full-machines.md](full-machines.md): a small machine that is full paces its producers
- [a-starved-crowd.md](a-starved-crowd.md): why overload fed on itself, and telling it from failure

**Knowing that it is right**

- [backups.md](backups.md): a backup cuts all shards at one stamp, while all but the data path waits
- [restores.md](restores.md): a restore makes a new cluster, whose offsets and epochs follow from the time
- [postgres-sink.md](postgres-sink.md): a sink's offsets and fence commit with its rows, and what its seeded model found
- [restored-logs.md](restored-logs.md): a task notices that the log has lost what it read
- [halting.md](halting.md): a replica that cannot decode an entry, or whose state differs, stops and is mended
- [workers-ahead-of-the-log.md](workers-ahead-of-the-log.md): running workers go on from a backup of all nodes
- [power-cuts.md](power-cuts.md): a test on real processes that fails without fsync
- [lag-from-the-log.md](lag-from-the-log.md): a stalled job shows, whatever its tasks say
- [hung-tasks.md](hung-tasks.md): a thread that stops turning loses its tasks, and a task that hangs everywhere is set apart
- [idle-traffic.md](idle-traffic.md): idle shards go quiescent, and quiet links are pinged once in ten seconds
- [controller-at-scale.md](controller-at-scale.md): moves of replicas are planned when something has changed, and run side by side
- [simulator.md](simulator.md): a cluster in one thread, replayed from a seed
- [chaos.md](chaos.md): faults for real processes, without root
- [oracle.md](oracle.md): checking every answer at two million events a second
- [oracles-by-age.md](oracles-by-age.md): no watermark excuses a lost click, and producers that differ
- [input-warnings.md](input-warnings.md): status says when a job's input puts its results at risk
- [fleet-load.md](fleet-load.md): measuring with the clients and settings that a user has
- [audit.md](audit.md): every promise, checked from outside
- [splitting-the-crates.md](splitting-the-crates.md): how three crates became ten, and what that cost
- [sweeping-seeds.md](sweeping-seeds.md): why CI keeps its fresh seeds, and what more of them found
- [dependencies.md](dependencies.md): why `raft` 0.7, protobuf 2 and `humantime` stay, in spite of their advisories
