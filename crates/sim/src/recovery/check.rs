//! What must hold although a recovery has lost records: it has lost only what its operator was warned
//! of, the replicas agree on the rest, and no new record has the offset of a lost one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::recovery::{Order, Plan};
use tagline_log::{NodeId, ShardId, SliceRange, Tag, offset_floor};

use crate::check::{Verdict, require};
use crate::history::{Audit, Sent};
use crate::{Breach, Fate, History, Promise, RecordId, World};

/// Which acknowledged records a run may lose.
pub(super) struct Allowance {
    /// A node of which the operator wrongly believes that its disk is current.
    pub old_disk: Option<NodeId>,
    /// Whether a plan has taken nodes for lost that were running.
    pub do_lost_nodes_run: bool,
    /// A moment at which every replica had all that was acknowledged, and each shard's last entry then.
    level: (Duration, BTreeMap<ShardId, u64>),
    shards: BTreeMap<ShardId, ShardAllowance>,
    /// The slices that plans have named as lost. The rest of their records may be kept. This excuses no loss.
    given_up: Vec<(ShardId, SliceRange)>,
    /// Since when no node has been running that a recovery gave up.
    closed_at: Duration,
}

#[derive(Default)]
struct ShardAllowance {
    /// When each plan that could lose records was made, and the offset from which it goes on.
    plans: Vec<(Duration, u64)>,
    /// Whether even what every replica once had may be lost.
    is_total: bool,
}

