//! Rounds on a shard that is damaged, or whose records have been given up.

mod announcements;
mod model;

use std::cell::RefCell;
use std::ops::RangeInclusive;

use futures::FutureExt;
use tagline_log::{NodeId, Operation, Refusal};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Change, SoughtStarts};

use super::*;

const SHARD: ShardId = ShardId(1);

/// Has a slice of one byte at each stamp of each partition. In the first, searches after `sound` fail.
struct DamagedShard {
    sound: Option<Stamp>,
    /// The stamps that have no slice, since they were trimmed or given up.
    missing: Vec<RangeInclusive<u64>>,
    trims: RefCell<Vec<Trim>>,
}

fn mark(stamp: Stamp) -> SliceMeta {
    SliceMeta {
        stamp,
        offset: stamp.0 - 1,
        count: 1,
        bytes_before: stamp.0 - 1,
        ..SliceMeta::default()
    }
}

impl DamagedShard {
    fn first_from(&self, stamp: u64) -> Answer {
        let sound =
            (stamp.max(1)..=100).find(|it| !self.missing.iter().any(|gap| gap.contains(it)));
        Answer::Found(sound.map(|it| mark(Stamp(it))))
    }
}

impl Cluster for DamagedShard {
    async fn call(&self, _: ShardId, operation: Operation) -> Result<Answer, Failure> {
        match operation {
            Operation::Query(Query::Seek(tag, Seek::Stamp(stamp))) => {
                let is_sound = tag.index() > 0 || Some(stamp) <= self.sound;
                is_sound.then_some(self.first_from(stamp.0)).ok_or(Refusal::Busy.into())
            }
            Operation::Query(Query::Seek(_, Seek::BytesBefore(before) | Seek::Offset(before))) => {
                Ok(self.first_from(before + 1))
            }
            Operation::Query(Query::LastThrough(tag, through)) => {
                let is_sound = tag.index() > 0 || Some(through) <= self.sound;
                let is_there = |it: &u64| !self.missing.iter().any(|gap| gap.contains(it));
                let last = (1..=through.0).rfind(is_there).map(|it| mark(Stamp(it)));
                is_sound.then_some(Answer::Found(last)).ok_or(Refusal::Busy.into())
            }
            Operation::Command(Command::Expire { trims, .. }) => {
                self.trims.borrow_mut().extend(trims);
                Ok(Answer::Done)
            }
            _ => Ok(Answer::Time(0)),
        }
    }

    async fn survey(&self, _: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        Ok(Vec::new())
    }

    async fn ask(&self, _: NodeId, _: &Request) -> Option<Reply> {
        None
    }
}

/// A stream of two partitions that were never trimmed.
fn orders(retention: Retention) -> (Vec<TagInfo>, Catalog) {
    let stream = Stream {
        cleanup: Default::default(),
        has_append_time: false,
        inert_settings: Default::default(),
        name: "orders".into(),
        space: 100,
        homes: vec![SHARD; 2],
        retention,
        max_batch_bytes: None,
        owner: None,
        former_owner: None,
        is_size_asked_for: false,
        bare_type: None,
        filled_tables: Default::default(),
    };
    let info = |tag| TagInfo {
        first_lost: None,
        expired_below: 0,
        survivors: None,
        tag,
        last: Some(mark(Stamp(100))),
        total_bytes: 100,
        trimmed: Stamp::ZERO,
        holds: Vec::new(),
        guests: Vec::new(),
        is_joined: false,
        arrival_offset: 0,
        gaps: Default::default(),
        moved_to: None,
    };
    let (tags, mut catalog) = (Vec::from_iter(stream.tags().map(info)), Catalog::default());
    catalog.apply(&Change::Stream(stream.into()));
    (tags, catalog)
}

/// The trims of each of so many rounds, if the first 50 records have expired and no trim takes effect.
/// `sound` is given the round's number.
fn rounds(tags: &[TagInfo], count: u32, sound: impl Fn(u32) -> Option<Stamp>) -> Vec<Vec<Trim>> {
    let catalog = orders(Retention::DEFAULT).1;
    let (mut floors, mut usage, mut delays) = Default::default();
    let round = |number| {
        let (sound, missing) = (sound(number), Vec::new());
        let cluster = DamagedShard { sound, missing, trims: RefCell::default() };
        let expired = [(Retention::DEFAULT.ms.unwrap(), Stamp(50))].into();
        let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
        let outcome = round.run(tags, &mut floors, &mut usage, &mut delays).now_or_never();
        let is_whole = sound == Some(Stamp::MAX);
        assert!(is_whole || outcome == Some(Err(Refusal::Busy.into())), "it must be tried again");
        cluster.trims.take()
    };
    (0..count).map(round).collect()
}

