//! What a leader tells a job's ticker of its disks, so that the job can give up state in time.

use tagline_log::shard::ShardState;
use tagline_log::{Answer, Fullness, Tag};
use tagline_store::DiskSpace;

use crate::context::Context;

/// Adds to the answer to a tick of this `space`. `group` is the room of the replicas that commits need.
///
/// What a job gives up is gone for good. So there is no shortage while the other voters can do without this node, which
/// hands the lead to them when it is full. While the store is freeing room, it is too early to say whether more must be given up.
pub(crate) fn report(
    answer: &mut Answer,
    space: u32,
    group: DiskSpace,
    state: &ShardState,
    cx: &Context,
) {
    let Answer::Ticked(ticked) = answer else { return };
    if state.format < 22 {
        return;
    }
    ticked.read_through = state.tags.furthest_hold(Tag::ticks(space));
    let store = &cx.store;
    if state.format >= 23 {
        let has_room =
            |node| if node == cx.me { !store.is_running_out() } else { cx.has_room(node) };
        ticked.readers = state.tags.holds(Tag::ticks(space)).to_vec();
        ticked.has_outgrown_a_voter = state.members.is_quorum(has_room)
            && state.members.voters.iter().any(|&node| cx.is_outgrown(node));
    }
    ticked.fullness = match group {
        _ if state.members.is_quorum(|node| node != cx.me && cx.has_room(node)) => None,
        _ if store.is_running_out() && store.is_freeing_room() => None,
        DiskSpace::Plenty => store.is_running_out().then_some(Fullness::NearlyFull),
        _ => Some(Fullness::Full),
    };
}
