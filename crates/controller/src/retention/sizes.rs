//! Dividing a limit on a whole stream among the shards that hold it.
//!
//! In each round, every leader reports what its shard keeps of such streams to three nodes, and keeps
//! to the lowest of their budgets. They are replicas of the control shard, which needs no majority for that.
//! One of them hears all leaders even if a link is cut. A shard that has not reported lately counts as
//! empty. So a failure can leave a stream above its limit for a while, and never far below it.
//!
//! The latest reports are of different moments, so their sum may be a size that the stream never had. A shard
//! is therefore cut only by what was too much at one recent moment, around which every shard has reported.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use tagline_log::{NodeId, ShardId, SliceMeta, Tag};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Catalog, SizeReport, StreamSize};

use super::Cluster;

/// How long a report counts.
const REPORT_LIFE: Duration = Duration::from_secs(5);
/// How long a silent shard's reports are kept in case it goes on, and how many of any shard's.
const HISTORY_LIFE: Duration = Duration::from_secs(60);
const HISTORY_REPORTS: usize = 12;
/// How many nodes get each report.
const COLLECTORS: usize = 3;
/// How many nodes are tried with one report.
const MAX_COLLECTORS: usize = 8;
/// A report must fit in a request. Each shard may keep the whole limit of any further streams.
const MAX_STREAMS: usize = 30_000;
/// Likewise, for the [groups](StreamSize::groups) of all its streams.
const MAX_GROUPS: usize = 20_000;
/// The partitions of a group differ in size by at most one part in this many.
const GROUP_PRECISION: u64 = 32;

/// Each shard's recent reports to this node, oldest first, each with the time at which it came.
#[derive(Default)]
pub struct Sizes(BTreeMap<ShardId, Reports>);

type Reports = VecDeque<(Duration, SizeReport)>;

impl Sizes {
    /// Gives the shard's budget for each stream in its report. It is no lower than what the shard
    /// keeps unless the stream has been over its limit.
    pub fn handle_report(&mut self, now: Duration, report: SizeReport) -> Vec<u64> {
        let is_within = |life, it: &Reports| it.back().is_some_and(|(at, _)| now < *at + life);
        self.0.retain(|_, it| is_within(HISTORY_LIFE, it));
        let own = self.0.entry(report.shard).or_default();
        if is_within(REPORT_LIFE, own) && own.back().is_some_and(|it| it.1.term > report.term) {
            return report.streams.iter().map(|it| it.limit).collect();
        }
        own.push_back((now, report.clone()));
        own.drain(..own.len().saturating_sub(HISTORY_REPORTS));
        let budget = |latest: &StreamSize| {
            let shards = self.0.values().filter(|&it| {
                is_within(REPORT_LIFE, it) && size_in(&it[it.len() - 1].1, latest).is_some()
            });
            // A shard takes its sizes only after its previous report has been answered.
            let moment = shards.clone().filter_map(|it| Some(it.iter().nth_back(1)?.0)).min()?;
            let sizes = shards.filter_map(|it| least_since(it, moment, latest));
            let level = level(sizes.flat_map(groups_of).collect(), latest.limit);
            let mine = least_since(&self.0[&report.shard], moment, latest)?;
            let groups = groups_of(mine);
            // Only the largest get more than they keep, so a budget falls as soon as the level does.
            let shares = groups.iter().rev().enumerate().map(|(rank, &(bytes, partitions))| {
                level.saturating_mul(partitions).min(if rank == 0 { u64::MAX } else { bytes })
            });
            Some(shares.fold(latest.bytes - mine.bytes, u64::saturating_add).min(latest.limit))
        };
        report.streams.iter().map(|it| budget(it).unwrap_or(it.limit)).collect()
    }
}

/// What a report has for the same stream, if they agree on its homes.
fn size_in<'a>(report: &'a SizeReport, stream: &StreamSize) -> Option<&'a StreamSize> {
    Some(&report.streams[find(&report.streams, stream.space)?])
        .filter(|it| it.homes == stream.homes)
}

/// The least that a shard has had of a stream, from its last report before `moment` on. None if that is nothing.
fn least_since<'a>(
    reports: &'a Reports,
    moment: Duration,
    stream: &StreamSize,
) -> Option<&'a StreamSize> {
    let last_before = reports.partition_point(|it| it.0 <= moment).checked_sub(1);
    let first = last_before.or((reports.len() == HISTORY_REPORTS).then_some(0))?;
    reports
        .range(first..)
        .map(|it| size_in(&it.1, stream))
        .min_by_key(|it| it.map(|it| it.bytes))?
}

/// A leader's side of it.
#[derive(Default)]
pub(super) struct Usage {
    pub term: u64,
    streams: Vec<StreamSize>,
    /// The budget that each of those was last trimmed to. Empty if no node answered.
    budgets: Vec<u64>,
    /// The first slice of each partition that was moved here, while that is on an earlier home.
    pub earlier_firsts: BTreeMap<Tag, SliceMeta>,
}

