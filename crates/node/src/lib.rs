//! A log node without I/O: its replicas around one store.
//!
//! A driver sets the time, hands in what has happened with the `handle_*` methods, calls
//! [`Node::flush`], and carries out [`Node::poll_output`]. `Server` does that with
//! sockets and threads; the simulator does it with a seed.

mod admitted;
mod backup;
mod catch_up_throttle;
mod context;
mod crash_notes;
mod deferred_answers;
mod deferred_apply;
mod forced_recovery;
mod format_switch;
pub mod health;
mod interface;
mod introductions;
mod link_probes;
mod paused_ages;
mod peer;
mod peer_input;
mod port_check;
mod push_limit;
mod read_index;
mod replica;
mod requests;
mod sync_gathering;
mod tuning;
mod user_pushes;

pub use backup::cold_copy::{CopiedDirectory, CopiedReplica};
pub use backup::restored_directory::RestoredDirectory;
pub use deferred_apply::ApplyJob;
pub use health::ClientContact;
pub use peer::processes::{AddressCheck, PeerProcesses, VerifiedProcess};

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tagline_log::{Identity, NodeId, NodeStatus, ProcessId, Refusal, ShardId, TICK, Topology};
use tagline_store::{Disk, DiskSpace, Event, IoResult, OpenError, Store, StoreConfig};

use health::Health;
use interface::ReadPurpose;
use replica::Replica;

pub use catch_up_throttle::CatchUpThrottle;
pub(crate) use context::Context;
pub use interface::{ConnectionId, Now, Output};
pub use peer::envelope::Envelope;
pub use tuning::Tuning;

