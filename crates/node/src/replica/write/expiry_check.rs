//! Keeping a leader from proposing an [expiry](Command::Expire) that a hold would cut short.
//!
//! An expiry names the offsets that it removes. If a hold let it remove only some, no node would know
//! which, and they could later pass for lost ones. Retention allows for the holds that it has seen, so
//! this concerns those that came since. It sees them in its next round, and trims up to them.

use tagline_log::shard::ShardState;
use tagline_log::{Command, Stamp, Tag};

/// The holds that a proposal places.
pub(crate) type Holds = Vec<(Tag, Stamp)>;

/// Takes those trims out of a proposal, and gives its own holds. `unapplied` has the holds of the
/// entries between `state` and this one, or is None if those are not known.
pub(crate) fn drop_held_trims<'a>(
    commands: &mut [Command],
    state: &ShardState,
    unapplied: Option<impl Iterator<Item = &'a Holds> + Clone>,
) -> Holds {
    let mut own = Holds::new();
    for command in commands {
        match command {
            Command::Hold(holds) => own.extend(holds.iter().map(|&(_, tag, at)| (tag, at))),
            Command::Expire { trims, .. } => {
                let Some(unapplied) = unapplied.clone() else {
                    trims.retain(|&(.., offset)| offset == 0);
                    continue;
                };
                let mut coming = own.clone();
                unapplied.for_each(|holds| coming.extend(holds));
                coming.sort_unstable();
                let is_held = |tag: Tag, through: Stamp| {
                    let lowest = coming.get(coming.partition_point(|it| it.0 < tag));
                    lowest.is_some_and(|&(held, at)| held == tag && at < through)
                        || state.tags.holds(tag).iter().any(|&(_, at)| at < through)
                };
                trims.retain(|&(tag, through, offset)| offset == 0 || !is_held(tag, through));
            }
            _ => {}
        }
    }
    own
}
