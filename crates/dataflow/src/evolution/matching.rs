//! Which of a job's stores can go to which of another's.
//!
//! An operator's lasting stores go over together or not at all. The events that wait in it, and those that wait for
//! their turn in front of it, go too if the new one takes them in the same form. Otherwise the old job finishes them.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};

use super::manifest::{Manifest, OperatorEntry, StoreEntry};
use super::pairing::counterparts;
use crate::START_PARAM;
use crate::api::INPUT_PARAM;
use crate::graph::annex::AnnexKind;
use crate::graph::division::Division;
use crate::plan::PlannedJob;

/// A store of the old job, and the one of the new job that has the same part.
pub(super) type StorePair<'a> = (&'a StoreEntry<'a>, &'a StoreEntry<'a>);

/// What becomes of one of the old job's operators.
pub(super) struct Verdict<'a> {
    pub old: &'a OperatorEntry<'a>,
    /// The operator that takes its place, whether or not that can take its state.
    pub new: Option<&'a OperatorEntry<'a>>,
    /// Why its state is not kept.
    pub refusal: Option<String>,
    /// Whether the events that wait in it are kept.
    keeps_transit: bool,
}

impl<'a> Verdict<'a> {
    fn pairs(&self) -> impl Iterator<Item = StorePair<'a>> + use<'a> {
        let new = self.new.map_or(&[][..], |it| &it.stores);
        self.old
            .stores
            .iter()
            .filter_map(|old| Some((old, new.iter().find(|it| it.part == old.part)?)))
    }

    /// The stores that go over.
    pub fn kept(&self) -> impl Iterator<Item = StorePair<'a>> + use<'a> {
        let (is_kept, keeps_transit) = (self.refusal.is_none(), self.keeps_transit);
        self.pairs().filter(move |(old, _)| is_kept && (old.is_lasting() || keeps_transit))
    }

    /// The name of the operator that gets its state, if that may then hold events which it would not have been given.
    pub fn lax_heir(&self) -> Option<String> {
        let new = &self.new.filter(|_| self.refusal.is_none())?.identity;
        new.is_stricter_than(&self.old.identity).then(|| new.names[0].clone())
    }

    /// The lasting stores that a kept operator no longer has.
    pub fn orphans(&self) -> impl Iterator<Item = &'a StoreEntry<'a>> {
        let is_kept = |old: &StoreEntry<'_>| self.pairs().any(|it| it.0.id == old.id);
        self.old.stores.iter().filter(move |it| it.is_lasting() && !is_kept(it))
    }

    /// Gives up on whatever has a store against which `objection` finds a reason.
    fn judge(&mut self, objection: impl Fn(StorePair<'a>) -> Option<String>) {
        for pair in self.kept() {
            match objection(pair) {
                Some(why) if pair.0.is_lasting() => _ = self.refusal.get_or_insert(why),
                Some(_) => self.keeps_transit = false,
                None => {}
            }
        }
    }
}

/// As [`Verdict::judge`], for a reason that the job's author has not given to one store. The states of a process rely on
/// each other, as events that wait do on their timers, so all of them are then given up.
fn judge_processes<'a>(
    verdicts: &mut [Verdict<'a>],
    objection: impl Fn(StorePair<'a>) -> Option<String>,
) {
    let mut reasons = BTreeMap::new();
    for verdict in verdicts.iter_mut().filter(|it| it.refusal.is_none()) {
        verdict.judge(&objection);
        if let Some(why) = verdict.refusal.as_ref().filter(|_| verdict.old.is_named) {
            let why = format!("its process loses {} ({why})", verdict.old.identity.label);
            reasons.extend(
                verdict.old.stores.iter().flat_map(|it| it.process).map(|it| (it, why.clone())),
            );
        }
    }
    for verdict in verdicts {
        verdict.judge(|(old, _)| reasons.get(&old.process?).cloned());
    }
}

/// An old job and a new one.
#[derive(Clone, Copy)]
pub(super) struct Matching<'a> {
    pub old: &'a Manifest<'a>,
    pub new: &'a Manifest<'a>,
}

impl<'a> Matching<'a> {
    /// A verdict for each old operator, as far as it does not depend on the new job's tasks.
    pub fn verdicts(self) -> Vec<Verdict<'a>> {
        let verdict = |(old, new): (&'a OperatorEntry<'a>, Option<&'a OperatorEntry<'a>>)| {
            let refusal = match new {
                None if old.is_named => Some("the new job has none of that name".into()),
                None => Some("the new job has nothing that computes the same".into()),
                Some(new) => self.why_changed(old, new),
            };
            let mut verdict = Verdict { old, new, refusal, keeps_transit: false };
            let transit = old.stores.iter().filter(|it| !it.is_lasting()).count();
            verdict.keeps_transit = new
                .is_some_and(|it| it.identity.takes_events_of(&old.identity))
                && verdict.pairs().filter(|it| !it.0.is_lasting()).count() == transit;
            verdict.judge(why_unlike);
            verdict
        };
        let pairs = self.old.operators.iter().zip(counterparts(self.old, self.new));
        let mut verdicts = Vec::from_iter(pairs.map(verdict));
        judge_processes(&mut verdicts, |pair| {
            why_fed_otherwise(pair).or_else(|| self.why_timed_otherwise(pair))
        });
        verdicts
    }

