//! Planted bugs, which show that each checker can fail.
//!
//! The product has no switches for them. The simulator stands between a node and the world, and
//! makes a correct node look like one with the bug.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tagline_log::protocol::{Delivery, Request, Response};
use tagline_log::transaction::{HomeStep, SlotStep};
use tagline_log::{
    Answer, CatalogPolicy, Command, NodeId, Operation, Refusal, ShardId, Slice, Spaces, Stamp, Tag,
};
use tagline_store::{Disk, DiskSnapshot, FileName, MemoryDisk};

use crate::RecordId;

/// A way in which a log could be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// An fsync returns without doing anything.
    LyingFsync,
    /// A power cut takes a disk back to when its node started, which leaves no trace to notice.
    VolatileCache,
    /// A restarted node takes part at once, whatever its disk has forgotten.
    TrustsAnyDisk,
    /// A node writes its crash notes only in its first half second.
    LazyCrashNotes,
    /// A leader applies one entry more than has committed.
    AppliesUncommitted,
    /// Whichever process spoke last under a node's id is taken for that node.
    BelievesAnyCaller,
    /// A publish is stored and then reported as refused.
    FalseRefusal,
    /// A repeated publish is not recognised.
    ForgetsSerials,
    /// One node numbers slices differently from the others.
    OwnOffsets,
    /// A frontier is announced a little before it is true.
    HastyFrontier,
    /// Some records lose their slice for one tag.
    DropsSlice,
    /// A fence ends only instances that the same client opened.
    WeakFence,
    /// A record is not stamped above what its writer has seen.
    IgnoresCause,
    /// A read below a trim point starts at the trim point.
    SkipsTrimmed,
    /// A hold is acknowledged and not recorded.
    IgnoresHolds,
    /// Slices carry the time of one node's clock.
    OwnClock,
    /// A tag's last slice is looked up in a state that does not have it yet.
    StaleQuery,
    /// A subscription never gets more credit than it began with.
    LosesCredit,
    /// A fence names no earlier record, so a task restores nothing.
    ForgetfulFence,
    /// Two neighbouring slices of a shared tag are delivered with each other's bytes.
    SwapsSlices,
    /// A retirement is acknowledged and not carried out.
    IgnoresRetirement,
    /// The space after each retired range is retired too, before its time.
    RetiresEarly,
    /// The catalog and consumers' offsets do not wait while a backup takes its cut.
    CutsThroughCommits,
    /// A trim is carried out whichever catalog it follows from.
    TrimsByAnyCatalog,
    /// A policy is acknowledged, and leaves every space and writer open.
    IgnoresPolicy,
    /// Compaction trims a little further than it has copied.
    TrimsUncopied,
    /// A slot that is to be dropped is published.
    PublishesAborted,
    /// A piece leaves out its second batch.
    SkipsStagedBatch,
    /// A tag's new home does not wait for it, and says that it has nothing to publish.
    OutrunsMove,
    /// A commit is answered before its slots are published.
    HastyCommit,
    /// A batch is told too high an offset.
    OffsetsTooHigh,
    /// A registration leaves the name's last holder in place.
    WeakRegistration,
}

pub(crate) struct BugInjector {
    bug: Option<Bug>,
    trims: BTreeMap<(ShardId, Tag), Stamp>,
    mounted: BTreeMap<NodeId, DiskSnapshot>,
}

impl BugInjector {
    pub fn new(bug: Option<Bug>) -> Self {
        Self { bug, trims: BTreeMap::new(), mounted: BTreeMap::new() }
    }

    pub fn mount(&mut self, node: NodeId, disk: &MemoryDisk) -> Arc<dyn Disk> {
        if self.bug == Some(Bug::VolatileCache) {
            self.mounted.insert(node, disk.snapshot());
        }
        match self.bug {
            Some(Bug::LyingFsync) => Arc::new(LyingDisk(disk.clone())),
            _ => Arc::new(disk.clone()),
        }
    }

    pub fn cut_power(&self, node: NodeId, disk: &MemoryDisk) {
        self.mounted.get(&node).into_iter().for_each(|earlier| disk.restore(earlier));
        disk.crash();
    }

    pub fn believes_any_caller(&self) -> bool {
        self.bug == Some(Bug::BelievesAnyCaller)
    }

    pub fn trusts_any_disk(&self) -> bool {
        self.bug == Some(Bug::TrustsAnyDisk)
    }

    pub fn keeps_crash_notes(&self, running_time: Duration) -> bool {
        self.bug != Some(Bug::LazyCrashNotes) || running_time < crate::ms(500)
    }

    pub fn applies_uncommitted(&self) -> bool {
        self.bug == Some(Bug::AppliesUncommitted)
    }

    /// What the node is given in place of a client's request.
    pub fn tamper_with_request(&mut self, client: usize, mut request: Request) -> Option<Request> {
        match (self.bug, &mut request) {
            (Some(Bug::LosesCredit), Request::Credit(..)) => return None,
            (Some(Bug::SkipsTrimmed), Request::Subscribe(_, wish)) => {
                for (tag, after) in wish.tags.iter_mut().filter(|(_, after)| after.is_some()) {
                    *after = self.trims.get(&(wish.shard, *tag)).copied().max(*after);
                }
            }
            (Some(bug), Request::Call(_, shard, Operation::Command(command))) => {
                self.tamper_with_command(bug, client, *shard, command);
            }
            _ => {}
        }
        Some(request)
    }

