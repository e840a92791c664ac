//! When a folder that [may have lost anything](crate::store::Store::has_lost_track) is trusted again.
//!
//! That takes at least one replica that has caught up. Until then the folder may be standing in for
//! a disk that is not mounted, so a node that holds no replica keeps its note.

use super::Node;
use crate::replica::Replica;
use crate::store::LogEnd;

impl Node {
    /// A replica hears of its peers' logs only once the node has their topology. So when all have
    /// heard, there is no other shard that the disk may have held.
    pub(super) fn make_up_for_loss(&mut self) {
        self.trust_young_shards();
        match self.replicas.values().filter_map(Replica::lost).max() {
            Some(LogEnd::MAX) => {}
            Some(_) => self.context.store.discard_remains(),
            None => {
                tracing::info!("all that the damaged folder may have lost is made up for");
                self.context.store.regain_track();
            }
        }
    }

    /// The lost disk had nothing of a shard that is younger than this process. So once the older
    /// replicas have caught up, such a shard stands as if it had been added only then.
    fn trust_young_shards(&mut self) {
        let Some(first) = self.first_young_shard else { return };
        let mut older = self.replicas.range(..first).map(|(_, replica)| replica).peekable();
        if older.peek().is_some() && older.all(|replica| replica.lost().is_none()) {
            self.replicas.range_mut(first..).for_each(|(_, replica)| replica.trust_folder());
        }
    }
}