    fn why_changed(self, old: &OperatorEntry<'_>, new: &OperatorEntry<'_>) -> Option<String> {
        let is_of_input =
            |name: &str| name.starts_with(INPUT_PARAM) || name.starts_with(START_PARAM);
        let mut params = self.old.graph.fixed.iter().filter(|it| !is_of_input(it.0));
        let changed =
            params.find(|&(name, was)| self.new.graph.fixed.get(name).is_some_and(|it| it != was));
        if let Some((name, _)) = changed.filter(|_| old.is_named) {
            Some(format!("it may depend on parameter {name}, which changes and is not adjustable"))
        } else if old.settings != new.settings {
            Some(format!(
                "it was for {} and would be for {}",
                old.settings.join(", "),
                new.settings.join(", ")
            ))
        } else if old.identity.tables != new.identity.tables {
            Some("it would get another table".into())
        } else {
            new.identity.objection_to_state_of(&old.identity)
        }
    }

    fn why_timed_otherwise(self, (old, _): StorePair<'_>) -> Option<String> {
        let differs = |input: &&&str| {
            let [was, would_be] = [self.old, self.new].map(|it| it.times.get(**input));
            was.zip(would_be).is_some_and(|(was, would_be)| was.column != would_be.column)
        };
        let input = old.sources.iter().flatten().find(differs).filter(|_| old.follows_time())?;
        Some(format!("it would go by another time in {input}"))
    }