/// Ten records are written in each round, and ten expire.
#[test]
fn damage_that_lasts_delays_a_trim_by_at_most_the_retention_and_it_names_its_offsets() {
    for sound in [None, Some(Stamp(10))] {
        let (mut tags, catalog) = orders(Retention::DEFAULT);
        let (mut floors, mut usage, mut delays) = Default::default();
        let mut of_damaged = Vec::new();
        for expired in (20..=90).step_by(10) {
            tags[0].last = Some(mark(Stamp(expired + 30)));
            let cluster = DamagedShard { sound, missing: Vec::new(), trims: RefCell::default() };
            let ages = [(Retention::DEFAULT.ms.unwrap(), Stamp(expired))].into();
            let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired: ages };
            round.run(&tags, &mut floors, &mut usage, &mut delays).now_or_never();
            let (own, others): (Vec<_>, Vec<_>) =
                cluster.trims.take().into_iter().partition(|it| it.0 == tags[0].tag);
            assert_eq!(others, [(tags[1].tag, Stamp(expired), expired)], "another has to wait");
            of_damaged.extend(own.iter().map(|&(_, end, offset)| (expired, end.0, offset)));
        }
        assert_eq!(of_damaged, [(50, 50, 50), (90, 90, 90)]);
    }
}

/// The first trim of a partition whose searches fail after `sound`.
fn trim_beside_damage(sound: u64, hold: Option<u64>) -> (u64, u64) {
    let mut tags = orders(Retention::DEFAULT).0;
    tags[0].holds.extend(hold.map(|it| (HolderId(u64::MAX), Stamp(it))));
    let (_, end, offset) = rounds(&tags[..1], 1000, |_| Some(Stamp(sound))).concat()[0];
    (end.0, offset)
}

#[test]
fn a_trim_waits_until_its_offsets_can_be_looked_up() {
    let tags = orders(Retention::DEFAULT).0;
    for failures in [1, 1000] {
        let sound = |round| (round >= failures).then_some(Stamp::MAX);
        let trims = rounds(&tags[..1], failures + 1, sound).concat();
        assert_eq!(trims, [(tags[0].tag, Stamp(50), 50)], "a consumer would get no error");
    }
}

/// Otherwise the records that it removes would pass for lost ones, once the damage is given up.
#[test]
fn a_trim_whose_search_runs_into_damage_names_the_offsets_that_it_removes() {
    assert_eq!(trim_beside_damage(50, None), (50, 50));
    assert_eq!(trim_beside_damage(30, Some(30)), (30, 30), "a job has stopped at the damage");
}

/// On a later home, a trim would end all that the earlier homes have.
#[test]
fn nothing_is_trimmed_because_a_partitions_first_slice_on_a_shard_was_given_up() {
    let (mut tags, catalog) = orders(Retention::DEFAULT);
    tags[1].arrival_offset = mark(Stamp(19)).offset;
    let (sound, missing) = (Some(Stamp::MAX), vec![1..=19]);
    let cluster = DamagedShard { sound, missing, trims: RefCell::default() };
    let expired = [(Retention::DEFAULT.ms.unwrap(), Stamp::ZERO)].into();
    let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
    let outcome = round
        .run(&tags, &mut Floors::new(), &mut Usage::default(), &mut Delays::new())
        .now_or_never();
    assert_eq!((outcome, cluster.trims.take()), (Some(Ok(())), vec![]));
}

/// A partition that is trimmed through 10, and has lost 11 to 19 unless a test says otherwise.
struct Lossy {
    retention: Retention,
    floors: Floors,
    trimmed: Stamp,
    lost: Vec<RangeInclusive<u64>>,
}

impl Lossy {
    fn new(partition_bytes: Option<u64>) -> Self {
        let retention = Retention { partition_bytes, ..Retention::DEFAULT };
        let floor = (
            orders(retention).0[0].tag,
            (retention, mark(Stamp(10)), VecDeque::new(), Range::default()),
        );
        Self { retention, floors: [floor].into(), trimmed: Stamp(10), lost: vec![11..=19] }
    }

