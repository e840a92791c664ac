//! What a leader tells a job's ticker of its disks, so that the job can give up state in time.

use tagline_log::shard::ShardState;
use tagline_log::{Answer, Fullness, Tag};
use tagline_store::{DiskSpace, Store};

/// Adds to the answer to a tick of this `space`. `group` is the room of the replicas that commits need.
///
/// While the store is freeing room, it is too early to say whether more must be given up.
pub(crate) fn report(
    answer: &mut Answer,
    space: u32,
    group: DiskSpace,
    state: &ShardState,
    store: &Store,
) {
    let Answer::Ticked(ticked) = answer else { return };
    if state.format < 22 {
        return;
    }
    ticked.read_through = state.tags.furthest_hold(Tag::ticks(space));
    ticked.fullness = match group {
        _ if store.is_running_out() && store.is_freeing_room() => None,
        DiskSpace::Plenty => store.is_running_out().then_some(Fullness::NearlyFull),
        _ => Some(Fullness::Full),
    };
}