    fn tamper_with_command(&mut self, bug: Bug, client: usize, shard: ShardId, it: &mut Command) {
        match (bug, it) {
            (Bug::ForgetsSerials, Command::Publish(items)) => {
                items.iter_mut().for_each(|item| item.parts.clear());
            }
            (Bug::WeakFence, Command::Fence { writer, .. }) => writer.0 += (client as u64) << 32,
            (Bug::WeakFence, Command::Append(append)) => append.writer.0 += (client as u64) << 32,
            (Bug::IgnoresCause, Command::Append(append)) => append.after = Stamp::ZERO,
            (Bug::CutsThroughCommits, Command::Append(append)) => append.reserved = false,
            (Bug::IgnoresHolds, Command::Hold(holds)) => holds.clear(),
            (Bug::IgnoresRetirement, Command::Retire(spaces)) => *spaces = Spaces::default(),
            (Bug::TrimsByAnyCatalog, Command::Expire { version, .. }) => *version = u64::MAX,
            (Bug::TrimsUncopied, Command::Compact(what)) => {
                what.new.iter_mut().for_each(|it| it.through = it.through.plus(30_000_000));
            }
            (Bug::IgnoresPolicy, Command::Enforce(policy)) => {
                **policy = CatalogPolicy { version: policy.version, ..CatalogPolicy::default() };
            }
            (Bug::RetiresEarly, Command::Retire(spaces)) => {
                *spaces =
                    Vec::from_iter(spaces.ranges().iter().map(|it| it.start..it.end + 1)).into();
            }
            (_, Command::Slot(step)) => match (bug, &mut step.1) {
                (Bug::PublishesAborted, SlotStep::Abort { arriving }) => {
                    step.1 = SlotStep::Commit { arriving: arriving.clone() }
                }
                (Bug::SkipsStagedBatch, SlotStep::Publish(piece)) if piece.batches.len() > 1 => {
                    _ = piece.batches.remove(1)
                }
                (Bug::OutrunsMove, SlotStep::Commit { arriving }) => arriving.clear(),
                _ => {}
            },
            (Bug::WeakRegistration, Command::Home(step))
                if !matches!(step.1, HomeStep::Revoke { .. }) =>
            {
                step.0 += &client.to_string();
            }
            (Bug::SkipsTrimmed, Command::Trim(trims)) => {
                self.trims.extend(trims.iter().map(|&(tag, stamp)| ((shard, tag), stamp)));
            }
            _ => {}
        }
    }

    pub fn tamper_with_response(&self, node: NodeId, wall_ns: u64, response: &mut Response) {
        let Some(bug) = self.bug else { return };
        match (bug, response) {
            (Bug::FalseRefusal, Response::Answer(_, result @ Ok(Answer::Published(_))))
                if wall_ns.is_multiple_of(7) =>
            {
                *result = Err(Refusal::DiskFull.into());
            }
            (Bug::HastyCommit, Response::Answer(_, Ok(Answer::Slot(it))))
                if wall_ns.is_multiple_of(7) =>
            {
                it.next = None
            }
            (Bug::OffsetsTooHigh, Response::Answer(_, Ok(Answer::Published(fates)))) => {
                fates.iter_mut().flatten().for_each(|it| it.offset += 1);
            }
            (Bug::ForgetfulFence, Response::Answer(_, Ok(Answer::Fenced(it)))) => it.last = None,
            (Bug::SwapsSlices, Response::Deliver(_, it)) => edit_slices(it, |slices| {
                if let [a, b, ..] = &mut slices[..]
                    && (a.tag, a.mark.count) == (b.tag, b.mark.count)
                    && a.tag.is_shared()
                {
                    std::mem::swap(&mut a.data, &mut b.data);
                }
            }),
            (Bug::StaleQuery, Response::Answer(_, Ok(Answer::Last(last)))) => *last = None,
            (Bug::HastyFrontier, Response::Deliver(_, it)) if it.frontier > Stamp::ZERO => {
                it.frontier = it.frontier.plus(5_000_000);
            }
            (Bug::OwnOffsets, Response::Deliver(_, it)) if node == NodeId(1) => {
                edit_slices(it, |slices| {
                    slices.iter_mut().for_each(|slice| slice.mark.offset += 1)
                });
            }
            (Bug::OwnClock, Response::Deliver(_, it)) => {
                edit_slices(it, |slices| {
                    slices.iter_mut().for_each(|slice| slice.mark.logged_ms = wall_ns / 1_000_000)
                });
            }
            (Bug::DropsSlice, Response::Deliver(_, it)) => {
                let is_unlucky = |it: &Slice| RecordId::of(it).is_some_and(|id| id.0 % 50 == 0);
                edit_slices(it, |slices| {
                    slices.retain(|slice| !(slice.tag.is_shared() && is_unlucky(slice)))
                });
            }
            _ => {}
        }
    }
}

/// The shard is no part of what is packed, so any will do.
fn edit_slices(delivery: &mut Delivery, edit: impl FnOnce(&mut Vec<Slice>)) {
    let packed = std::mem::take(&mut delivery.slices);
    let mut slices = packed.unpack(ShardId::CONTROL).expect("a node packed them");
    edit(&mut slices);
    delivery.slices = slices.into_iter().collect();
}

/// Syncs everything but the stream of writes.
struct LyingDisk(MemoryDisk);

impl Disk for LyingDisk {
    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        self.0.allocate(file, len)
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        if matches!(file, FileName::Segment(_)) { Ok(()) } else { self.0.sync(file) }
    }

    fn location(&self) -> String {
        self.0.location()
    }

    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        self.0.list()
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(file, offset, buffer)
    }

    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write(file, offset, data)
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.0.remove(file)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
