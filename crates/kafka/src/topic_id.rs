//! Topic ids, by which the later versions of several APIs name topics.
//!
//! None is stored. An id is the cluster's id with the stream's space mixed in, so a topic that is
//! made again has another. The name is mixed in too: a cluster that was restored from a backup hands
//! out the lost spaces again, and a consumer must not be served some other topic.

use std::sync::Arc;

use tagline_metadata::{Catalog, Stream};
use uuid::Uuid;

use crate::Broker;

impl Broker {
    /// It outlasts a restore, since some consumers never read on from a topic whose id has changed.
    fn topic_id_seed(&self) -> u128 {
        self.host.catalog.borrow().first_cluster(self.host.client.cluster().id).0
    }

    pub(crate) fn topic_id(&self, stream: &Stream) -> Uuid {
        self.topic_id_of(&stream.name, stream.space)
    }

    pub(crate) fn topic_id_of(&self, name: &str, space: u32) -> Uuid {
        let name = u128::from(crc_fast::crc32_iscsi(name.as_bytes()));
        Uuid::from_u128(self.topic_id_seed() ^ (name << 32 | u128::from(space)))
    }

    pub(crate) fn stream_with_id(&self, id: Uuid) -> Option<Arc<Stream>> {
        self.stream_with_id_in(&self.catalog(), id)
    }

    pub(crate) fn stream_with_id_in(&self, catalog: &Catalog, id: Uuid) -> Option<Arc<Stream>> {
        let space = (id.as_u128() ^ self.topic_id_seed()) as u32;
        catalog.stream_in(space).filter(|stream| self.topic_id(stream) == id).cloned()
    }
}
