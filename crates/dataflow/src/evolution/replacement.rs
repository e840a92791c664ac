//! Planning the replacement of a job by a changed one: what goes over, what is lost, and who waits for whom.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::format;
use tagline_metadata::{Access, Catalog, Edit, Job, Plan, Release, ReplacementPlan};
use tagline_state::schema::facts::{escaped, values_of};

use super::SchemaHistory;
use super::description::Description;
use super::manifest::{Manifest, OperatorEntry, sources_of};
use super::matching::{Matching, Verdict};
use super::succession::first_history;
use crate::api::Definition;
use crate::error::PlanError;
use crate::graph::{Graph, SourceNode};
use crate::initial_values;
use crate::plan::binding::Binding;
use crate::plan::carryover::{Carryover, KeptStore};
use crate::plan::{JobSpec, PlannedJob};

/// The first format in which an old job can read its tables on for the events that wait for those, and in which the
/// catalog remembers what replacements have done.
const HISTORY_FORMAT: u32 = 23;

/// The job that is to take another's place.
#[derive(Clone, Debug, Default)]
pub struct ReplacementSpec {
    /// How it is to be started. Without a number of tasks, each stage keeps those that it has.
    pub job: JobSpec,
    /// Whether it takes neither state nor positions, and so reads its inputs as a new job does.
    pub reprocesses: bool,
}

/// A replacement that has been worked out. Nothing has happened yet.
#[derive(Clone, Debug)]
pub struct Replacement {
    /// What the controller must be asked.
    pub edit: Edit,
    /// What becomes of the job's streams and state, in words, but for the losses.
    pub changes: Vec<String>,
    /// What it drops although the job's code does not say so, in words. A user must agree to these.
    pub losses: Vec<String>,
}

fn refuse<T>(reason: impl ToString) -> Result<T, PlanError> {
    Err(PlanError::Unfit(reason.to_string()))
}