impl Usage {
    pub fn budget(&self, space: u32) -> Option<u64> {
        self.budgets.get(find(&self.streams, space)?).copied()
    }

    /// Reports these sizes, and takes the budgets for them.
    pub async fn report(
        &mut self,
        cluster: &impl Cluster,
        catalog: &Catalog,
        shard: ShardId,
        streams: Vec<StreamSize>,
    ) {
        // An empty report is needed only to replace an earlier one.
        if !(streams.is_empty() && self.streams.is_empty()) {
            self.note_trimmed(streams);
            self.budgets = self.ask(cluster, catalog, shard).await;
        }
    }

    pub fn note_trimmed(&mut self, streams: Vec<StreamSize>) {
        self.streams = streams;
        self.streams.truncate(MAX_STREAMS);
        let mut room = MAX_GROUPS;
        for StreamSize { groups, .. } in &mut self.streams {
            match room.checked_sub(groups.len()) {
                Some(left) => room = left,
                None => groups.clear(),
            }
        }
    }

    /// Reports the same sizes again, and says whether others have grown so that this shard must trim.
    pub async fn is_squeezed(
        &self,
        cluster: &impl Cluster,
        catalog: &Catalog,
        shard: ShardId,
    ) -> bool {
        if self.streams.is_empty() {
            return false;
        }
        let budgets = self.ask(cluster, catalog, shard).await;
        self.streams.iter().zip(budgets).any(|(stream, budget)| {
            budget < stream.bytes && self.budget(stream.space).is_none_or(|last| budget < last)
        })
    }

    async fn ask(&self, cluster: &impl Cluster, catalog: &Catalog, shard: ShardId) -> Vec<u64> {
        let request =
            Request::Sizes(SizeReport { shard, term: self.term, streams: self.streams.clone() });
        let first = &catalog.shards[&ShardId::CONTROL].replicas;
        let rest = catalog.nodes.keys().filter(|node| !first.contains(node));
        let collectors = Vec::from_iter(first.iter().chain(rest).take(MAX_COLLECTORS).copied());
        lowest_budgets(&collectors, |node| cluster.ask(node, &request)).await
    }
}

/// Asks the first few of these nodes, and further ones only if none of those answers.
async fn lowest_budgets<F: Future<Output = Option<Reply>>>(
    nodes: &[NodeId],
    ask: impl Fn(NodeId) -> F,
) -> Vec<u64> {
    for some in nodes.chunks(COLLECTORS) {
        let replies = join_all(some.iter().copied().map(&ask)).await;
        let budgets = replies.into_iter().filter_map(|reply| match reply? {
            Reply::Budgets(budgets) => Some(budgets),
            _ => None,
        });
        let lower = |a: Vec<u64>, b| a.into_iter().zip(b).map(|(a, b)| a.min(b)).collect();
        if let Some(lowest) = budgets.reduce(lower) {
            return lowest;
        }
    }
    Vec::new()
}

/// Makes [groups](StreamSize::groups) of partitions of these sizes.
pub(super) fn group(mut sizes: Vec<u64>) -> Vec<(u64, u64)> {
    sizes.sort_unstable();
    let (mut groups, mut rest) = (Vec::new(), &sizes[..]);
    while let [least, ..] = *rest {
        let alike = rest.partition_point(|&it| it - least <= least / GROUP_PRECISION);
        groups.push((rest[..alike].iter().sum(), alike as u64));
        rest = &rest[alike..];
    }
    groups
}

fn groups_of(size: &StreamSize) -> Vec<(u64, u64)> {
    match size.groups.is_empty() {
        true => vec![(size.bytes, size.partitions.into())],
        false => size.groups.clone(),
    }
}

fn find(streams: &[StreamSize], space: u32) -> Option<usize> {
    streams.binary_search_by_key(&space, |it| it.space).ok()
}

