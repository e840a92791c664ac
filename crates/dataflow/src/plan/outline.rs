//! A job's stages and what joins them, for anyone who has its plan and none of its code.

use serde::{Deserialize, Serialize};
use tagline_metadata::{Access, Job};
use tagline_state::encoding::take;
use tagline_state::schema::facts::state_names;

use crate::evolution::{inputs, outputs};
use crate::graph::Graph;
use crate::plan::Layout;

/// A job as a picture would show it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// Upstream first. A stage's tasks are named after it.
    pub stages: Vec<StageOutline>,
    /// For each shuffle, the stage that sends and the one that receives.
    pub shuffles: Vec<(usize, usize)>,
}

/// Everything in a job that lies the same number of shuffles from its sources.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageOutline {
    /// Its name.
    pub name: String,
    /// The streams that it reads.
    pub reads: Vec<String>,
    /// The streams that it writes.
    pub writes: Vec<String>,
    /// The names of its state.
    pub stores: Vec<String>,
}

impl Outline {
    /// The outline of a job that this library planned, or of a connector. That of any other is empty.
    pub fn of(job: &Job) -> Self {
        if job.plan.connector.is_some() {
            let [reads, writes] = [Access::Read, Access::Write].map(|access| {
                let used = job.plan.streams.iter().filter(|it| it.access == access);
                used.map(|it| it.name.clone()).collect()
            });
            let stage = StageOutline { name: "copy".into(), reads, writes, stores: Vec::new() };
            return Self { stages: vec![stage], shuffles: Vec::new() };
        }
        let Ok(Layout { mut outline, .. }) = take(&mut &job.plan.layout[..]) else {
            return Self::default();
        };
        let (inputs, outputs) = (inputs(&job.plan.release), outputs(&job.plan.release));
        for (number, StageOutline { reads, writes, .. }) in outline.stages.iter_mut().enumerate() {
            let written = outputs.iter().filter(|it| it.1.contains(&number)).map(|it| it.0);
            add_missing(reads, inputs.iter().filter(|_| number == 0));
            add_missing(writes, written);
        }
        if !job.schema_history.is_empty() {
            for (number, stage) in outline.stages.iter_mut().enumerate() {
                stage.stores = state_names(&job.plan.release.shape, number);
            }
        }
        outline
    }

    /// The outline of a job that is made of this.
    pub fn draw(graph: &Graph) -> Self {
        let stage = |number: usize| {
            let default = if number == 0 { "read".into() } else { format!("stage{number}") };
            let inlets = graph.inlets.iter().filter(|_| number == 0);
            let stores = graph.stores.iter().filter(|store| store.stage == number);
            StageOutline {
                name: graph.stage_names.get(number).cloned().unwrap_or(default),
                reads: inlets.map(|inlet| inlet.stream.clone()).collect(),
                writes: graph.written_by(number).map(String::from).collect(),
                stores: stores.map(|store| store.name.clone()).collect(),
            }
        };
        let shuffles = graph.shuffles.iter().map(|it| (it.from, it.to)).collect();
        Self { stages: (0..graph.stages()).map(stage).collect(), shuffles }
    }
}

fn add_missing<'a>(names: &mut Vec<String>, all: impl Iterator<Item = &'a &'a str>) {
    let missing = Vec::from_iter(all.map(|&it| it.to_owned()).filter(|it| !names.contains(it)));
    names.extend(missing);
}
