//! Keeps retention from deleting a partition's first records between a consumer's question for them and its fetch.
//!
//! Such a fetch would be out of range, and most Kafka consumers then go to the partition's end without a word.
//! So a connection that is told the first offset gets a short lease on it. Retention goes on meanwhile, but only
//! raises that offset, so that the records are gone for everyone else. It trims them once no lease needs them.
//!
//! A node's broker and its retention share this. It is only in memory, so leases end when the shard changes its leader.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use tagline_log::{ShardId, Stamp, Tag, TagInfo};
use tokio::sync::OwnedMutexGuard;

/// The longest that a lease lasts.
const LEASE: Duration = Duration::from_secs(10);
/// Once a consumer has begun to read, its lease ends if it does not move on for this long.
const READ_PAUSE: Duration = Duration::from_secs(1);
/// They take about 30 MB. Further questions get no lease.
const MAX_LEASES: usize = 250_000;

/// As in [`Command::Expire`](tagline_log::Command::Expire).
type Trim = (Tag, Stamp, u64);

/// The leases on one node.
#[derive(Clone, Default)]
pub struct SoughtStarts(Arc<Mutex<State>>);

/// One connection's part in them. Its leases end when this is dropped.
pub struct Seeker {
    starts: SoughtStarts,
    /// When the last of its leases ends, at the latest.
    until: Arc<Mutex<Option<Instant>>>,
}

#[derive(Default)]
struct State {
    /// By tag and [`Seeker::key`].
    leases: BTreeMap<(Tag, usize), Lease>,
    spared: BTreeMap<Tag, Spared>,
    /// Each is locked while trims are on their way to its shard.
    gates: BTreeMap<ShardId, Arc<tokio::sync::Mutex<()>>>,
}

struct Lease {
    seeker: Weak<Mutex<Option<Instant>>>,
    /// It needs no record below this.
    offset: u64,
    asked_at: Instant,
    /// When a fetch last took it to `offset`, if any has.
    moved_at: Option<Instant>,
}

/// The records of one partition that have expired, and are kept for the sake of leases.
struct Spared {
    shard: ShardId,
    offsets: Range<u64>,
    /// The trims that were put off, oldest first.
    trims: VecDeque<Trim>,
}

impl Lease {
    fn is_live(&self, now: Instant) -> bool {
        self.seeker.strong_count() > 0
            && now < self.asked_at + LEASE
            && self.moved_at.is_none_or(|it| now < it + READ_PAUSE)
    }
}

impl State {
    fn lowest_leased(&self, tag: Tag, now: Instant) -> Option<u64> {
        let leases = self.leases.range((tag, 0)..=(tag, usize::MAX)).map(|(_, lease)| lease);
        leases.filter(|it| it.is_live(now)).map(|it| it.offset).min()
    }

    /// What to send in place of `trim`: a raise of the first offset, and the latest earlier trim that no lease hinders.
    fn spare(&mut self, shard: ShardId, info: &TagInfo, trim: Trim, leased: u64) -> Vec<Trim> {
        let (tag, through, offset) = trim;
        let start = info.gaps.rewind(info.expired_below);
        let spared = self.spared.entry(tag).or_insert_with(|| Spared {
            shard,
            offsets: start..start,
            trims: VecDeque::new(),
        });
        if start > spared.offsets.end {
            // Somebody has deleted records in between, and nobody may read those.
            spared.offsets.start = start;
        }
        spared.offsets.end = spared.offsets.end.max(offset);
        let due = spared.trims.iter().take_while(|it| it.1 <= through && it.2 <= leased).count();
        let earlier = spared.trims.drain(..due).next_back();
        if spared.trims.back() != Some(&trim) {
            spared.trims.push_back(trim);
        }
        earlier.into_iter().chain([(tag, Stamp::ZERO, offset)]).collect()
    }
}

impl SoughtStarts {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    async fn close_gate(&self, shard: ShardId) -> OwnedMutexGuard<()> {
        let gate = Arc::clone(self.state().gates.entry(shard).or_default());
        gate.lock_owned().await
    }

    /// For a new connection.
    pub fn seeker(&self) -> Seeker {
        Seeker { starts: self.clone(), until: Arc::default() }
    }