    /// The new operators that get no state.
    pub fn empty_operators(self, verdicts: &[Verdict<'_>]) -> Vec<&'a OperatorEntry<'a>> {
        let heirs = || verdicts.iter().filter(|it| it.refusal.is_none()).filter_map(|it| it.new);
        let is_heir =
            |it: &OperatorEntry<'_>| heirs().any(|heir| heir.identity.names == it.identity.names);
        self.new.operators.iter().filter(|it| !is_heir(it)).collect()
    }

    /// Gives up on the state that the tasks of the `new` job cannot take.
    pub fn judge_places(self, verdicts: &mut [Verdict<'a>], jobs: [&PlannedJob; 2]) {
        judge_processes(verdicts, |pair| self.why_misplaced(pair, jobs));
    }

    fn why_misplaced(self, (old, new): StorePair<'a>, jobs: [&PlannedJob; 2]) -> Option<String> {
        let sides = [(self.old, old, jobs[0]), (self.new, new, jobs[1])];
        let why = if old.id.stage == 0 || new.id.stage == 0 {
            let [was, would_be] = sides.map(|(manifest, store, job)| {
                let widths = store.sources.iter().flatten().map(|it| job.partitions_of(it));
                let check =
                    store.state.inputs.iter().find_map(|it| manifest.graph.forward_before(it));
                (store.id.stage, widths.max(), check.map(|it| it.partitioner))
            });
            (was != would_be)
                .then_some("it is kept for each input partition, and its keys would be elsewhere")
        } else {
            let [was, would_be] = sides.map(|(manifest, store, job)| routing(manifest, store, job));
            let [from, to] = sides.map(|(_, store, job)| &job.layout.stages[store.id.stage]);
            let is_divisible = match (&old.state.division, &new.state.division) {
                (Division::InSteps(old, _), Division::InSteps(new, _)) => {
                    Any::type_id(&**old) == Any::type_id(&**new)
                }
                (Division::ByKey(_), Division::ByKey(_))
                | (Division::Derived, Division::Derived) => true,
                _ => false,
            };
            let is_by_own_key = old.is_lasting() || !old.state.kind.starts_with("panes");
            match from.is_dealt_like(to) {
                _ if was != would_be => {
                    Some("its keys would go to other tasks than have their state")
                }
                false if !(is_divisible && is_by_own_key && was == Routing::default()) => {
                    Some("its stage would have other tasks, and its state cannot be divided by key")
                }
                _ => None,
            }
        };
        why.map(String::from)
    }

    /// The old shuffles whose waiting events can go over, each with the new one that would get them.
    pub fn kept_shuffles(
        self,
        verdicts: &[Verdict<'a>],
        jobs: [&PlannedJob; 2],
    ) -> BTreeMap<usize, usize> {
        let mut kept = BTreeMap::new();
        for group in BTreeSet::from_iter(self.old.graph.shuffles.iter().map(|it| it.group)) {
            let members = self.old.graph.members(group);
            let heirs = self.heirs_of(&members, verdicts).filter(|heirs| {
                self.takes_alike([&members, heirs], jobs)
                    && heirs.iter().all(|heir| kept.values().all(|it| it != heir))
            });
            kept.extend(members.into_iter().zip(heirs.into_iter().flatten()));
        }
        kept
    }

    /// The one group that feeds all the operators which these shuffles did, each side by the same members.
    fn heirs_of(self, members: &[usize], verdicts: &[Verdict<'a>]) -> Option<Vec<usize>> {
        let feeders = |manifest: &Manifest<'_>, store: &StoreEntry<'_>| {
            Vec::from_iter(store.state.inputs.iter().map(|it| manifest.feeders(store.id.stage, it)))
        };
        let is_fed = |store: &StoreEntry<'_>| {
            feeders(self.old, store).concat().iter().any(|it| members.contains(it))
        };
        let mut pairs = BTreeSet::new();
        for verdict in verdicts.iter().filter(|it| it.old.stores.iter().any(is_fed)) {
            let new = verdict.new.filter(|_| verdict.refusal.is_none())?;
            new.identity.takes_events_of(&verdict.old.identity).then_some(())?;
            for (old, new) in verdict.kept().filter(|it| is_fed(it.0)) {
                let (was, would_be) =
                    (feeders(self.old, old).concat(), feeders(self.new, new).concat());
                (was.len() == would_be.len()).then_some(())?;
                pairs.extend(was.into_iter().zip(would_be).filter(|it| members.contains(&it.0)));
            }
        }
        let (olds, heirs): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        let group = self.new.graph.shuffles[*heirs.first()?].group;
        (olds == members && heirs == self.new.graph.members(group)).then_some(heirs)
    }

    /// Whether both groups are sorted, and events that wait in the first would have the same form and rank in the second.
    fn takes_alike(self, groups: [&[usize]; 2], jobs: [&PlannedJob; 2]) -> bool {
        let sides = [(self.old, groups[0], jobs[0]), (self.new, groups[1], jobs[1])];
        let [was, would_be] = sides.map(|(Manifest { graph, shuffled, .. }, members, job)| {
            let form = |&number: &usize| {
                let it = &graph.shuffles[number];
                let (clock, senders) = (&it.received, &job.layout.stages[it.from]);
                let carrier = members.iter().position(|&it| it == graph.carrier(number));
                let head =
                    (clock.needs_stamps(), clock.needs_positions(), it.is_keyed, it.is_serial);
                let rank = (clock.needs_order(), graph.bypasses_sorter(number), carrier);
                let senders = (it.from > 0).then_some((senders.tasks, &senders.owners));
                (&shuffled[number], head, rank, senders, job.sorts(graph, number))
            };
            Vec::from_iter(members.iter().map(form))
        });
        let [from, to] =
            sides.map(|(it, members, job)| &job.layout.stages[it.graph.shuffles[members[0]].to]);
        let is_keyed = groups[0].iter().all(|&it| self.old.graph.shuffles[it].is_keyed);
        was == would_be && was.iter().all(|it| it.4) && (is_keyed || from.is_dealt_like(to))
    }
}

/// What decides the task of a key behind a shuffle, besides that key's hash.
#[derive(Default, PartialEq)]
struct Routing<'a> {
    /// If the key is not that of the shuffle, how the shuffled events are stored, for want of their key.
    foreign_key: Vec<&'a tagline_state::schema::probe::Schema>,
    is_by_partition: bool,
}

fn routing<'a>(
    manifest: &'a Manifest<'_>,
    store: &StoreEntry<'_>,
    job: &PlannedJob,
) -> Routing<'a> {
    let (graph, stage) = (manifest.graph, store.id.stage);
    let feeders =
        Vec::from_iter(store.state.inputs.iter().flat_map(|it| manifest.feeders(stage, it)));
    let is_rekeyed = graph.rekeyed_stages.contains(&stage);
    let foreign = feeders.iter().filter(|&&it| is_rekeyed || !graph.shuffles[it].is_keyed);
    let tasks = &job.layout.stages[stage];
    let is_by_partition = tasks.tasks > tasks.partitions()
        && feeders.iter().any(|&it| job.routes_by_partition(graph, graph.shuffles[it].group));
    Routing { foreign_key: foreign.map(|&it| &manifest.shuffled[it]).collect(), is_by_partition }
}

