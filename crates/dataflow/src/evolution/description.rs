//! What a replacement keeps and what it loses, in words.

use tagline_metadata::{Access, Plan};

use super::matching::{Matching, Verdict};
use super::replacement::uses;
use crate::graph::keeping::TableJoin;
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

    fn add_loss(&mut self, is_agreed: bool, line: String) {
        if is_agreed { self.changes.push(line) } else { self.losses.push(line) }
    }

    fn add_dropped_state(&mut self, name: &String, line: String) {
        self.add_loss(self.matching.new.graph.dropped_states.contains(name), line);
    }

    pub fn add_streams(&mut self, old: &Plan, new: &Plan) {
        let (Carryover { positions, watermarks, .. }, graph) =
            (self.carryover, self.matching.new.graph);
        let [before, after] = [old, new].map(|it| uses(it, Access::Read));
        self.changes.extend(before.union(&after).map(|stream| {
            match (before.contains(stream), after.contains(stream)) {
                _ if positions.contains(stream) => {
                    format!("reads on in {stream} from where the old job stops")
                }
                (true, true) => format!("reads {stream} again, as a new job would"),
                (true, false) => format!("no longer reads {stream}"),
                (false, _) => format!("begins to read {stream}, as a new job would"),
            }
        }));
        let timed = graph.inlets.iter().filter(|it| it.follows_writer()).map(|it| &it.stream);
        let anew = timed.filter(|&it| positions.contains(it) && !watermarks.contains(it));
        self.changes.extend(anew.map(|stream| format!("starts the watermark of {stream} anew")));
        let [before, after] = [old, new].map(|it| uses(it, Access::Write));
        self.changes
            .extend(after.difference(&before).map(|stream| format!("begins to write {stream}")));
        for stream in before.difference(&after) {
            self.add_loss(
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