/// The greatest size for each partition to which the larger of these groups can be cut, for all to
/// fit in `budget`. A group is so many bytes in so many partitions.
pub(super) fn level(mut groups: Vec<(u64, u64)>, mut budget: u64) -> u64 {
    groups.retain(|&(_, partitions)| partitions > 0);
    let times = |a: u64, b: u64| u128::from(a) * u128::from(b);
    groups.sort_unstable_by(|a, b| times(a.0, b.1).cmp(&times(b.0, a.1)));
    let mut left: u64 = groups.iter().map(|&(_, partitions)| partitions).sum();
    for (bytes, partitions) in groups {
        if times(bytes, left) > times(budget, partitions) {
            return budget / left;
        }
        (budget, left) = (budget - bytes, left - partitions);
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn leaders_across_a_cut_link_still_share_the_limit() {
        let nodes = [1, 2, 3].map(NodeId);
        for leaders in [[1, 2], [1, 3], [2, 3]] {
            let collectors = std::cell::RefCell::new(BTreeMap::<NodeId, Sizes>::new());
            let round = |second| {
                leaders.map(|leader| {
                    let ask = |node: NodeId| {
                        let is_reached = node.0 == leader || !leaders.contains(&node.0);
                        let mut collectors = collectors.borrow_mut();
                        let sizes = collectors.entry(node).or_default();
                        let budget = || vec![report(sizes, second, (leader as u16, 1), 90)];
                        std::future::ready(is_reached.then(budget).map(Reply::Budgets))
                    };
                    lowest_budgets(&nodes, ask).now_or_never().unwrap()[0]
                })
            };
            assert_eq!([0, 1, 2].map(round)[2], [50, 50]);
        }
    }

    #[test]
    fn a_hot_partition_may_use_what_the_cold_ones_leave() {
        let level = |sizes: [u64; 3], budget| level(sizes.map(|it| (it, 1)).into(), budget);
        assert_eq!(level([5, 500, 5], 100), 90);
        assert_eq!(level([70, 500, 10], 100), 45);
        assert_eq!(level([5, 90, 5], 100), u64::MAX);
    }

    /// The budget of a shard that has had this size for some rounds.
    fn budget(sizes: &mut Sizes, seconds: u64, leader: (u16, u64), bytes: u64) -> u64 {
        report(sizes, seconds, leader, bytes);
        report(sizes, seconds, leader, bytes)
    }

    fn report(sizes: &mut Sizes, seconds: u64, (shard, term): (u16, u64), bytes: u64) -> u64 {
        let streams = vec![StreamSize {
            space: 64,
            limit: 100,
            bytes,
            partitions: 2,
            groups: Vec::new(),
            homes: 0,
        }];
        let report = SizeReport { shard: ShardId(shard), term, streams };
        sizes.handle_report(Duration::from_secs(seconds), report)[0]
    }

    #[test]
    fn a_shard_is_cut_only_once_the_whole_stream_is_over_its_limit() {
        let sizes = &mut Sizes::default();
        assert_eq!(budget(sizes, 0, (1, 1), 90), 100);
        assert_eq!(budget(sizes, 0, (2, 1), 10), 100);
        assert_eq!(budget(sizes, 1, (1, 1), 90), 100);
        assert_eq!(budget(sizes, 1, (2, 1), 30), 70);
        assert_eq!(budget(sizes, 1, (1, 1), 90), 70);
    }

    #[test]
    fn what_one_shard_has_just_deleted_does_not_count_against_what_another_has_got_since() {
        let sizes = &mut Sizes::default();
        let reports = [(1, 80), (2, 0), (1, 80), (2, 0), (1, 80), (2, 80), (1, 0), (2, 80), (1, 0)];
        for (second, (shard, bytes)) in (0..).zip(reports) {
            assert!(report(sizes, second, (shard, 1), bytes) >= bytes, "at {second} s");
        }
    }

    #[test]
    fn a_stream_that_keeps_growing_is_cut_to_its_limit_in_each_round() {
        let (sizes, mut kept) = (&mut Sizes::default(), [0; 2]);
        for second in 0..40 {
            let shard = second as usize % 2;
            let bytes = kept[shard] + 7;
            kept[shard] = bytes.min(report(sizes, second, (shard as u16, 1), bytes));
            assert!(kept[shard] >= bytes.min(50) && kept[shard] <= 50 + 2 * 7, "{kept:?}");
        }
        assert_eq!(kept, [50, 50]);
    }

    #[test]
    fn the_largest_partition_is_cut_first_although_its_shard_has_small_ones_too() {
        let mut sizes = Sizes::default();
        let mut budget = |shard, kept: [u64; 4]| {
            let (bytes, groups) = (kept.iter().sum(), group(kept.into()));
            let streams =
                vec![StreamSize { space: 64, limit: 403, bytes, partitions: 4, groups, homes: 0 }];
            sizes.handle_report(
                Duration::ZERO,
                SizeReport { shard: ShardId(shard), term: 1, streams },
            )[0]
        };
        budget(1, [80; 4]);
        budget(2, [1, 190, 1, 1]);
        assert_eq!([budget(2, [1, 190, 1, 1]), budget(1, [80; 4])], [83, 320]);
    }

    #[test]
    fn a_moved_partition_does_not_count_in_the_last_report_of_its_earlier_home_too() {
        let mut sizes = Sizes::default();
        budget(&mut sizes, 0, (1, 1), 90);
        let streams = vec![StreamSize {
            space: 64,
            limit: 100,
            bytes: 90,
            partitions: 2,
            groups: Vec::new(),
            homes: 1,
        }];
        let report = SizeReport { shard: ShardId(2), term: 1, streams };
        assert_eq!(sizes.handle_report(Duration::ZERO, report), [100]);
    }

    #[test]
    fn an_old_report_or_one_of_a_deposed_leader_takes_no_room_from_others() {
        let sizes = &mut Sizes::default();
        budget(sizes, 0, (1, 2), 10);
        budget(sizes, 0, (1, 1), 90);
        assert_eq!(budget(sizes, 0, (2, 1), 90), 100);
        assert_eq!(budget(sizes, 5, (1, 2), 90), 100);
    }
}
