//! Rule 6 across the moves of state that remembered no charges: the upgrade from version 1, and the rescales of
//! version 2. It keeps what each partition had dropped before its ids went elsewhere.
//!
//! A partition's *floor* is the greatest expiry that it has dropped. It says something only of the ids that
//! the partition had, so at a move each partition sends its floor to all, and starts a new one. An impression
//! is then judged by the floor of every partition that has been its own.

use tagline_stream::{Partitioner, Placement, State, Table, Time};

use crate::events::{Id, Impression};

/// The bits that a key has for a partition, and again for the number of partitions.
const PARTITION_BITS: u32 = 14;
const OWN_FLAG: u32 = 1 << 31;
const ANY_KEY: u32 = u32::MAX;
const FIRST_MOVE_KEY: u32 = u32::MAX - 1;
/// No subject has this key. From format 23 on, a move sends the upper floor of the charges under it.
pub const UPPER_FLOOR_KEY: u32 = u32::MAX - 2;
/// The same for how far impressions are refused because charges were dropped with their margin.
pub const UNGUARDED_KEY: u32 = u32::MAX - 3;

/// What an entry is about. It is stored and sent as a `u32`, since those types are part of the job's shape.
#[derive(Clone, Copy)]
enum Subject {
    /// The impressions that producers had sent to this partition, under version 1.
    SentTo(u32),
    /// The ids to which a partitioner gave one of so many partitions.
    Own { partitioner: Partitioner, partitions: u32, partition: u32 },
    /// All ids, where it is not known which of them the partition had.
    Any,
    /// Not a floor, but the time of the first move that sent one of a [`Subject::SentTo`] or [`Subject::Any`].
    FirstMove,
}

impl Subject {
    fn key(self) -> u32 {
        match self {
            Self::SentTo(partition) => partition,
            Self::Own { partitioner, partitions, partition } => {
                let placement = (partitioner as u32) << PARTITION_BITS | partitions;
                OWN_FLAG | placement << PARTITION_BITS | partition
            }
            Self::Any => ANY_KEY,
            Self::FirstMove => FIRST_MOVE_KEY,
        }
    }

    fn of(key: u32) -> Self {
        let field = |at: u32| ((key & !OWN_FLAG) >> (at * PARTITION_BITS)) % (1 << PARTITION_BITS);
        match key {
            ..OWN_FLAG => Self::SentTo(key),
            ANY_KEY => Self::Any,
            FIRST_MOVE_KEY => Self::FirstMove,
            _ => Self::Own {
                partitioner: Partitioner::ALL[field(2) as usize],
                partitions: field(1),
                partition: field(0),
            },
        }
    }
}

/// One way in which ids were placed, with the greatest floor that any partition had under it.
struct Epoch {
    partitioner: Partitioner,
    partitions: u32,
    floor: Time,
}

pub struct OldFloors {
    /// Each [subject's](Subject) floor, and when that was first sent. `None` has the greatest floor and the
    /// earliest time of all but the [`Subject::Own`].
    floors: Table<Option<u32>, (Time, Time)>,
    /// These two are worked out from those when they are needed, so that a new impression needs no lookup.
    epochs: Option<Vec<Epoch>>,
    greatest: Option<Time>,
}

impl OldFloors {
    pub fn new(state: &mut State<Id>) -> Self {
        Self { floors: state.table("floors before the move"), epochs: None, greatest: None }
    }

    /// No impression that was dropped before a move had a later expiry.
    #[inline]
    pub fn greatest(&mut self) -> Time {
        *self.greatest.get_or_insert_with(|| {
            let mut greatest = Time::MIN;
            self.floors.for_each(|_, &(floor, _)| greatest = greatest.max(floor));
            greatest
        })
    }

    /// Whether the impression may have been charged and dropped before a move.
    pub fn cover(&mut self, impression: &Impression, expiry: Time) -> bool {
        if expiry > self.greatest() {
            return false;
        }
        let Self { floors, epochs, .. } = self;
        let epochs = epochs.get_or_insert_with(|| epochs_of(floors));
        let mut covering = |key| floors.get(&key).filter(|it| expiry <= it.0).map(|it| it.1);
        for &Epoch { partitioner, partitions, .. } in epochs.iter().filter(|it| expiry <= it.floor)
        {
            let partition = partitioner.partition(impression.impression_id.as_bytes(), partitions);
            if covering(Some(Subject::Own { partitioner, partitions, partition }.key())).is_some() {
                return true;
            }
        }
        // One that was logged after the move began and after its expiry may be old input that is sent again, to
        // any partition. Any other may be in the backlog of a partition that was far behind the rest, and is
        // judged by that partition alone, as version 1 would have judged it.
        let Some(moved) = covering(None) else { return false };
        impression.logged > expiry.max(moved)
            || [Subject::SentTo(impression.partition), Subject::Any]
                .into_iter()
                .any(|it| covering(Some(it.key())).is_some())
    }

    /// What a partition that has this floor sends to all at a move. That includes its floors from earlier moves,
    /// which new partitions lack.
    pub fn to_share(&self, partition: u32, placement: Placement, floor: Time) -> Vec<(u32, Time)> {
        let subject = match placement {
            Placement::ByProducers => Subject::SentTo(partition),
            Placement::By(_, partitions) if partition >= partitions => return Vec::new(),
            Placement::By(partitioner, partitions) if partitions < 1 << PARTITION_BITS => {
                Subject::Own { partitioner, partitions, partition }
            }
            Placement::By(..) | Placement::Unspecified => Subject::Any,
        };
        // The others are sent even if nothing was dropped, for the time of the move.
        let is_empty = matches!(subject, Subject::Own { .. }) && floor < 0;
        let mut shared = Vec::from_iter((!is_empty).then_some((subject.key(), floor)));
        self.floors.for_each(|key, &(floor, sent)| {
            let sender = match key.map(Subject::of) {
                Some(Subject::SentTo(partition) | Subject::Own { partition, .. }) => partition,
                _ => 0,
            };
            if sender == partition {
                shared.push(key.map_or((Subject::FirstMove.key(), sent), |key| (key, floor)));
            }
        });
        shared
    }

    /// Takes one of the entries that a partition [shared](OldFloors::to_share) at the time `sent`.
    pub fn raise(&mut self, key: u32, value: Time, sent: Time) {
        let (keys, floor, sent) = match Subject::of(key) {
            Subject::Own { .. } => (&[Some(key)][..], value, sent),
            Subject::SentTo(_) | Subject::Any => (&[Some(key), None][..], value, sent),
            Subject::FirstMove => (&[None][..], Time::MIN, value),
        };
        for key in keys {
            let known = self.floors.get(key).map_or((floor, sent), |known| *known);
            self.floors.insert(key, (floor.max(known.0), sent.min(known.1)));
        }
        (self.epochs, self.greatest) = (None, None);
    }
}

fn epochs_of(floors: &Table<Option<u32>, (Time, Time)>) -> Vec<Epoch> {
    let mut epochs = Vec::<Epoch>::new();
    floors.for_each(|key, &(floor, _)| {
        let Some(Subject::Own { partitioner, partitions, .. }) = key.map(Subject::of) else {
            return;
        };
        match epochs
            .iter_mut()
            .find(|it| (it.partitioner, it.partitions) == (partitioner, partitions))
        {
            Some(epoch) => epoch.floor = epoch.floor.max(floor),
            None => epochs.push(Epoch { partitioner, partitions, floor }),
        }
    });
    epochs
}