/// What a node needs besides its disk.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Which node of which cluster this is. A disk that says otherwise is refused.
    pub identity: Identity,
    /// The shape of the cluster, unless the disk knows a newer one. Needed for an empty disk.
    pub topology: Option<Topology>,
    /// For the store.
    pub store: StoreConfig,
    /// For replication.
    pub tuning: Tuning,
}

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its data folder is unusable.
    #[error(transparent)]
    Store(#[from] OpenError),
    /// It knows of no cluster.
    #[error("the data folder belongs to no cluster yet; create a cluster or join one")]
    NoTopology,
    /// Its checksums are right, but no node of this build wrote it.
    #[error(
        "the list of nodes and shards in the data folder cannot be decoded. If another build wrote \
         it, use that one. Otherwise move the folder aside, and start the node on an empty one; it will \
         copy its shards from its peers"
    )]
    UndecodableTopology,
    /// Its cluster uses a format that it does not know.
    #[error(transparent)]
    Outdated(#[from] tagline_log::format::Outdated),
    /// The operating system refused a thread or a socket.
    #[error("cannot start the node: {0}")]
    Io(#[from] std::io::Error),
}

/// A log node's whole logic. Equal input gives equal output.
pub struct Node {
    replicas: BTreeMap<ShardId, Replica>,
    context: Context,
    /// See [`NodeStatus::certificate_expiry_s`]. Only the driver knows of certificates.
    pub certificate_expiry_s: Option<u64>,
    /// No process of this node has had a replica of any shard from this one on.
    first_unmade_shard: Option<ShardId>,
    other_processes: u64,
    /// See [`NodeStatus::process`].
    process: u64,
    /// As they were last saved, once the process has its id.
    crash_notes: Option<crash_notes::CrashNotes>,
    /// Processes of this node that the folder does not list yet.
    unlisted_processes: Vec<ProcessId>,
    ends_questions: read_index::EndsQuestions,
    held_nudges: user_pushes::HeldNudges,
    port_check: port_check::PortCheck,
    /// Whether this process has found that it went back in time.
    was_rewound: bool,
    /// Whether a recovery has given up its disk, so that it is about to be stopped.
    is_given_up: bool,
    /// The newest topology that a node outside its own has sent.
    unheeded_topology: Option<Topology>,
}

impl Node {
    /// Recovers a node from its disk. `seed` must differ each time that a node starts.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: NodeConfig,
        seed: u64,
        now: Now,
    ) -> Result<Self, StartError> {
        let salted = StoreConfig { salt: seed as u32, ..config.store.clone() };
        let open = || Store::open(disk.clone(), &config.identity, salted.clone());
        let (store, mut recovered) = match open() {
            // Without a topology, nobody has confirmed which cluster this node is of.
            Err(OpenError::Damaged { .. }) if config.topology.is_some() => {
                Store::set_aside(&*disk, &config.identity, &config.store).and_then(|()| open())
            }
            opened => opened,
        }?;
        // To go on with an older one would delete the replicas that only the stored one names.
        let stored =
            recovered.topology.map(|bytes| tagline_log::format::decode(&bytes)).transpose();
        let stored = stored.map_err(|_| StartError::UndecodableTopology)?;
        let is_related = |it: &Topology| stored.as_ref().is_none_or(|own| !it.conflicts_with(own));
        let known = config.topology.filter(is_related).into_iter().chain(stored);
        let raised_format = known.clone().map(|it| it.format()).max().unwrap_or(0);
        let newest = known.max_by_key(|it| it.version).ok_or(StartError::NoTopology)?;
        let topology = Topology { raised_format, ..newest };
        topology.check_format(config.tuning.newest_format)?;
        let mut context = Context {
            me: config.identity.node,
            tuning: config.tuning,
            topology,
            store,
            recoveries: Default::default(),
            health: Health::default(),
            rng: SmallRng::seed_from_u64(seed),
            ticks: 0,
            shuns_lead_until: 0,
            replay_allowance_bytes: 0,
            led_shards: 0,
            applies_uncommitted: false,
            catch_up_throttle: Default::default(),
            sync_gathering: Default::default(),
            unflushed_entry_bytes: 0,
            admitted: Default::default(),
            now,
            running_time: Duration::ZERO,
            gap_tick: 0,
            latest_logged_ms: 0,
            paused_ages: Default::default(),
            outputs: Default::default(),
            store_reads: Default::default(),
            queries: Default::default(),
            connections: Default::default(),
            push_limiter: Default::default(),
            deferred_answers: Default::default(),
            peers: BTreeMap::new(),
        };
        // No peer could confirm the cluster before such a shard has to serve.
        let is_alone = |shard| context.wanted(shard) == [context.me];
        if context.topology.shards.keys().copied().any(is_alone) {
            context.store.begin_writing()?;
        }
        let mut replicas = BTreeMap::new();
        for (shard, placement) in context.topology.shards.clone() {
            if let Some(disk) = recovered.shards.remove(&shard) {
                replicas
                    .insert(shard, Replica::new(shard, &placement.founders, disk, &mut context));
            }
        }
        let mut node = Self {
            replicas,
            context,
            certificate_expiry_s: None,
            first_unmade_shard: None,
            other_processes: 0,
            // The other half is the salt, which no client may learn.
            process: seed >> 32,
            crash_notes: None,
            unlisted_processes: Vec::new(),
            ends_questions: Vec::new(),
            held_nudges: BTreeMap::new(),
            port_check: Default::default(),
            was_rewound: false,
            is_given_up: false,
            unheeded_topology: None,
        };
        node.follow_topology();
        node.announce_saved_recoveries();
        Ok(node)
    }

    /// The newest topology that the node has.
    pub fn topology(&self) -> &Topology {
        &self.context.topology
    }

    /// Takes its owner's `topology` if it is newer, and works towards it.
    ///
    /// If the two conflict, the node's own is one that a restore has undone, and gives way whatever
    /// its version. But the node fails rather than delete a replica for that, since it may be the
    /// owner that was rolled back, and the replica the last one.
    pub fn set_topology(&mut self, topology: Topology) {
        if !self.take_up_format(topology.raised_format) {
            return;
        }
        let cx = &mut self.context;
        let topology = Topology { raised_format: cx.topology.raised_format, ..topology };
        if topology.conflicts_with(&cx.topology) {
            let is_kept = |shard| {
                topology.shards.get(shard).is_some_and(|it| it.holders().any(|it| it == cx.me))
            };
            if let Some((shard, _)) =
                self.replicas.iter().find(|it| !is_kept(it.0) && !it.1.log().is_empty())
            {
                return cx.outputs.push_back(Output::Failed(format!(
                    "this node's folder is of another history than the cluster's catalog, which gives \
                     it no replica of shard {shard}. If the cluster was restored from a backup, move \
                     the folder aside and start the node on an empty one. Nothing has been deleted"
                )));
            }
            tracing::warn!("this node's topology is one that a restore has undone");
            self.first_unmade_shard = None;
            let unknown = self.replicas.extract_if(.., |it, _| !topology.shards.contains_key(it));
            unknown.for_each(|(shard, mut replica)| delete(shard, &mut replica, cx));
        } else if topology.version <= cx.topology.version {
            return;
        }
        if cx.begin_writing() {
            cx.topology = topology;
            self.follow_topology();
        }
    }

    fn follow_topology(&mut self) {
        let cx = &mut self.context;
        let topology = cx.topology.clone();
        cx.store.set_topology(tagline_log::format::encode(&topology).into());
        cx.peers.retain(|peer, _| topology.nodes.contains_key(peer));
        let unmade = self.first_unmade_shard;
        self.first_unmade_shard = unmade.map(|it| it.max(topology.next_shard()));
        for (shard, placement) in topology.shards {
            if placement.holders().any(|holder| holder == cx.me) {
                let create = || Replica::new(shard, &placement.founders, Default::default(), cx);
                let replica = self.replicas.entry(shard).or_insert_with(create);
                if unmade.is_some_and(|it| shard >= it)
                    && placement.is_founded_by(cx.me, self.process)
                {
                    replica.note_first_incarnation();
                }
            }
        }
        self.delete_moved_replicas();
    }

    fn delete_moved_replicas(&mut self) {
        let cx = &mut self.context;
        let moved = self.replicas.extract_if(.., |shard, replica| {
            let placement = cx.topology.shards.get(shard);
            placement.is_some_and(|it| it.holders().all(|it| it != cx.me))
                && !replica.is_needed_after_recovery(cx)
        });
        for (shard, mut replica) in Vec::from_iter(moved) {
            tracing::info!(%shard, "the shard has moved away; deleting its replica");
            delete(shard, &mut replica, cx);
        }
    }

    /// Has every replica do without its silent peers, which is unsafe. The simulator plants this as a
    /// bug, to show that its scenarios do need the poll.
    #[doc(hidden)]
    pub fn plant_trust_in_disk(&mut self) {
        self.replicas.values_mut().for_each(Replica::note_first_incarnation);
    }

    /// Has its leaders apply one entry more than has committed. The simulator plants this as a bug too.
    #[doc(hidden)]
    pub fn plant_hasty_apply(&mut self) {
        self.context.applies_uncommitted = true;
    }

    /// Whether a shard that it leads has applied entries that only the followers are sure to have.
    pub fn is_ahead_of_disk(&self) -> bool {
        self.replicas.values().any(Replica::is_ahead_of_disk)
    }

    /// Tells the node the time. Call it before handing in anything else that has just happened.
    pub fn set_time(&mut self, now: Now) {
        self.context.set_time(now);
    }

    /// The monotonic time at which the node wants a flush even if nothing has happened. Ask after each
    /// flush. There is none unless work is waiting, and without that flush the work waits for the next tick.
    pub fn next_flush_at(&self) -> Option<Duration> {
        let cx = &self.context;
        let rounds = self.replicas.values().filter_map(|it| it.leadership()?.next_round_at(cx));
        rounds.chain(cx.sync_gathering.held_until(cx.time())).min()
    }

    /// Changes [`Tuning::replay_bytes_per_second`].
    pub fn set_replay_rate(&mut self, bytes_per_second: u64) {
        self.context.tuning.replay_bytes_per_second = bytes_per_second;
    }

    /// Lets one [`TICK`] pass. Ticks that were missed should not be made up for.
    pub fn handle_tick(&mut self) {
        let cx = &mut self.context;
        cx.ticks += 1;
        cx.health.pauses.handle_tick(cx.now.monotonic, cx.health.vitals.is_cpu_bound);
        cx.deferred_answers.release(|to, it| cx.push_limiter.send(to, it, &mut cx.outputs));
        let share = (cx.tuning.replay_bytes_per_second as f64 * TICK.as_secs_f64()) as i64;
        cx.replay_allowance_bytes = (cx.replay_allowance_bytes + share).min(2 * share);
        cx.catch_up_throttle.handle_tick(cx.ticks, cx.tuning.replay_bytes_per_second);
        if cx.store.is_about_to_cut() {
            self.replicas.values_mut().for_each(|replica| replica.remember_applied(cx));
        }
        if !cx.store.is_read_only() {
            cx.store.handle_tick(cx.now.monotonic);
        }
        if cx.ticks.is_multiple_of(health::PERIOD_TICKS) {
            cx.judge_health();
            cx.redirect_hung_queries(|shard| self.replicas[&shard].leading_term().is_some());
        }
        cx.send_probes();
        cx.latest_logged_ms =
            self.replicas.values().map(|it| it.log().logged_ms()).max().unwrap_or(0);
        cx.led_shards = self.replicas.values().filter(|it| it.leadership().is_some()).count();
        cx.ask_for_clocks(!self.replicas.is_empty());
        self.replicas.values_mut().for_each(|replica| replica.handle_tick(cx));
        let diverged = self.replicas.extract_if(.., |_, replica| replica.log().wants_rebuild(cx));
        for (shard, mut replica) in Vec::from_iter(diverged) {
            delete(shard, &mut replica, cx);
            self.replicas.insert(shard, replica.rebuild(cx));
        }
        // A replica is enrolled only once the node has its peers' topology. So when all are, every
        // shard that the damaged files held has gone on without them.
        if cx.store.has_lost_track()
            && !self.replicas.is_empty()
            && self.replicas.values().all(Replica::is_enrolled)
        {
            tracing::info!("all that the damaged folder may have lost is made up for");
            cx.store.regain_track();
        }
        if !cx.store.is_read_only() {
            self.delete_moved_replicas();
        }
        self.release_nudges();
        self.tick_recoveries();
    }

    /// Takes in the result of an [`Output::Job`].
    pub fn handle_done(&mut self, done: IoResult) {
        self.context.store.handle_done(done);
    }

    /// Does the most urgent part of a [flush](Self::flush): it starts the writes and sends the messages
    /// that commits wait for, but applies nothing. The flush must follow before any more input.
    pub fn replicate(&mut self) {
        self.handle_store_events();
        self.replicas.values_mut().for_each(|replica| replica.replicate(&mut self.context));
        self.start_jobs();
    }

    /// Does the next most urgent part: it applies what has committed in the shards that it leads, for which
    /// clients are waiting. False if there was nothing.
    pub fn apply_as_leader(&mut self) -> bool {
        let mut has_applied = false;
        for replica in self.replicas.values_mut() {
            if replica.has_clients_to_answer(&self.context) {
                replica.flush(&mut self.context);
                has_applied = true;
            }
        }
        self.start_jobs();
        has_applied
    }

    /// Does all that the input so far has made possible. The more was handed in since the last
    /// flush, the more shares each entry, message and fsync.
    pub fn flush(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.apply_waiting(&mut self.context);
        }
        self.handle_store_events();
        loop {
            self.replicas.values_mut().for_each(|replica| replica.flush(&mut self.context));
            if !self.handle_store_events() {
                break;
            }
        }
        self.answer_ends();
        let cx = &mut self.context;
        cx.unflushed_entry_bytes = 0;
        cx.admitted = self.replicas.values().map(Replica::admitted).sum();
        cx.push_limiter.release(cx.now.monotonic, &mut cx.outputs);
        if !cx.store.is_read_only() {
            cx.health.sync_time.observe(cx.now.monotonic, cx.store.written(), cx.store.synced());
        }
        self.start_jobs();
    }

    /// Ends each part of a flush. The disk is the slowest, so its work starts first.
    fn start_jobs(&mut self) {
        self.save_crash_notes();
        let cx = &mut self.context;
        let poll = match cx.sync_gathering.held_until(cx.time()) {
            Some(_) => Store::poll_read_job,
            None => Store::poll_job,
        };
        while let Some(job) = poll(&mut cx.store) {
            cx.outputs.push_front(Output::Job(job));
        }
    }

    /// The next thing for the driver to do, after a flush or a part of one.
    pub fn poll_output(&mut self) -> Option<Output> {
        let output = self.context.outputs.pop_front();
        if output.is_none() {
            self.list_other_processes();
        }
        output
    }

    /// True if there were any.
    fn handle_store_events(&mut self) -> bool {
        let (cx, mut any) = (&mut self.context, false);
        while let Some(event) = cx.store.poll_event() {
            any = true;
            match event {
                Event::Read { ticket, .. } | Event::Found { ticket, .. } => {
                    if let Some((shard, read_purpose)) = cx.store_reads.remove(&ticket) {
                        if let ReadPurpose::Seek(asker, _) | ReadPurpose::Last(asker) = read_purpose
                        {
                            cx.end_query(asker);
                        }
                        let replica =
                            self.replicas.get_mut(&shard).expect("errands end with their replica");
                        replica.handle_read(ticket, read_purpose, event, cx);
                    }
                }
                Event::WantsCheckpoint(shard) => {
                    if let Some(replica) = self.replicas.get(&shard) {
                        replica.log().save_checkpoint(cx);
                    }
                }
                Event::Damaged { shard, tag, after, through } => {
                    if let Some(replica) = self.replicas.get_mut(&shard) {
                        replica.handle_damage(tag, after, through);
                    }
                }
                Event::Readable { shard, tag, after, through } => {
                    if let Some(replica) = self.replicas.get_mut(&shard) {
                        replica.handle_readable(tag, after, through);
                    }
                }
                Event::Failed(why) => cx.outputs.push_back(Output::Failed(why)),
            }
        }
        any
    }

    /// The shards that this node leads, each with its term.
    pub fn leading(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.replicas.iter().filter_map(|(&shard, replica)| Some((shard, replica.leading_term()?)))
    }

    /// Where to send the clients of a shard that this node has stopped leading.
    pub fn likely_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.replicas.get(&shard)?.likely_leader(&self.context)
    }

    /// The longest silence of a peer that one of its replicas might sit out.
    pub fn patience_ticks(&self) -> u64 {
        self.replicas.values().map(Replica::patience_ticks).max().unwrap_or(0)
    }

    /// Each shard's logged time, as of the last entry that this node has applied.
    pub fn logged_times_ms(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.replicas.iter().map(|(&shard, replica)| (shard, replica.log().logged_ms()))
    }

    /// The node's state.
    pub fn status(&self) -> NodeStatus {
        let (cx, usage) = (&self.context, self.context.store.usage());
        let kept = self.replicas.values().map(Replica::kept_bytes);
        let (kept_bytes, room_bytes) = (kept.max().unwrap_or(0), cx.store.room_bytes());
        let is_kept_full = cx.store.space() == DiskSpace::Plenty
            && cx.store.space_after(kept_bytes) >= DiskSpace::Low;
        let tells_why = is_kept_full && cx.topology.format() >= 23;
        NodeStatus {
            id: cx.me,
            disk: cx.store.disk_id(),
            topology_version: cx.topology.version,
            replicas: self.replicas.values().map(|replica| replica.status(cx)).collect(),
            disk_full: cx.store.is_full() || is_kept_full,
            room_bytes: if is_kept_full { 0 } else { room_bytes.saturating_sub(kept_bytes) },
            kept_bytes: if tells_why { kept_bytes } else { 0 },
            disk_bytes: usage.disk_bytes,
            written_bytes: usage.written_bytes,
            symptom: cx.health.symptom,
            slowness: cx.health.hidden_slowness().filter(|_| cx.topology.format() >= 23),
            certificate_expiry_s: self.certificate_expiry_s,
            other_processes: self.other_processes,
            process: (cx.topology.format() >= 22).then_some(self.process),
            has_stalled_copy: self.replicas.values().any(|replica| replica.is_copy_out_of_room(cx)),
        }
    }
}

/// Lets go of all who wait on a replica, and has the store forget its shard.
fn delete(shard: ShardId, replica: &mut Replica, cx: &mut Context) {
    replica.close(cx);
    let orphans: Vec<_> = cx.store_reads.extract_if(|_, (of, _)| *of == shard).collect();
    for (_, (_, read_purpose)) in orphans {
        if let ReadPurpose::Seek(asker, _) | ReadPurpose::Last(asker) = read_purpose {
            cx.end_query(asker);
            cx.answer(asker, Err(Refusal::NotLeader(None).into()));
        } else if let ReadPurpose::Backup(asker) = read_purpose {
            replica::read::backup_reads::reply(
                asker,
                tagline_log::backup::BackupPart::Unavailable,
                cx,
            );
        }
    }
    cx.store.remove_shard(shard);
}