/// Why the entries of one store would not mean the same in the other.
fn why_unlike((old, new): StorePair<'_>) -> Option<String> {
    let annexes = |store: &StoreEntry<'_>| {
        let kept = store
            .state
            .annexes
            .iter()
            .filter(|it| !matches!(it.kind, AnnexKind::Own | AnnexKind::Transient));
        Vec::from_iter(kept.map(|it| it.kind))
    };
    Some(if old.state.kind != new.state.kind {
        format!("it was {} and would be {}", old.state.kind, new.state.kind)
    } else if old.key != new.key {
        "its keys would be of another type".into()
    } else if old.value != new.value {
        "its values would be of another type (`job upgrade` without `--replace` converts values, so do that first)".into()
    } else if !annexes(new).starts_with(&annexes(old)) {
        "it would be stored in another way".into()
    } else {
        return None;
    })
}

/// Why they would not mean the same with the events that the other gets.
fn why_fed_otherwise((old, new): StorePair<'_>) -> Option<String> {
    let all = |store: &StoreEntry<'_>| {
        BTreeSet::from_iter(store.sources.iter().flatten().map(|it| it.to_string()))
    };
    let mut sides = old.sources.iter().zip(&new.sources);
    let has_swapped = sides.any(|(was, would_be)| {
        !was.is_subset(would_be) && would_be.difference(was).any(|&it| all(old).contains(it))
    });
    let gained = all(new).difference(&all(old)).next().cloned();
    let is_retimed =
        |it: &&String| old.timed_by_log.contains(&***it) != new.timed_by_log.contains(&***it);
    let retimed = all(old).intersection(&all(new)).find(is_retimed).cloned();
    Some(if has_swapped {
        "its two sides would get each other's events".into()
    } else if let Some(input) = retimed.filter(|_| old.follows_time()) {
        let [was, would_be] = [old, new].map(|it| match it.timed_by_log.contains(&*input) {
            true => "the log's time",
            false => "event time",
        });
        format!("it went by {was} in {input}, and would go by {would_be}")
    } else {
        let input = gained.filter(|_| old.is_lasting() && old.follows_time())?;
        format!("input {input} would be new to it, and would set its event time back")
    })
}
