//! Makes a consumer check its position before it reads on through a new connection.
//!
//! A restore from a backup breaks every connection, and may leave a consumer's offset pointing past
//! records that it has never seen. Clients check for that with OffsetForLeaderEpoch, but only when they
//! have a reason to. Once a later batch has been served to them, it is too late.
//!
//! Java and librdkafka check when they learn of a leader's epoch. A new connection's first metadata has
//! [none](crate::api::metadata), so they are refused until they name one. franz-go checks whenever
//! it is refused, so it is refused once.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{self, FencedLeaderEpoch};
use kafka_protocol::messages::fetch_request::FetchPartition;
use rustc_hash::FxHashMap;
use tagline_log::Tag;

use crate::api::Library;
use crate::leader_epoch::NO_EPOCH;

/// Clients that use earlier versions of Fetch may know no epochs.
const EPOCH_VERSION: i16 = 12;
/// A client that has named no epoch after being refused for so long never will.
const PATIENCE: Duration = Duration::from_secs(10);

/// For each partition that a connection has asked for, when it was first refused. None once served.
#[derive(Default)]
pub struct Validations(FxHashMap<Tag, Option<Instant>>);

impl Validations {
    pub fn admit(
        &mut self,
        (library, version): (Library, i16),
        tag: Tag,
        asked: &FetchPartition,
    ) -> Result<Tag, ResponseError> {
        if library == Library::Other || version < EPOCH_VERSION {
            return Ok(tag);
        }
        let known = self.0.get(&tag).copied();
        let must_check = match known {
            Some(None) => return Ok(tag),
            _ if asked.fetch_offset == 0 => false,
            _ if library == Library::FranzGo => known.is_none(),
            Some(Some(since)) if since.elapsed() > PATIENCE => false,
            _ => asked.current_leader_epoch == NO_EPOCH,
        };
        self.0.insert(tag, must_check.then(|| known.flatten().unwrap_or_else(Instant::now)));
        if must_check { Err(FencedLeaderEpoch) } else { Ok(tag) }
    }
}
