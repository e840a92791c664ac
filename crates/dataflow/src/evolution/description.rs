//! What a replacement keeps and what it loses, in words.

use tagline_metadata::{Access, Catalog, Job, Plan};

use super::matching::{Matching, Verdict};
use super::replacement::uses;
use crate::graph::keeping::TableJoin;
use crate::graph::{Graph, SourceNode};
use crate::plan::PlannedJob;
use crate::plan::carryover::Carryover;

pub(super) struct Description<'a> {
    matching: Matching<'a>,
    carryover: &'a Carryover,
    pub changes: Vec<String>,
    /// A user must agree to these.
    pub losses: Vec<String>,
}

impl<'a> Description<'a> {
    pub fn new(matching: Matching<'a>, carryover: &'a Carryover) -> Self {
        Self { matching, carryover, changes: Vec::new(), losses: Vec::new() }
    }

    fn add_line(&mut self, needs_no_consent: bool, line: String) {
        if needs_no_consent { self.changes.push(line) } else { self.losses.push(line) }
    }

    fn add_dropped_state(&mut self, name: &String, line: String) {
        self.add_line(self.matching.new.graph.dropped_states.contains(name), line);
    }

    pub fn add_streams(&mut self, job: &Job, new: &Plan, catalog: &Catalog, reprocesses: bool) {
        let Carryover { positions, watermarks, .. } = self.carryover;
        let (old, graph) = (&job.plan, self.matching.new.graph);
        let [before, after] = [old, new].map(|it| uses(it, Access::Read));
        for stream in before.union(&after) {
            let is_of = |it: &&SourceNode| it.stream == *stream;
            let is_table =
                |graph: &Graph| graph.inlets.iter().filter(is_of).any(|it| it.frontier.is_some());
            let was_read = catalog
                .stream(stream)
                .is_some_and(|it| job.lineage.former_inputs.contains(&it.space));
            let (is_harmless, line) = match (before.contains(stream), after.contains(stream)) {
                _ if positions.contains(stream) => {
                    (true, format!("reads on in {stream} from where the old job stops"))
                }
                (true, true) => (true, format!("reads {stream} again, as a new job would")),
                (true, false) if is_table(self.matching.old.graph) => {
                    (true, format!("no longer reads {stream}"))
                }
                (true, false) => (
                    false,
                    format!(
                        "no longer reads {stream}, and skips any of its records that the old job has yet to take"
                    ),
                ),
                (false, _) if was_read && !reprocesses && !is_table(graph) => (
                    false,
                    format!(
                        "begins to read {stream} as a new job would, and so may take records again that it took before an earlier replacement"
                    ),
                ),
                (false, _) => (true, format!("begins to read {stream}, as a new job would")),
            };
            self.add_line(is_harmless, line);
        }
        let timed = graph.inlets.iter().filter(|it| it.follows_writer()).map(|it| &it.stream);
        let anew = timed.filter(|&it| positions.contains(it) && !watermarks.contains(it));
        self.changes.extend(anew.map(|stream| format!("starts the watermark of {stream} anew")));
        let [before, after] = [old, new].map(|it| uses(it, Access::Write));
        self.changes
            .extend(after.difference(&before).map(|stream| format!("begins to write {stream}")));
        for stream in before.difference(&after) {
            self.add_line(
                graph.dropped_outputs.contains(stream),
                format!("no longer writes {stream}"),
            );
        }
    }

    pub fn add_state(&mut self, verdicts: &[Verdict<'_>]) {
        for verdict @ Verdict { old, refusal, .. } in verdicts {
            let (label, names) = (&old.identity.label, &old.identity.names);
            if let Some(why) = refusal {
                self.add_dropped_state(&names[0], format!("drops {label}, because {why}"));
                continue;
            }
            for name in verdict.orphans().map(|it| &it.state.name) {
                let line =
                    format!("drops state {name:?}, because the new job has none of that name");
                self.add_dropped_state(name, line);
            }
            self.changes.push(format!("keeps {label}"));
        }
        let empty = self.matching.empty_operators(verdicts).into_iter();
        self.changes.extend(empty.map(|it| format!("starts {} empty", it.identity.label)));
    }

    /// Says which of them do not go over.
    pub fn add_waiting_events(&mut self, verdicts: &[Verdict<'_>], old: &PlannedJob) {
        let (graph, carryover) = (self.matching.old.graph, self.carryover);
        let queues =
            Vec::from_iter(graph.table_joins.iter().map(|it| TableJoin::queue_of(&it.name)));
        let mut stores = verdicts.iter().flat_map(|it| &it.old.stores).filter(|it| {
            !it.is_lasting() && !queues.iter().any(|queue| it.state.name.starts_with(queue))
        });
        let is_flushed = |it: usize| old.sorts(graph, it) && !carryover.shuffles.contains_key(&it);
        if (0..graph.shuffles.len()).any(is_flushed)
            || stores.any(|it| carryover.heir_of(it.id).is_none())
        {
            self.changes.push(
                "has the old job first take the events that wait for other partitions' time".into(),
            );
        }
        for join in carryover.finished_joins(graph) {
            let table = &graph.inlets[join.inlet].stream;
            match carryover.table_wait {
                Some(_) => self.changes.push(format!(
                    "has the old job first finish the rows that wait for table {table}, which takes until it has read \
                     {:?} beyond them there",
                    join.wait
                )),
                None => self.losses.push(format!(
                    "joins the rows that wait for table {table} to only the versions that have been read so far \
                     (after `tagline upgrade finish`, it would wait for the others)"
                )),
            }
        }
    }
}