    /// How far one round trims, given whether its listing has the losses.
    fn round(&mut self, is_listed: bool, expired: u64) -> Option<u64> {
        let (mut tags, catalog) = orders(self.retention);
        tags[0].trimmed = self.trimmed;
        let first = self.lost.iter().find(|it| is_listed && *it.end() > self.trimmed.0);
        tags[0].first_lost = first.map(|it| Stamp(*it.start()).max(self.trimmed.plus(1)));
        let (sound, missing) = (Some(Stamp::MAX), [&self.lost[..], &[1..=self.trimmed.0]].concat());
        let cluster = DamagedShard { sound, missing, trims: RefCell::default() };
        let expired = [(Retention::DEFAULT.ms.unwrap(), Stamp(expired))].into();
        let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
        let outcome = round
            .run(&tags[..1], &mut self.floors, &mut Usage::default(), &mut Delays::new())
            .now_or_never();
        assert_eq!(outcome, Some(Ok(())));
        self.trimmed = cluster.trims.take().first()?.1;
        Some(self.trimmed.0)
    }
}

#[test]
fn records_that_were_given_up_just_after_a_trim_are_trimmed_only_as_they_expire() {
    assert_eq!([10, 15].map(|expired| Lossy::new(None).round(true, expired)), [None, Some(15)]);
    let mut partition = Lossy { floors: Floors::new(), ..Lossy::new(None) };
    assert_eq!(partition.round(false, 10), None, "it was accepted after the listing");
}

#[test]
fn a_loss_that_is_accepted_during_a_search_by_age_is_trimmed_only_as_it_expires() {
    let mut partition = Lossy::new(None);
    assert_eq!(partition.round(false, 15), Some(15), "trimmed before it expired");
    assert_eq!(
        [15, 17, 19].map(|expired| partition.round(true, expired)),
        [None, Some(17), Some(19)]
    );
}

#[test]
fn a_loss_is_kept_if_the_partition_is_too_large_only_by_what_has_expired() {
    for is_listed in [true, false] {
        let mut partition = Lossy::new(Some(88));
        assert_eq!(partition.round(is_listed, 15), Some(15), "trimmed before it expired");
        assert_eq!(partition.round(true, 15), None);
    }
}

#[test]
fn a_partition_that_is_too_large_after_a_search_by_age_is_trimmed_at_once() {
    for is_listed in [true, false] {
        assert_eq!(Lossy::new(Some(50)).round(is_listed, 15), Some(50));
    }
}

#[test]
fn a_search_by_age_that_passed_over_no_loss_is_followed_by_one_more_trim() {
    let mut partition = Lossy::new(None);
    // No record was written at these stamps, so no listing has them as lost.
    assert_eq!(
        [15, 15, 16].map(|expired| partition.round(false, expired)),
        [Some(15), Some(19), None]
    );
}

#[test]
fn a_loss_that_directly_follows_what_is_too_much_is_trimmed_only_with_the_next_record() {
    for (start, is_listed) in (21..=51).flat_map(|start| [(start, true), (start, false)]) {
        let mut partition = Lossy { lost: vec![11..=19, start..=59], ..Lossy::new(Some(50)) };
        assert_eq!(partition.round(is_listed, 0), Some(start - 1), "trimmed although it fits");
        assert_eq!(partition.round(true, 0), None);
        partition.retention.partition_bytes = Some(40);
        assert_eq!(partition.round(true, 0), Some(60));
    }
}

/// The same happens if a hold, such as that of a job which stopped at the loss, kept the trim back.
#[test]
fn a_trim_by_size_past_a_loss_is_made_again_if_it_did_not_take_effect() {
    let mut partition = Lossy::new(Some(50));
    assert_eq!(partition.round(true, 0), Some(50));
    partition.trimmed = Stamp(10);
    assert_eq!(partition.round(true, 0), Some(50), "it stays over its limit");
}

#[test]
fn a_partition_that_ends_in_a_loss_is_still_trimmed_by_age_and_by_size() {
    let ending_in_a_loss = |bytes| Lossy { lost: vec![80..=100], ..Lossy::new(bytes) };
    assert_eq!(ending_in_a_loss(None).round(true, 85), Some(85), "expired records stay");
    assert_eq!(ending_in_a_loss(Some(10)).round(true, 0), Some(79), "it stays over its limit");
}

#[test]
fn a_loss_expires_although_it_is_all_that_a_new_leader_finds_of_a_partition() {
    let mut partition = Lossy { floors: Floors::new(), lost: vec![11..=100], ..Lossy::new(None) };
    assert_eq!([10, 100].map(|expired| partition.round(true, expired)), [None, Some(100)]);
}