    /// Changes `trims` so that they remove no record that is leased. `listing` is the shard's, in order of tag.
    /// New leases wait until the result is dropped, so keep it until the shard has answered the trims.
    pub async fn spare(
        &self,
        shard: ShardId,
        listing: &[TagInfo],
        trims: &mut Vec<Trim>,
        now: Instant,
    ) -> OwnedMutexGuard<()> {
        let gate = self.close_gate(shard).await;
        let mut state = self.state();
        for trim @ (tag, _, offset) in std::mem::take(trims) {
            let leased = state.lowest_leased(tag, now).filter(|&it| it < offset);
            let info = listing.binary_search_by_key(&tag, |it| it.tag).ok().map(|at| &listing[at]);
            // Nobody can read a compacted copy below its partition's first offset.
            match leased.zip(info.filter(|it| it.live_survivors().is_none())) {
                Some((leased, info)) => trims.extend(state.spare(shard, info, trim, leased)),
                None => {
                    state.spared.remove(&tag);
                    trims.push(trim);
                }
            }
        }
        gate
    }

    /// Whether trims of this shard are being put off.
    pub fn is_sparing(&self, shard: ShardId) -> bool {
        self.state().spared.values().any(|it| it.shard == shard)
    }

    /// Lets nobody read what has expired of a partition so far, because its owner is deleting records.
    pub fn revoke(&self, tag: Tag) {
        if let Some(Spared { offsets, .. }) = self.state().spared.get_mut(&tag) {
            offsets.start = offsets.end;
        }
    }

    /// Forgets the leases that have ended. It must be called now and then.
    pub fn sweep(&self, now: Instant) {
        let mut state = self.state();
        state.leases.retain(|_, it| it.is_live(now));
        let mut spared = std::mem::take(&mut state.spared);
        spared.retain(|&tag, _| state.lowest_leased(tag, now).is_some());
        state.spared = spared;
    }
}

impl Seeker {
    /// No other seeker has it while a lease of this one is listed, since that keeps the allocation.
    fn key(&self) -> usize {
        Arc::as_ptr(&self.until).addr()
    }