impl Replacement {
    /// Has this code take the place of `job`, whose own must be among the `known` definitions.
    pub fn plan(
        job: &Job,
        definition: &Definition,
        spec: &ReplacementSpec,
        known: &[Definition],
        catalog: &Catalog,
    ) -> Result<Self, PlanError> {
        let (name, release) = (&job.plan.name, &job.plan.release);
        let code = &release.code;
        let Some(old_code) = known.iter().find(|it| it.kind() == code.kind && it.code() == *code)
        else {
            return refuse(format!(
                "only its present code can read its state, so list {code} in this program too, and give \
                 the changed job a higher version"
            ));
        };
        let old = PlannedJob::new(job.clone().into()).or_else(refuse)?;
        old.bind(old_code).or_else(refuse)?;
        let spec = &with_initial_values(spec, definition, release)?;
        let graphs = [old_code.build(&release.params)?, definition.build(&spec.job.params)?];
        if graphs[0].span.until != graphs[1].span.until {
            return refuse("the times between which a job reads are set when it first starts");
        }
        let mut manifests = graphs.each_ref().map(Manifest::of);
        for OperatorEntry { identity, .. } in &mut manifests[0].operators {
            identity.is_lax = job.lineage.lax_states.contains(&identity.names[0]);
        }
        let matching = Matching { old: &manifests[0], new: &manifests[1] };
        check_keys(matching)?;
        let mut verdicts = matching.verdicts();
        for verdict in verdicts.iter_mut().filter(|_| spec.reprocesses) {
            verdict.refusal = Some("the new job reads its inputs again".into());
        }

        let lasting = verdicts.iter().flat_map(Verdict::kept).filter(|it| it.0.is_lasting());
        let stages = lasting.map(|(old, new)| (new.id.stage, old.id.stage));
        let models = BTreeMap::from_iter(stages.filter(|&(new, old)| new > 0 && old > 0));
        let job_spec = JobSpec { name: Some(name.clone()), ..spec.job.clone() };
        let plan = definition.plan_replacement(&job_spec, &graphs[1], (&old, &models), catalog)?;
        let draft = Job { plan: plan.clone(), lineage: Default::default(), ..job.clone() };
        let new = PlannedJob::new(draft.into()).or_else(refuse)?;
        check_forwarding(matching, [&old, &new])?;
        check_returned_rejects(&graphs)?;
        matching.judge_places(&mut verdicts, [&old, &new]);

        let reread = reread_tables(matching, &mut verdicts);
        let positions = graphs[1].inlets.iter().map(|it| it.stream.clone()).filter(|it| {
            uses(&job.plan, Access::Read).contains(it) && !reread.contains(it) && !spec.reprocesses
        });
        let stores = verdicts.iter().flat_map(Verdict::kept).map(|(old, new)| KeptStore {
            old: old.id,
            new: new.id,
            old_name: old.state.name.clone(),
            new_name: new.state.name.clone(),
        });
        let mut carryover = Carryover {
            stores: stores.collect(),
            shuffles: matching.kept_shuffles(&verdicts, [&old, &new]),
            positions: positions.collect(),
            ..Carryover::default()
        };
        let is_same_code = definition.code() == *code
            && (graphs[0].identify.is_some() || graphs[0].fixed == graphs[1].fixed);
        carryover.watermarks =
            kept_watermarks(matching, is_same_code, &verdicts, &carryover.positions);
        let has_format = catalog.format() >= HISTORY_FORMAT;
        if has_format {
            let wait = carryover.finished_joins(&graphs[0]).map(|it| it.wait).max();
            carryover.table_wait = wait;
        }
        let is_unannounced = |it: &String| graphs[0].announces_more_than(&graphs[1], it);
        carryover.unannounced =
            uses(&plan, Access::Write).into_iter().filter(is_unannounced).collect();
        carryover.parents = parents(&graphs, [&old, &new], &carryover);

        if !spec.reprocesses {
            check_no_old_results(job, &plan, &graphs[1], &carryover, catalog)?;
        }
        let schema_history = history(job, &plan, &graphs[1], &carryover)?;
        let mut description = Description::new(matching, &carryover);
        description.add_streams(job, &plan, catalog, spec.reprocesses);
        description.add_state(&verdicts);
        description.add_waiting_events(&verdicts, &old);
        let Description { changes, losses, .. } = description;
        let lax_states = verdicts.iter().filter(|_| has_format);
        let lax_states = lax_states.filter_map(Verdict::lax_heir).collect();
        let (from, carryover) = ((job.id, job.revision), format::encode(&carryover));
        let edit = Edit::ReplaceJob(ReplacementPlan {
            from,
            plan,
            schema_history,
            carryover,
            compacted: Vec::new(),
            lax_states,
            reprocesses: spec.reprocesses && has_format,
        });
        Ok(Self { edit, changes, losses })
    }
}

pub(super) fn uses(plan: &Plan, access: Access) -> BTreeSet<String> {
    plan.streams.iter().filter(|it| it.access == access).map(|it| it.name.clone()).collect()
}

/// A key with other bytes would neither replace nor delete its earlier row, and may go to another partition.
fn check_keys(Matching { old, new }: Matching<'_>) -> Result<(), PlanError> {
    for (stream, was) in &old.keys {
        let is_written = new.graph.outputs.iter().any(|it| it.stream == *stream);
        let would_be = new.keys.get(stream).map_or("left out", String::as_str);
        if is_written && was != would_be {
            return refuse(format!(
                "the keys of {stream} are {was} and would be {would_be}, so a new row would not replace its key's \
                 old one; insert into a new table"
            ));
        }
    }
    Ok(())
}

/// As a new job is, it is refused an output that has a removed job's results. It may go back to one of its own if it only
/// reads on.
fn check_no_old_results(
    job: &Job,
    plan: &Plan,
    graph: &Graph,
    carryover: &Carryover,
    catalog: &Catalog,
) -> Result<(), PlanError> {
    let mut events = graph.inlets.iter().filter(|it| it.frontier.is_none());
    let reads_on = events.all(|it| carryover.positions.contains(&it.stream));
    for name in &uses(plan, Access::Write) - &uses(&job.plan, Access::Write) {
        let writer = catalog.stream(&name).and_then(|it| it.former_owner.as_ref());
        if let Some(writer) = writer.filter(|&it| !(reads_on && *it == job.plan.name)) {
            return refuse(format!(
                "stream {name} has the results of an earlier job {writer}, which it might write a second time. Write \
                 another stream, or delete that one. To add to it, duplicates and all, pass --reprocess"
            ));
        }
    }
    Ok(())
}

