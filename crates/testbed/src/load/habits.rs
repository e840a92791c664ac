//! How producers differ: in where they put a key, their clocks, when they send, and how they spell.
//!
//! Times are shares of the job's `grace`. Together with the script's own delays they stay within
//! it, so no habit may cost a click its charge.

use std::time::Duration;

use super::Id;
use crate::kafka::partition_of;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Habits {
    pub placement: Placement,
    /// How far its clock is ahead.
    clock: f64,
    timing: Timing,
    pub framing: Framing,
    pub numbers: Numbers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    /// As the Java client and franz-go do, and as the job expects.
    Murmur2,
    /// As librdkafka does.
    Crc32,
    /// As Sarama does.
    Fnv1a,
    /// With no key, in any partition.
    Keyless,
    /// Anywhere but where the job expects.
    Elsewhere,
}

#[derive(Clone, Copy, Debug)]
enum Timing {
    Prompt,
    /// Always this much later.
    Delayed(f64),
    /// All at once, this often.
    Flushed(f64),
    /// Silent for this long at the start of each `grace`, and then the backlog at once.
    Interrupted(f64),
}

/// What surrounds the JSON object.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Framing {
    pub before: &'static [u8],
    pub after: &'static [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Numbers {
    /// `250000`
    Plain,
    /// `250000.0`
    Decimal,
    /// `2.5E5`
    Exponent,
    /// `"250000"`
    Quoted,
}

impl Habits {
    /// The standard load's.
    pub const PLAIN: Self = Self {
        placement: Placement::Murmur2,
        clock: 0.0,
        timing: Timing::Prompt,
        framing: Framing { before: b"", after: b"" },
        numbers: Numbers::Plain,
    };
    pub const MISPLACING: Self = Self { placement: Placement::Elsewhere, ..Self::PLAIN };
    pub const MIXED: [Self; 6] = [
        Self::PLAIN,
        Self {
            timing: Timing::Flushed(0.3),
            framing: Framing { before: "\u{feff}".as_bytes(), after: b"" },
            numbers: Numbers::Quoted,
            ..Self::PLAIN
        },
        Self { clock: 0.4, numbers: Numbers::Exponent, ..Self::PLAIN },
        Self {
            placement: Placement::Crc32,
            timing: Timing::Interrupted(0.3),
            framing: Framing { before: b"\0\0\0\0{", after: b"" },
            ..Self::PLAIN
        },
        Self { placement: Placement::Fnv1a, clock: -0.2, numbers: Numbers::Decimal, ..Self::PLAIN },
        Self {
            placement: Placement::Keyless,
            timing: Timing::Delayed(0.1),
            framing: Framing { before: br#"{"schema":{"type":"struct"},"payload":"#, after: b"}" },
            ..Self::PLAIN
        },
    ];

    /// How far its clock is ahead, in milliseconds.
    pub fn clock_ms(&self, grace: Duration) -> i64 {
        if self.clock == 0.0 { 0 } else { (self.clock * 1e3 * grace.as_secs_f64()) as i64 }
    }

    /// When it sends what happened at this time of the run. Later events are never sent earlier.
    pub fn sends_at(&self, time: Duration, grace: Duration) -> Duration {
        let last_multiple = |of: Duration| {
            time - Duration::from_nanos((time.as_nanos() % of.as_nanos().max(1)) as u64)
        };
        match self.timing {
            Timing::Prompt => time,
            Timing::Delayed(share) => time + grace.mul_f64(share),
            Timing::Flushed(share) => last_multiple(grace.mul_f64(share)) + grace.mul_f64(share),
            Timing::Interrupted(share) => time.max(last_multiple(grace) + grace.mul_f64(share)),
        }
    }
}

impl Placement {
    /// Where the record with this `id` goes, if its best key is `key`.
    pub fn partition(self, key: Id, id: Id, partitions: u32) -> u32 {
        match self {
            Self::Murmur2 => partition_of(&key.digits(), partitions),
            Self::Crc32 => crc32(&key.digits()) % partitions,
            Self::Fnv1a => (fnv1a(&key.digits()) as i32).unsigned_abs() % partitions,
            Self::Keyless => (id.0 >> 32) as u32 % partitions,
            Self::Elsewhere => {
                let distance = 1 + (key.0 >> 32) as u32 % (partitions - 1).max(1);
                (partition_of(&key.digits(), partitions) + distance) % partitions
            }
        }
    }
}

fn crc32(bytes: &[u8]) -> u32 {
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0xedb8_8320);
    !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift))
}

fn fnv1a(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hashes_give_their_published_check_values() {
        assert_eq!((crc32(b"123456789"), fnv1a(b"foobar")), (0xcbf4_3926, 0xbf9c_f968));
    }
}
