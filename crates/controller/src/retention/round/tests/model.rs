//! Rounds on a partition that changes between any two calls, judged by a model of it.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// The first is short enough for a partition to be trimmed by its remembered ends.
const AGES_MS: [Option<u64>; 3] = [Some(5_000), Retention::DEFAULT.ms, None];
const ARRIVAL: Stamp = Stamp(5);

struct Model {
    rng: StdRng,
    is_calm: bool,
    retention: Retention,
    expired: Stamp,
    /// Every slice that was written on this home, and whether it was given up.
    slices: Vec<(SliceMeta, bool)>,
    info: TagInfo,
    searches: usize,
    /// Whether another leader has trimmed in this round.
    is_disturbed: bool,
}

impl Model {
    fn write(&mut self) {
        let after = self.info.last.map_or(ARRIVAL, |it| it.stamp).max(self.expired);
        let mark = SliceMeta {
            stamp: after.plus(self.rng.random_range(1..4)),
            offset: self.info.end_offset().max(self.info.arrival_offset),
            count: self.rng.random_range(1..40),
            bytes_before: self.info.total_bytes,
            ..SliceMeta::default()
        };
        self.info.last = Some(mark);
        self.info.total_bytes += self.rng.random_range(1..10);
        self.slices.push((mark, false));
    }

    fn retained(&self, is_lost: bool) -> impl Iterator<Item = SliceMeta> {
        let is_wanted =
            move |it: &&(SliceMeta, bool)| it.1 == is_lost && it.0.stamp > self.info.trimmed;
        self.slices.iter().filter(is_wanted).map(|it| it.0)
    }

    fn is_too_old(&self, mark: &SliceMeta) -> bool {
        self.retention.ms.is_some() && mark.stamp <= self.expired
    }

    fn is_too_much(&self, mark: &SliceMeta) -> bool {
        let bytes = self.info.total_bytes - mark.bytes_before;
        self.retention.partition_bytes.is_some_and(|cap| bytes > cap)
            && Some(*mark) != self.info.last
    }

    fn is_due(&self, mark: &SliceMeta) -> bool {
        self.is_too_old(mark) || self.is_too_much(mark)
    }

    /// A write, a loss, or a trim by another leader.
    fn change(&mut self) {
        let (at, len) = (self.rng.random_range(0..self.slices.len()), self.rng.random_range(1..5));
        let mark = self.slices[at].0;
        match self.rng.random_range(0..20) {
            0..8 => self.write(),
            8 => self.slices[at..].iter_mut().take(len).for_each(|it| it.1 = true),
            9 if self.is_due(&mark) => {
                self.info.trimmed = self.info.trimmed.max(mark.stamp);
                self.is_disturbed = true;
            }
            10 => self.info.holds.iter_mut().for_each(|it| it.1 = it.1.max(mark.stamp)),
            _ => {}
        }
    }

    fn trim(&mut self, end: Stamp, offset: u64) {
        let kept = self.slices.iter().map(|it| it.0).find(|it| it.stamp > end);
        let first_kept = kept.map_or(self.info.end_offset(), |it| it.offset);
        assert!(offset <= first_kept, "an offset that is kept is called expired");
        let unnamed = self.retained(false).find(|it| it.stamp <= end && it.end_offset() > offset);
        assert!(unnamed.is_none() || self.is_disturbed, "{unnamed:?} is not called expired");
        self.info.expired_below = self.info.expired_below.max(offset);

        let is_early = |it: &SliceMeta| it.stamp <= end && !self.is_due(it);
        let early = self.retained(false).chain(self.retained(true)).find(is_early);
        assert_eq!(early, None, "trimmed early");
        // A trim above the arrival ends what earlier homes have. That is older than the first slice.
        let (first, is_aged) = (self.slices[0].0, self.retention.ms.is_some());
        let is_gone = self.info.trimmed > ARRIVAL;
        let is_due = self.is_due(&first) || is_aged && end <= self.expired;
        assert!(end <= ARRIVAL || is_gone || is_due, "an earlier home was trimmed early");
        self.info.trimmed = self.info.trimmed.max(end);
    }
}