/// The new job takes the misplaced events that are on their way, so it must expect the same ones.
fn check_forwarding(matching: Matching<'_>, jobs: [&PlannedJob; 2]) -> Result<(), PlanError> {
    let [was, would_be] =
        [(matching.old, jobs[0]), (matching.new, jobs[1])].map(|(manifest, job)| {
            let forwards = manifest.graph.forwards.iter().zip(&manifest.forwarded);
            Vec::from_iter(forwards.map(|(it, event)| {
                let partitions = job.partitions_of(&manifest.graph.inlets[it.inlet].stream);
                (it.partitioner, partitions, it.arrived.needs_stamps(), event)
            }))
        });
    if was == would_be || was.is_empty() || jobs[0].layout.stages[0].partitions() == 1 {
        return Ok(());
    }
    refuse(
        "events may be on their way to their keys' own partitions, so the new job must keep the calls of \
         partitioned_by with their order, partitioner and types",
    )
}

/// The same goes for the rejects that later stages have sent back.
fn check_returned_rejects([old, new]: &[Graph; 2]) -> Result<(), PlanError> {
    if old.returned_rejects.is_none() || new.returned_rejects.is_some() {
        return Ok(());
    }
    refuse(
        "rejects may be on their way back from a later stage, so the new job must keep a call of `reject`",
    )
}

/// The same with the first values that the state of the release `now` goes by, unless no state is to be kept.
fn with_initial_values(
    spec: &ReplacementSpec,
    definition: &Definition,
    now: &Release,
) -> Result<ReplacementSpec, PlanError> {
    let mut spec = spec.clone();
    if !spec.reprocesses {
        let kept = initial_values::params_to_keep(now, &definition.release(&spec.job.params)?);
        spec.job.params = kept.into_iter().chain(spec.job.params).collect();
    }
    Ok(spec)
}

/// The tables that must be read again, since an operator that starts empty needs all of their records. No operator that
/// has had those can then be kept.
fn reread_tables(matching: Matching<'_>, verdicts: &mut [Verdict<'_>]) -> BTreeSet<String> {
    loop {
        let empty = matching.empty_operators(verdicts).into_iter();
        let tables = BTreeSet::from_iter(empty.flat_map(|it| it.identity.tables.iter().cloned()));
        let mut kept = verdicts.iter_mut().filter(|it| it.refusal.is_none());
        let Some((table, verdict)) =
            kept.find_map(|it| Some((it.old.identity.tables.intersection(&tables).next()?, it)))
        else {
            return tables;
        };
        verdict.refusal = Some(format!("table {table} is read again for another operator"));
    }
}