impl Allowance {
    /// None so far. Every replica must be level with its leader.
    pub fn new(world: &World) -> Self {
        let shards = world.topology().shards.iter();
        let applied = shards
            .filter_map(|(&it, place)| Some((it, world.replica(place.replicas[0], it)?.applied)));
        let level = (world.now(), applied.collect());
        Self {
            old_disk: None,
            do_lost_nodes_run: false,
            level,
            shards: BTreeMap::new(),
            given_up: Vec::new(),
            closed_at: Duration::MAX,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Adds what `plan` warns of, or would if its operator knew of the old disk.
    pub fn note(&mut self, world: &mut World, plan: &Plan) {
        for (&shard, ranges) in &plan.lost_slices {
            self.given_up.extend(ranges.iter().map(|&range| (shard, range)));
        }
        for (shard, (source, order)) in plan.shards.iter().zip(plan.rewrites()) {
            let Order::Rewrite(recovery, _) = order else { unreachable!("these are the rewrites") };
            if shard.may_lose_records()
                || shard.holds().any(|(node, _)| Some(node) == self.old_disk)
            {
                world.mark(source, "a plan may lose records", "");
                let allowance = self.shards.entry(shard.shard).or_default();
                allowance.plans.push((world.now(), offset_floor(recovery.at_ms)));
                allowance.is_total |=
                    shard.is_damaged || shard.source.end.index < self.level.1[&shard.shard];
            } else {
                world.mark(source, "a plan loses nothing", "");
            }
        }
    }

    pub fn close(&mut self, world: &World) {
        self.closed_at = world.now();
    }

    fn covers(&self, record: &Sent) -> bool {
        let Some(allowance) = self.shards.get(&record.home) else { return false };
        let is_later = match record.fate {
            Fate::Published(at) => allowance.plans.iter().all(|&(_, floor)| at.offset >= floor),
            _ => record.sent >= self.closed_at,
        };
        !is_later && (allowance.is_total || record.settled >= Some(self.level.0))
    }
}

pub(super) fn judge(history: &History, allowance: &Allowance) -> Vec<Breach> {
    let audit = history.audit.as_ref().expect("the audit is over");
    let verdicts = [
        (Promise::Durability, keeps_all_else(history, audit, allowance)),
        (Promise::Agreement, replicas_agree(history, audit)),
        (Promise::Agreement, uses_no_offset_twice(history, audit, allowance)),
        (Promise::Atomicity, keeps_whole_records(history, audit, allowance)),
    ];
    let breach =
        |(promise, verdict): (_, Verdict)| verdict.err().map(|story| Breach { promise, story });
    verdicts.into_iter().filter_map(breach).collect()
}

fn kept(history: &History, audit: &Audit) -> BTreeSet<(RecordId, Tag)> {
    history[audit.reads[0]].slices().filter_map(|it| Some((RecordId::of(it)?, it.tag))).collect()
}

fn keeps_all_else(history: &History, audit: &Audit, allowance: &Allowance) -> Verdict {
    let (kept, mut first_offsets) = (kept(history, audit), BTreeMap::new());
    for slice in history[audit.reads[0]].slices() {
        first_offsets.entry((slice.tag, slice.shard)).or_insert(slice.mark.offset);
    }
    for (id, sent) in (0..).map(RecordId).zip(&history.records).filter(|it| !allowance.covers(it.1))
    {
        for &(tag, ..) in &sent.slices {
            let info = &audit.tags[&(tag, sent.home)];
            let first_offset =
                first_offsets.get(&(tag, sent.home)).copied().unwrap_or(info.end_offset());
            let is_due = match sent.fate {
                Fate::Saved(position) => position.stamp > info.trimmed,
                Fate::Published(at) => at.offset >= first_offset || info.trimmed.0 == 0,
                Fate::Unknown | Fate::Refused => false,
            };
            require!(
                !is_due || kept.contains(&(id, tag)),
                "shard {} has lost {id:?} of {tag}, {:?}, and no plan warned of that",
                sent.home,
                sent.fate
            );
        }
    }
    Ok(())
}

fn replicas_agree(history: &History, audit: &Audit) -> Verdict {
    let contents = |read| {
        let slices = history[read as crate::ReadId].slices();
        BTreeSet::from_iter(
            slices.map(|it| (it.position(), it.tag, it.mark.offset, RecordId::of(it))),
        )
    };
    let first = contents(audit.reads[0]);
    for other in audit.reads.iter().map(|&read| contents(read)) {
        let odd = first.symmetric_difference(&other).next();
        require!(odd.is_none(), "only some replicas have {odd:?}");
    }
    Ok(())
}

/// A Kafka consumer that had read the first of two such records would skip the second. The plan warns
/// of one exception: the kept log may end in entries that the lost nodes had replaced with others.
/// Lost nodes that run on may still do that after the plan, but nothing that they take then is kept.
fn uses_no_offset_twice(history: &History, audit: &Audit, allowance: &Allowance) -> Verdict {
    let kept = kept(history, audit);
    let slices =
        history.reads.iter().flat_map(|read| read.slices()).filter(|it| !it.tag.is_shared());
    let read = slices.filter_map(|it| Some(((it.tag, it.mark.offset), RecordId::of(it)?)));
    let acknowledged =
        history.records.iter().enumerate().filter_map(|(id, sent)| match sent.fate {
            Fate::Published(at) => Some(((sent.slices[0].0, at.offset), RecordId(id))),
            _ => None,
        });
    let mut owners = BTreeMap::new();
    for (place @ (tag, offset), record) in read.chain(acknowledged) {
        let first = *owners.entry(place).or_insert(record);
        let [earlier, later] = if history[first].sent <= history[record].sent {
            [first, record]
        } else {
            [record, first]
        };
        let went_to_lost_nodes = allowance.do_lost_nodes_run
            && !kept.contains(&(later, tag))
            && history[later].sent < allowance.closed_at;
        let sent = history[if went_to_lost_nodes { earlier } else { later }].sent;
        let mut plans =
            allowance.shards.get(&history[record].home).into_iter().flat_map(|it| &it.plans);
        require!(
            first == record || plans.any(|&(made_at, floor)| sent <= made_at && offset < floor),
            "{place:?} has stood for {first:?} and for {record:?}"
        );
    }
    Ok(())
}

fn keeps_whole_records(history: &History, audit: &Audit, allowance: &Allowance) -> Verdict {
    let kept = kept(history, audit);
    for slice in history[audit.reads[0]].slices() {
        let id = RecordId::of(slice).expect("every slice names its record");
        require!(history[id].fate != Fate::Refused, "{id:?} was refused, and is stored");
        for &(tag, ..) in &history[id].slices {
            let is_trimmed = slice.mark.stamp <= audit.tags[&(tag, slice.shard)].trimmed;
            let is_given_up = allowance.given_up.iter().any(|&(shard, it)| {
                (shard, it.tag) == (slice.shard, tag)
                    && (it.after.plus(1)..=it.through).contains(&slice.mark.stamp)
            });
            require!(
                is_trimmed || is_given_up || kept.contains(&(id, tag)),
                "{id:?} is in {}, and not in {tag}",
                slice.tag
            );
        }
    }
    Ok(())
}
