//! How Kafka clients choose a key's partition, and how well a job's input agrees with each of them.

use std::fmt;
use std::iter::Sum;
use std::str::FromStr;

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

const FNV_OFFSET_BASIS: u32 = 0x811c_9dc5;
const FNV_PRIME: u32 = 0x0100_0193;
/// Fewer events than this may agree with a partitioner by chance.
const MIN_EVENTS_TO_ADVISE: u64 = 100;

/// The function by which a Kafka producer chooses the partition of a record that has a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Partitioner {
    /// The default of the Java client, franz-go and kafka-python.
    Murmur2,
    /// The default of librdkafka, and so of kcat and Confluent's clients for Python, Go and .NET.
    Crc32,
    /// The default of Sarama.
    Fnv1a,
}

impl Partitioner {
    /// Every partitioner, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Murmur2, Self::Crc32, Self::Fnv1a];

    /// The partition that it gives `key`, in a stream that has so many `partitions`.
    #[inline]
    pub fn partition(self, key: &[u8], partitions: u32) -> u32 {
        let hash = match self {
            Self::Murmur2 => murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff,
            Self::Crc32 => crc_fast::checksum(CrcAlgorithm::Crc32IsoHdlc, key) as u32,
            // Sarama takes the hash as signed, and drops the sign of the remainder.
            Self::Fnv1a => fnv1a(key).cast_signed().unsigned_abs(),
        };
        hash % partitions
    }

    fn name(self) -> &'static str {
        match self {
            Self::Murmur2 => "murmur2",
            Self::Crc32 => "crc32",
            Self::Fnv1a => "fnv1a",
        }
    }
}

fn fnv1a(key: &[u8]) -> u32 {
    key.iter()
        .fold(FNV_OFFSET_BASIS, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(FNV_PRIME))
}

impl fmt::Display for Partitioner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Partitioner {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let found = Self::ALL.into_iter().find(|it| it.name() == name);
        found.ok_or("use murmur2 (Java, franz-go), crc32 (librdkafka) or fnv1a (Sarama)")
    }
}

/// Where producers have placed the events whose keys a task has checked in its last minute or two of work.
/// A busy task estimates these numbers from a sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPlacement {
    /// How many events it checked.
    pub checked: u64,
    /// How many of them it forwarded to another partition.
    pub forwarded: u64,
    /// How many it would have forwarded under each of [`Partitioner::ALL`].
    pub misplaced: [u64; Partitioner::ALL.len()],
}

impl KeyPlacement {
    /// The share of the events that were forwarded, from 0 to 1.
    pub fn forwarded_share(&self) -> f64 {
        self.forwarded as f64 / self.checked.max(1) as f64
    }

    /// The partitioner that suits the events best, if it would forward under half as many.
    pub fn better_partitioner(&self) -> Option<Partitioner> {
        let all = Partitioner::ALL.into_iter().zip(self.misplaced);
        let (best, misplaced) = all.min_by_key(|&(_, misplaced)| misplaced)?;
        (self.checked >= MIN_EVENTS_TO_ADVISE && 2 * misplaced < self.forwarded).then_some(best)
    }
}

impl Sum for KeyPlacement {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            checked: sum.checked + part.checked,
            forwarded: sum.forwarded + part.forwarded,
            misplaced: std::array::from_fn(|at| sum.misplaced[at] + part.misplaced[at]),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The numbers are from librdkafka, which has its own partitioner, Java's and Sarama's.
    #[test]
    fn each_partitioner_places_keys_as_its_clients_do() {
        let cases = [
            ("a", [524, 907, 76]),
            ("21", [340, 532, 452]),
            ("imp-0", [422, 452, 836]),
            ("imp-199", [10, 365, 177]),
            ("Zürich", [833, 798, 312]),
            ("1468509572224", [825, 225, 648]),
            ("550e8400-e29b-41d4-a716-446655440000", [391, 873, 624]),
        ];
        for (key, partitions) in cases {
            assert_eq!(Partitioner::ALL.map(|it| it.partition(key.as_bytes(), 1000)), partitions);
        }
    }

    #[test]
    fn a_partitioner_is_parsed_from_its_name_and_a_refusal_lists_them_all() {
        let refusal = "Murmur".parse::<Partitioner>().unwrap_err();
        for partitioner in Partitioner::ALL {
            assert_eq!(partitioner.to_string().parse(), Ok(partitioner));
            assert!(refusal.contains(partitioner.name()));
        }
    }

    #[test]
    fn another_partitioner_is_advised_only_if_enough_events_clearly_follow_it() {
        let advice = |checked, misplaced: [u64; 3]| {
            KeyPlacement { checked, forwarded: misplaced[0], misplaced }.better_partitioner()
        };
        assert_eq!(advice(400, [300, 0, 290]), Some(Partitioner::Crc32));
        assert_eq!(advice(400, [300, 310, 290]), None);
        assert_eq!(advice(400, [0, 300, 300]), None);
        assert_eq!(advice(4, [3, 0, 3]), None);
    }
}
