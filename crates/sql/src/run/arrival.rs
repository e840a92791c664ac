//! Which of a key's records is the later. Those of different partitions pass a shuffle in any order.

use serde::{Deserialize, Serialize};
use tagline_stream::Time;

/// Where and when a record was logged.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub partition: i64,
    pub logged: Time,
}

impl Arrival {
    /// Whether it replaces one that has come before it. A partition keeps its order even if clocks are set back.
    pub fn replaces(self, last: Self) -> bool {
        self.partition == last.partition || self.logged >= last.logged
    }
}
