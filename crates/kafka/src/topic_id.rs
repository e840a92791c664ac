//! Topic ids, by which fetches name topics from version 13 on.
//!
//! None is stored. An id is the cluster's id with the stream's space mixed in, so a topic that is
//! made again has another. The name is mixed in too: a cluster that was restored from a backup hands
//! out the lost spaces again, and a consumer must not be served some other topic.

use std::sync::Arc;

use tagline_metadata::Stream;
use uuid::Uuid;

use crate::Broker;

impl Broker {
    /// It outlasts a restore, since some consumers never read on from a topic whose id has changed.
    fn topic_id_seed(&self) -> u128 {
        self.host.catalog.borrow().first_cluster(self.host.client.cluster().id).0
    }

    pub(crate) fn topic_id(&self, stream: &Stream) -> Uuid {
        let name = u128::from(crc_fast::crc32_iscsi(stream.name.as_bytes()));
        Uuid::from_u128(self.topic_id_seed() ^ (name << 32 | u128::from(stream.space)))
    }

    pub(crate) fn stream_with_id(&self, id: Uuid) -> Option<Arc<Stream>> {
        let space = (id.as_u128() ^ self.topic_id_seed()) as u32;
        let stream = self.host.catalog.borrow().stream_in(space).cloned();
        stream.filter(|stream| self.topic_id(stream) == id)
    }
}