impl Cluster for RefCell<Model> {
    async fn call(&self, _: ShardId, operation: Operation) -> Result<Answer, Failure> {
        let mut model = self.borrow_mut();
        if !model.is_calm {
            model.change();
            if model.rng.random_bool(0.1) {
                return Err(Failure::Unknown);
            }
        }
        match operation {
            Operation::Query(Query::Seek(_, seek)) => {
                model.searches += 1;
                assert!(model.searches < 40, "a round goes on searching");
                Ok(Answer::Found(model.retained(false).find(|it| seek.is_met_by(it))))
            }
            Operation::Query(Query::LastThrough(_, through)) => {
                Ok(Answer::Found(model.retained(false).filter(|it| it.stamp <= through).last()))
            }
            Operation::Command(Command::Expire { trims, .. }) => {
                trims.into_iter().for_each(|(_, end, offset)| model.trim(end, offset));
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

fn round(cluster: &RefCell<Model>, floors: &mut Floors) {
    let mut model = cluster.borrow_mut();
    (model.searches, model.is_disturbed) = (0, false);
    let first_lost = model.retained(true).next().map(|it| it.stamp);
    let info = TagInfo { first_lost, ..model.info.clone() };
    let tags = Vec::from_iter(model.info.last.filter(|it| it.stamp > info.trimmed).map(|_| info));
    let expired = model.retention.ms.map(|ms| (ms, model.expired)).into_iter().collect();
    let catalog = orders(model.retention).1;
    drop(model);
    let round = Round { cluster, catalog: &catalog, shard: SHARD, expired };
    round
        .run(&tags, floors, &mut Usage::default(), &mut Delays::new())
        .now_or_never()
        .unwrap()
        .ok();
}

fn any_retention(rng: &mut StdRng) -> Retention {
    let partition_bytes = rng.random_bool(0.7).then(|| rng.random_range(1..80));
    Retention { ms: AGES_MS[rng.random_range(0..3)], partition_bytes, ..Retention::DEFAULT }
}

/// Plays forty rounds among changes and failures, and then three in peace.
fn play(seed: u64) -> Model {
    let mut rng = StdRng::seed_from_u64(seed);
    let retention = any_retention(&mut rng);
    let arrival_offset = rng.random_range(0..2) * 1000;
    let empty = orders(retention).0.remove(0);
    let info = TagInfo { last: None, total_bytes: arrival_offset, arrival_offset, ..empty };
    let (expired, slices, searches, is_calm, is_disturbed) = Default::default();
    let mut model =
        Model { rng, is_calm, retention, expired, slices, info, searches, is_disturbed };
    model.info.holds.extend(seed.is_multiple_of(4).then_some((HolderId(u64::MAX), ARRIVAL)));
    model.write();
    let (cluster, mut floors) = (RefCell::new(model), Floors::new());
    for _ in 0..40 {
        let mut model = cluster.borrow_mut();
        (0..3).for_each(|_| model.change());
        let (last, step) = (model.info.last.unwrap().stamp, model.rng.random_range(0..5));
        model.expired = model.expired.plus(step).min(last);
        match model.rng.random_range(0..20) {
            0 => floors.clear(),
            1 => model.retention = any_retention(&mut model.rng),
            _ => {}
        }
        drop(model);
        round(&cluster, &mut floors);
    }
    cluster.borrow_mut().is_calm = true;
    cluster.borrow_mut().info.holds.clear();
    (0..3).for_each(|_| round(&cluster, &mut floors));
    cluster.into_inner()
}

#[test]
fn nothing_is_trimmed_before_it_is_too_old_or_too_much() {
    (0..3000).for_each(|seed| drop(play(seed)));
}

#[test]
fn every_sound_slice_that_is_too_old_or_too_much_is_trimmed_in_the_end() {
    for seed in 0..3000 {
        let model = play(seed);
        // Remembered ends tell a slice's age only to within a round.
        let is_exact = model.retention.ms != AGES_MS[0];
        let is_overdue = |it: &SliceMeta| model.is_too_much(it) || is_exact && model.is_too_old(it);
        assert_eq!(model.retained(false).find(is_overdue), None, "seed {seed} kept it");
    }
}
