//! Has Kafka Streams rebuild a store that has updates which a restore or a recovery has lost.
//!
//! Streams notes how far each store follows its changelog. After a loss, that offset lies inside the
//! [gap](tagline_log::OffsetGaps), while the input is read again from an earlier one. Streams empties a store and
//! rebuilds it if its fetch of the changelog is out of range, so such a fetch is called that.
//!
//! It fetches only if the changelog ends beyond its offset. So it is told the far side of a gap at the end, and
//! an empty batch takes it there.

use super::Library;

/// Whether this is the client by which Streams asks where this changelog ends.
pub fn asks_for_changelog(library: Library, client_id: &str, topic: &str) -> bool {
    library == Library::Java && client_id.ends_with("-admin") && topic.ends_with("-changelog")
}

/// Whether this is a consumer by which Streams fills its stores.
pub fn restores_stores(library: Library, client_id: &str) -> bool {
    library == Library::Java && client_id.contains("-restore-consumer")
}
