//! Which moves would spread partitions and tasks evenly over the shards.
//!
//! Like is balanced against like: the tasks of one stage, the partitions of one wide stream, and
//! those of all narrow streams together. A cluster that is even is left as it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tagline_log::ShardId;

use super::Movable;
use super::move_group::MoveGroup;
use crate::Catalog;

/// Things that are expected to carry about the same load.
type LoadClass = Vec<(Movable, MoveGroup)>;

impl Catalog {
    /// The moves that would even out the shards, each with the shards that it is from and to.
    pub fn rebalancing(&self) -> Vec<(Movable, ShardId, ShardId)> {
        let (mut totals, mut moves) = (BTreeMap::<ShardId, usize>::new(), Vec::new());
        let families = self.families();
        for (_, party) in families.iter().flatten() {
            *totals.entry(party.home).or_default() += weight(party);
        }
        families.into_iter().for_each(|family| self.even_out(family, &mut totals, &mut moves));
        moves
    }

    fn families(&self) -> Vec<LoadClass> {
        let (mut families, mut carried) = (Vec::new(), BTreeSet::new());
        for job in self.jobs.values() {
            let mut stages = BTreeMap::<_, LoadClass>::new();
            for party in self.parties(job) {
                let first = party.tasks.first().expect("a job's parties have tasks");
                let plan = &job.plan.tasks[first.index as usize];
                let name = Movable::Task { job: job.plan.name.clone(), task: plan.name.clone() };
                carried.extend(party.inputs.iter().copied());
                stages.entry(&plan.streams).or_default().push((name, party));
            }
            families.extend(stages.into_values().filter(|_| job.lineage.rescale.is_none()));
        }
        let (mut narrow, shards) = (LoadClass::new(), self.data_shards().len());
        for stream in self.streams.values() {
            let alone = stream.tags().filter(|&tag| self.is_free(tag) && !carried.contains(&tag));
            let members = alone.map(|tag| {
                let name =
                    Movable::Partition { stream: stream.name.clone(), partition: tag.index() };
                (name, MoveGroup::of_partition(self, tag))
            });
            match stream.partitions() as usize >= shards {
                true => families.push(members.collect()),
                false => narrow.extend(members),
            }
        }
        families.push(narrow);
        families
    }

    /// Moves members from the fullest shards to the emptiest, for as long as that narrows the gap.
    fn even_out(
        &self,
        family: LoadClass,
        totals: &mut BTreeMap<ShardId, usize>,
        moves: &mut Vec<(Movable, ShardId, ShardId)>,
    ) {
        let mut loads: BTreeMap<_, _> = self.data_shards().into_iter().map(|it| (it, 0)).collect();
        let mut residents = BTreeMap::<ShardId, LoadClass>::new();
        for member in family {
            *loads.entry(member.1.home).or_default() += weight(&member.1);
            residents.entry(member.1.home).or_default().push(member);
        }
        loop {
            let mut shards: Vec<_> = loads.keys().copied().collect();
            shards.sort_by_key(|it| (loads[it], totals.get(it).copied(), Reverse(*it)));
            let pairs =
                shards.iter().flat_map(|&to| shards.iter().rev().map(move |&from| (from, to)));
            let step =
                pairs.filter(|(from, to)| loads[from] > loads[to] + 1).find_map(|(from, to)| {
                    let helps = |(_, party): &(_, MoveGroup)| {
                        loads[&to] + weight(party) < loads[&from] && !party.has_been_on(self, to)
                    };
                    Some((from, to, residents.get(&from)?.iter().rposition(helps)?))
                });
            let Some((from, to, at)) = step else { return };
            let (name, party) = residents.entry(from).or_default().remove(at);
            for sums in [&mut loads, &mut *totals] {
                *sums.entry(from).or_default() -= weight(&party);
                *sums.entry(to).or_default() += weight(&party);
            }
            moves.push((name, from, to));
        }
    }
}

fn weight(party: &MoveGroup) -> usize {
    party.tasks.len().max(1)
}