/// A backup may keep deleted records from being trimmed.
#[test]
fn records_that_were_deleted_on_request_do_not_count_towards_a_streams_limit() {
    for (deleted, trimmed) in [(1, 1), (40, 40), (40, 0)] {
        let retention = Retention { ms: None, partition_bytes: None, stream_bytes: Some(100) };
        let (mut tags, catalog) = orders(retention);
        let (mut floors, mut usage, mut delays) = Default::default();
        let mut round = |tags: &[TagInfo]| {
            let (sound, missing) = (Some(Stamp::MAX), Vec::new());
            let cluster = DamagedShard { sound, missing, trims: RefCell::default() };
            let round =
                Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired: [].into() };
            round.run(tags, &mut floors, &mut usage, &mut delays).now_or_never().unwrap().unwrap();
            cluster.trims.take()
        };
        let grow =
            |info: &mut TagInfo, to| (info.last, info.total_bytes) = (Some(mark(Stamp(to))), to);
        tags.iter_mut().for_each(|info| grow(info, 50));
        assert_eq!(round(&tags), []);
        (tags[0].expired_below, tags[0].trimmed) = (deleted, Stamp(trimmed));
        grow(&mut tags[1], 50 + deleted);
        assert_eq!(round(&tags).iter().find(|it| it.0 == tags[1].tag || it.2 > deleted), None);
    }
}

/// A replay takes the trim point for the time of the last record that has gone.
#[test]
fn a_trim_of_deleted_records_does_not_reach_into_the_quiet_spell_after_them() {
    for (trimmed, expected) in [(10, vec![]), (4, vec![10; 2])] {
        let (mut tags, catalog) = orders(Retention::DEFAULT);
        (tags[0].trimmed, tags[0].expired_below) = (Stamp(trimmed), 89);
        let missing = vec![1..=trimmed, 11..=89];
        let cluster = DamagedShard { sound: Some(Stamp::MAX), missing, trims: RefCell::default() };
        let (mut floors, mut usage, mut delays) = Default::default();
        for _ in 0..2 {
            let expired = [(Retention::DEFAULT.ms.unwrap(), Stamp(2))].into();
            let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
            let outcome = round.run(&tags[..1], &mut floors, &mut usage, &mut delays);
            assert_eq!(outcome.now_or_never(), Some(Ok(())));
        }
        assert_eq!(Vec::from_iter(cluster.trims.take().iter().map(|it| it.1.0)), expected);
    }
}

#[test]
fn staged_batches_never_expire() {
    let (mut tags, _) = orders(Retention::DEFAULT);
    let tag = Tag::local(SHARD, tagline_log::transaction::STAGING_SPACE, 0);
    tags.insert(0, TagInfo { tag, ..tags[0].clone() });
    let trims = rounds(&tags, 1, |_| Some(Stamp::MAX)).remove(0);
    assert!(!trims.is_empty() && trims.iter().all(|it| it.0 != tag));
}

/// A sound shard whose node has consumers.
struct SoughtShard(DamagedShard, SoughtStarts);

impl Cluster for SoughtShard {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        self.0.call(shard, operation).await
    }

    async fn survey(&self, tags: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        self.0.survey(tags).await
    }

    async fn ask(&self, node: NodeId, request: &Request) -> Option<Reply> {
        self.0.ask(node, request).await
    }

    fn sought_starts(&self) -> Option<&SoughtStarts> {
        Some(&self.1)
    }
}

#[test]
fn expired_records_are_kept_for_a_lease_only_from_format_23_on() {
    for (format, trimmed) in [(22, Stamp(50)), (23, Stamp::ZERO)] {
        let (tags, mut catalog) = orders(Retention::DEFAULT);
        catalog.apply(&Change::Format(format));
        let shard = DamagedShard {
            sound: Some(Stamp::MAX),
            missing: Vec::new(),
            trims: RefCell::default(),
        };
        let cluster = SoughtShard(shard, SoughtStarts::default());
        let seeker = cluster.1.seeker();
        seeker.begin(&[(SHARD, tags[0].tag)], Instant::now()).now_or_never().unwrap();
        let expired = [(Retention::DEFAULT.ms.unwrap(), Stamp(50))].into();
        let round = Round { cluster: &cluster, catalog: &catalog, shard: SHARD, expired };
        let (mut floors, mut usage, mut delays) = Default::default();
        round.run(&tags, &mut floors, &mut usage, &mut delays).now_or_never().unwrap().unwrap();
        assert_eq!(cluster.0.trims.take()[0], (tags[0].tag, trimmed, 50), "format {format}");
    }
}