/// A watermark goes on if state that is kept goes by it, or if the new job would have come to the same one. Closures
/// cannot be compared, so in Rust that takes the same code.
fn kept_watermarks(
    Matching { old, new }: Matching<'_>,
    is_same_code: bool,
    verdicts: &[Verdict<'_>],
    positions: &BTreeSet<String>,
) -> BTreeSet<String> {
    let timed = verdicts.iter().flat_map(Verdict::kept).filter(|it| it.1.follows_time());
    let needed = BTreeSet::from_iter(timed.flat_map(|it| it.1.sources.iter().flatten().copied()));
    let time = |it: &SourceNode| (it.is_timed_by_log, it.follows_log_clock, it.lateness);
    let is_kept = |stream: &&String| {
        let [was, now] =
            [old, new].map(|it| it.graph.inlets.iter().find(|it| it.stream == **stream));
        let is_alike = was.zip(now).is_some_and(|(was, now)| {
            let has_same_times = is_same_code && old.times.get(*stream) == new.times.get(*stream);
            was.clock.is_awaited()
                && time(was) == time(now)
                && (was.is_timed_by_log || has_same_times)
        });
        is_alike || needed.contains(stream.as_str())
    };
    positions.iter().filter(is_kept).cloned().collect()
}

/// A new task waits for the old ones that have its partitions or its state, and for those that write the same partitions,
/// so that no new row overtakes an old one. Each old task has some new one that waits for it.
fn parents(
    graphs: &[Graph; 2],
    [old, new]: [&PlannedJob; 2],
    carryover: &Carryover,
) -> Vec<Vec<u32>> {
    let mut parents = vec![BTreeSet::new(); new.job.plan.tasks.len()];
    let kept = carryover.stores.iter().map(|it| (it.old.stage, it.new.stage));
    for (from, to) in BTreeSet::from_iter(kept.chain([(0, 0)])) {
        let (first, stage) = (old.layout.stages[from].first_task, &new.layout.stages[to]);
        for (child, numbers) in stage.indexes().zip(stage.parents(old, from)) {
            parents[child as usize].extend(numbers.iter().map(|it| first + it));
        }
    }
    let [before, after] =
        [(&graphs[0], old), (&graphs[1], new)].map(|(graph, job)| writers(graph, job));
    for (partition, children) in &after {
        for &child in children {
            parents[child as usize].extend(before.get(partition).into_iter().flatten());
        }
    }
    let awaited = BTreeSet::from_iter(parents.iter().flatten().copied());
    let last = new.layout.stages.last().expect("a job has a stage");
    for orphan in (0..old.job.plan.tasks.len() as u32).filter(|it| !awaited.contains(it)) {
        parents[(last.first_task + orphan % last.tasks) as usize].insert(orphan);
    }
    parents.into_iter().map(Vec::from_iter).collect()
}

/// The tasks that write each partition. Sinks whose order does not matter have no sources, and are left out.
fn writers<'a>(graph: &'a Graph, job: &PlannedJob) -> BTreeMap<(&'a str, u32), BTreeSet<u32>> {
    let mut writers = BTreeMap::<_, BTreeSet<_>>::new();
    for output in graph.outputs.iter().filter(|it| !sources_of(graph, &it.clock).is_empty()) {
        let (stage, width) = (&job.layout.stages[output.stage], job.partitions_of(&output.stream));
        for (number, index) in (0..).zip(stage.indexes()) {
            for partition in stage.partitions_of(number) {
                writers
                    .entry((output.stream.as_str(), partition % width))
                    .or_default()
                    .insert(index);
            }
        }
    }
    writers
}

/// Values go over in the forms in which they were written, so their types' changes go with them.
fn history(
    job: &Job,
    plan: &Plan,
    graph: &Graph,
    carryover: &Carryover,
) -> Result<Vec<u8>, PlanError> {
    let Some(old) = SchemaHistory::of(job).or_else(refuse)? else { return Ok(Vec::new()) };
    if old.trial.is_some() {
        let name = &job.plan.name;
        return refuse(format!(
            "its last upgrade can still be undone; first run `tagline job finalize {name}`, or `tagline job rollback {name}`"
        ));
    }
    let states = carryover
        .stores
        .iter()
        .map(|it| [&it.old_name, &it.new_name].map(|it| values_of(&escaped(it))));
    let shuffles = carryover
        .shuffles
        .iter()
        .map(|(old, new)| [old, new].map(|it| format!("shuffle {it} event")));
    let forwards =
        (0..graph.forwards.len()).map(|it| [it; 2].map(|it| format!("forwarding {it} event")));
    let subjects = states.chain(shuffles).chain(forwards);
    let changes = subjects.filter_map(|[was, now]| Some((now, old.changes.get(&was)?.clone())));
    let history = SchemaHistory {
        version: old.version,
        changes: changes.collect(),
        ..first_history(&plan.release)
    };
    Binding::new(&history, graph).or_else(refuse)?;
    Ok(history.to_bytes())
}
