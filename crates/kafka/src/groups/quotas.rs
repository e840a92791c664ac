//! What the groups of one shard may take together, and each user's part of that.
//!
//! Whoever comes first may use up a limit. So that this shuts nobody else out, a user who holds
//! little may go somewhat beyond it. Half of that excess is divided equally among the cluster's
//! accounts, so that no set of users can take another's part. A group counts for the user who founded it.
//!
//! One node may come to lead every shard, and cannot refuse the groups that it takes over. So the
//! more shards hold groups, the lower are the limits of each. Their number is fixed at the founding.
//! For the same reason, the limits follow the memory of the cluster's smallest node.

use foldhash::HashMap;
use tagline_log::NodeMemory;

pub const MAX_GROUPS: usize = 50_000;
/// The memory for the offsets of all groups. A commit that takes no more is never refused for it.
pub const MAX_OFFSET_BYTES: usize = 256 << 20;
/// The memory for their members, with metadata and assignments.
pub const MAX_MEMBER_BYTES: usize = 256 << 20;
/// A user who holds under this fraction of a limit may exceed the limit.
const LITTLE: usize = 16;
/// All such users together may exceed it by this fraction.
const EXCESS: usize = 4;
/// Up to so many shards each have the whole of these limits. More divide the sum among them.
const WHOLE_SHARDS: usize = 4;
/// Limits are divided no further than among so many.
const MAX_DIVISOR: usize = 64;
/// What the largest group takes. Each shard has room for it, as far as [`ALL_MEMBER_BYTES`] allows.
const LARGEST_GROUP_BYTES: usize = 16 << 20;
/// The most that the members of all shards get, on a node of full size. It is a quarter of its memory.
const ALL_MEMBER_BYTES: usize = 3 << 30;

/// What is limited.
#[derive(Clone, Copy, Debug)]
pub enum Resource {
    Groups,
    OffsetBytes,
    MemberBytes,
}

/// An amount of each [`Resource`].
pub type Amounts = [usize; 3];

#[derive(Debug, Default)]
pub struct Quotas {
    /// How many shards hold groups.
    pub shards: usize,
    pub memory: NodeMemory,
    /// How many users the cluster has.
    pub accounts: usize,
    /// How many groups would have lapsed if outages and pauses counted. They are kept, since the
    /// clocks may be wrong. But the clocks may be right, so some of them do not count for the limit.
    pub overdue_groups: usize,
    total: Amounts,
    by_user: HashMap<u64, Amounts>,
    by_group: HashMap<String, (u64, Amounts)>,
}

impl Quotas {
    /// What one of the limits comes to on this shard.
    pub fn share_of(&self, limit: usize) -> usize {
        self.memory.budget(limit) * WHOLE_SHARDS / self.divisor()
    }

    fn divisor(&self) -> usize {
        self.shards.clamp(WHOLE_SHARDS, MAX_DIVISOR)
    }

    /// How much more the groups of `user` may take, if a part of the limit is `reserved` for others.
    pub fn left(&self, user: u64, resource: Resource, reserved: usize) -> usize {
        let limit = match resource {
            Resource::Groups => self.share_of(MAX_GROUPS),
            Resource::OffsetBytes => self.share_of(MAX_OFFSET_BYTES),
            Resource::MemberBytes => {
                let affordable = self.memory.budget(ALL_MEMBER_BYTES) / self.divisor();
                self.share_of(MAX_MEMBER_BYTES).max(LARGEST_GROUP_BYTES.min(affordable))
            }
        };
        let reserved = self.share_of(reserved);
        let uncounted = [self.overdue_groups.min(limit / EXCESS), 0, 0][resource as usize];
        let total = self.total[resource as usize].saturating_sub(uncounted);
        let own = self.by_user.get(&user).map_or(0, |it| it[resource as usize]);
        let half_excess = limit / EXCESS / 2;
        let within = |excess: usize, share: usize| {
            (limit + excess)
                .saturating_sub(total)
                .min(share.min(limit / LITTLE).saturating_sub(own))
        };
        let assured = within(2 * half_excess, (half_excess / self.accounts.max(1)).max(1));
        limit.saturating_sub(total + reserved).max(within(half_excess, usize::MAX)).max(assured)
    }

    /// Notes what a group takes now.
    pub fn count(&mut self, group: &str, user: u64, amounts: Amounts) {
        if self.by_group.get(group) != Some(&(user, amounts)) {
            self.forget(group);
            self.by_group.insert(group.into(), (user, amounts));
            self.adjust(user, |sum, at| sum + amounts[at]);
        }
    }

    pub fn forget(&mut self, group: &str) {
        if let Some((user, amounts)) = self.by_group.remove(group) {
            self.adjust(user, |sum, at| sum - amounts[at]);
        }
    }

    fn adjust(&mut self, user: u64, change: impl Fn(usize, usize) -> usize) {
        let own = self.by_user.entry(user).or_default();
        *own = std::array::from_fn(|at| change(own[at], at));
        self.total = std::array::from_fn(|at| change(self.total[at], at));
        if *own == Amounts::default() {
            self.by_user.remove(&user);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_has_room_however_much_all_the_others_have_taken() {
        for accounts in [6, 100, 5000] {
            let mut quotas = Quotas { accounts, ..Quotas::default() };
            for user in 0..accounts as u64 {
                let all = [Resource::Groups, Resource::OffsetBytes, Resource::MemberBytes];
                let left = all.map(|it| quotas.left(user, it, 0));
                assert!(
                    left[0] > 0 && left[1].min(left[2]) >= (32 << 20) / accounts,
                    "{user} of {accounts}"
                );
                quotas.count(&user.to_string(), user, left);
            }
        }
    }

    #[test]
    fn a_small_node_holds_less_for_groups_and_a_quarter_of_its_memory_at_most() {
        let memory = NodeMemory::new(3 << 30);
        let share = |shards| {
            Quotas { shards, memory, ..Quotas::default() }.left(0, Resource::MemberBytes, 0)
        };
        assert_eq!([4, 1000].map(share), [64 << 20, 12 << 20]);
    }
}