    fn until(&self) -> MutexGuard<'_, Option<Instant>> {
        self.until.lock().expect("nothing panics under this lock")
    }

    /// Leases these partitions, each given with its shard, before that is asked where they start.
    pub async fn begin(&self, partitions: &[(ShardId, Tag)], now: Instant) {
        for &(_, tag) in partitions {
            let (leases, key) = (&mut self.starts.state().leases, (tag, self.key()));
            // A start never falls, so the last one will do until the next is known.
            let last = leases.get(&key).filter(|it| it.moved_at.is_none());
            let (seeker, offset) = (Arc::downgrade(&self.until), last.map_or(0, |it| it.offset));
            if leases.len() < MAX_LEASES || leases.contains_key(&key) {
                leases.insert(key, Lease { seeker, offset, asked_at: now, moved_at: None });
            }
            *self.until() = Some(now + LEASE);
        }
        // A trim that was sent before could otherwise be applied just after the question.
        for same in partitions.chunk_by(|a, b| a.0 == b.0) {
            drop(self.starts.close_gate(same[0].0).await);
        }
    }

    /// Notes the first offset that the consumer is being told, or that it is told none.
    pub fn note_told(&self, tag: Tag, start: Option<u64>) {
        let (leases, key) = (&mut self.starts.state().leases, (tag, self.key()));
        match (leases.get_mut(&key), start) {
            (Some(lease), Some(start)) => lease.offset = start,
            _ => _ = leases.remove(&key),
        }
    }

    /// Notes the offsets of a fetch. A lease follows its consumer from the fetch of the offset that it was told.
    pub fn note_fetch(&self, offsets: impl Iterator<Item = (Tag, u64)>, now: Instant) {
        if *self.until() <= Some(now) {
            return;
        }
        let mut state = self.starts.state();
        for (tag, offset) in offsets {
            let lease = state.leases.get_mut(&(tag, self.key())).filter(|it| it.is_live(now));
            let Some(lease) = lease else { continue };
            if lease.moved_at.map_or(offset == lease.offset, |_| offset > lease.offset) {
                (lease.offset, lease.moved_at) = (offset, Some(now));
            }
        }
    }

    /// Whether it may read from `offset`, although its partition has come to start at `start`.
    pub fn may_read_expired(&self, tag: Tag, offset: u64, start: u64, now: Instant) -> bool {
        let state = self.starts.state();
        let (lease, spared) = (state.leases.get(&(tag, self.key())), state.spared.get(&tag));
        lease.is_some_and(|it| it.is_live(now) && it.offset <= offset)
            && spared.is_some_and(|it| it.offsets.start <= offset && start <= it.offsets.end)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tagline_log::OffsetGaps;

    use super::*;

    const SHARD: ShardId = ShardId(1);
    const TAG: Tag = Tag::local(SHARD, 100, 0);

    fn seek(seeker: &Seeker, start: u64, now: Instant) {
        seeker.begin(&[(SHARD, TAG)], now).now_or_never().unwrap();
        seeker.note_told(TAG, Some(start));
    }

    /// The stamps and offsets that are sent, if the records from `start` to `end` expire. Each has its offset for a stamp.
    fn expire(starts: &SoughtStarts, expired: Range<u64>, now: Instant) -> Vec<(u64, u64)> {
        let info = TagInfo {
            tag: TAG,
            last: None,
            total_bytes: 0,
            trimmed: Stamp::ZERO,
            holds: Vec::new(),
            guests: Vec::new(),
            is_joined: false,
            arrival_offset: 0,
            moved_to: None,
            first_lost: None,
            expired_below: expired.start,
            gaps: OffsetGaps::default(),
            survivors: None,
        };
        let mut trims = vec![(TAG, Stamp(expired.end - 1), expired.end)];
        starts.sweep(now);
        drop(starts.spare(SHARD, &[info], &mut trims, now).now_or_never().unwrap());
        trims.into_iter().map(|(_, through, offset)| (through.0, offset)).collect()
    }

    #[test]
    fn only_whoever_was_told_a_start_can_read_it_once_it_has_expired() {
        let (starts, now) = (SoughtStarts::default(), Instant::now());
        let (seeker, other) = (starts.seeker(), starts.seeker());
        seek(&seeker, 10, now);
        assert_eq!(expire(&starts, 10..20, now), [(0, 20)]);
        assert!(
            seeker.may_read_expired(TAG, 10, 20, now) && !other.may_read_expired(TAG, 10, 20, now)
        );
        assert_eq!(expire(&starts, 20..20, now + LEASE), [(19, 20)]);
        assert!(!starts.is_sparing(SHARD));
    }

    #[test]
    fn a_tool_that_asks_all_the_time_delays_each_trim_by_one_round() {
        let (starts, now) = (SoughtStarts::default(), Instant::now());
        let tool = starts.seeker();
        let sent = [10, 20, 30].map(|start| {
            seek(&tool, start, now);
            expire(&starts, start..start + 10, now)
        });
        assert_eq!(sent, [vec![(0, 20)], vec![(19, 20), (0, 30)], vec![(29, 30), (0, 40)]]);
        drop(tool);
        assert_eq!(expire(&starts, 40..50, now), [(49, 50)]);
    }

    #[test]
    fn a_lease_follows_its_reader_and_ends_when_that_stands_still() {
        let (starts, now) = (SoughtStarts::default(), Instant::now());
        let seeker = starts.seeker();
        seek(&seeker, 10, now);
        [90, 10, 15].into_iter().for_each(|it| seeker.note_fetch([(TAG, it)].into_iter(), now));
        assert_eq!(expire(&starts, 10..15, now), [(14, 15)]);
        assert_eq!(expire(&starts, 15..20, now), [(0, 20)]);
        seeker.note_fetch([(TAG, 15)].into_iter(), now + READ_PAUSE / 2);
        assert_eq!(expire(&starts, 20..20, now + READ_PAUSE), [(19, 20)]);
    }

    #[test]
    fn no_lease_reaches_records_that_their_owner_has_deleted() {
        let (starts, now) = (SoughtStarts::default(), Instant::now());
        let seeker = starts.seeker();
        seek(&seeker, 10, now);
        expire(&starts, 10..20, now);
        assert!(!seeker.may_read_expired(TAG, 10, 25, now));
        expire(&starts, 25..30, now);
        assert!(!seeker.may_read_expired(TAG, 10, 30, now));
    }

    #[test]
    fn a_question_waits_for_the_trims_that_are_on_their_way() {
        let (starts, now) = (SoughtStarts::default(), Instant::now());
        let _trimming = starts.spare(SHARD, &[], &mut Vec::new(), now).now_or_never().unwrap();
        assert!(starts.seeker().begin(&[(SHARD, TAG)], now).now_or_never().is_none());
    }
}
