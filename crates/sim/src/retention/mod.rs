//! Retention and deletion under faults, with the real controller and the real trimmers.
//!
//! An administrator keeps changing limits, deleting streams and making them again, and starting
//! and removing a job. Besides the usual faults, nodes stop hearing of the catalog for a while, and
//! a writer goes on with every stream and task that it has ever heard of.

pub(crate) mod agent;
mod check;
pub(crate) mod compaction;
mod controller;
mod writer;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tagline_log::{NodeId, Role};
use tagline_metadata::{
    Access, Catalog, CodeVersion, Edit, Limit, Plan, Priority, Release, Settings, StreamUse,
    TaskPlan,
};

use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, ClientId, World, ms};
use agent::Agent;
use controller::Administered;
use writer::{RECORD_BYTES, StaleWriter};

const STREAMS: [&str; 2] = ["orders", "refunds"];
const JOB: &str = "copy";
const OUTPUT: &str = "copies";
/// A limit on a whole stream, which some reach and some do not.
const STREAM_BYTES: u64 = 30 * RECORD_BYTES;

struct Run {
    controller: ClientId<Administered>,
    writer: ClientId<StaleWriter>,
    agents: Vec<(NodeId, ClientId<Agent>)>,
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let first = Catalog::founded("simulated", world.topology(), Settings::default());
    let run = Run {
        controller: world.launch(|topology, seed| Administered::new(topology, seed, first)),
        writer: world.launch(StaleWriter::new),
        agents: world.nodes().map(|node| (node, world.embed(node, Agent::new))).collect(),
    };
    let mut nemesis = Nemesis::new(world);
    if world.rng.random() {
        nemesis.go_easy(world);
    }
    let end = ms(world.rng.random_range(5000..10_000));
    while world.now() < end {
        nemesis.torment(world);
        run.meddle(world);
        tell_agents(&run.agents, world);
    }
    nemesis.calm_down(world)?;
    expect(world, "every edit and write to be answered", |world| {
        world.client(run.controller).is_settled() && world.client(run.writer).is_settled()
    })?;
    // The limits that are in force at the end must be met.
    let (mut quiet_from, mut kept, mut is_within) = (world.now(), None, false);
    let catalog = world.client(run.controller).catalog().clone();
    let mut next_look = world.now();
    expect(world, "every stream to come within its limits", |world| {
        if world.now() >= next_look && world.client(run.writer).is_settled() {
            next_look = world.now() + ms(100);
            tell_agents(&run.agents, world);
            kept = world.client(run.writer).survey(&catalog);
            is_within = kept.as_ref().is_some_and(|kept| check::is_within_limits(&catalog, kept));
        }
        if !is_within {
            quiet_from = world.now();
        }
        // An agent that is out of date must have had time to do harm.
        world.now() >= quiet_from + ms(2500)
    })?;
    let edits = std::mem::take(&mut world.client(run.controller).edits);
    let writes = std::mem::take(&mut world.client(run.writer).writes);
    let evidence = check::Evidence { edits, writes, kept: kept.expect("it was within its limits") };
    evidence.tally(&mut world.trace.coverage);
    Ok(evidence.judge())
}

impl Run {
    fn meddle(&self, world: &mut World) {
        let (now, catalog) = (world.now(), world.client(self.controller).catalog().clone());
        if world.client(self.controller).is_settled() && world.rng.random_bool(0.05) {
            let edit = random_edit(world, &catalog);
            world.mark(self.controller, "edit", format_args!("{edit:?}"));
            world.client(self.controller).edit(now, edit);
        }
        if world.rng.random_bool(0.01) && world.client(self.controller).replace(now) {
            world.mark(self.controller, "fault: controller replaced", "");
        }
        if world.rng.random_bool(0.01) {
            let &(_, agent) = self.agents.choose(&mut world.rng).expect("there are nodes");
            world.mark(agent, "fault: no news of the catalog", "");
            world.client(agent).deaf_until = now + world.up_to(ms(2500));
        }
        if world.rng.random_bool(0.7) {
            world.client(self.writer).write(now, &catalog);
        }
    }
}

/// An agent that is paused meanwhile acts on this when it wakes.
fn tell_agents(agents: &[(NodeId, ClientId<Agent>)], world: &mut World) {
    for &(node, agent) in agents {
        let replicas = world.node(node).into_iter().flat_map(|it| it.status().replicas);
        world.client(agent).led = replicas.filter(|it| it.role == Role::Leader).collect();
    }
}

fn random_edit(world: &mut World, catalog: &Catalog) -> Edit {
    let rng = &mut world.rng;
    let name = STREAMS.choose(rng).expect("there are names").to_string();
    let limits = match rng.random_range(0..4) {
        0 => vec![Limit::Ms(Some(100)), Limit::StreamBytes(None)],
        1 => vec![Limit::Ms(None), Limit::StreamBytes(Some(STREAM_BYTES))],
        _ => vec![Limit::Ms(None), Limit::StreamBytes(None)],
    };
    match (catalog.stream(&name), rng.random_range(0..10)) {
        (None, _) => Edit::CreateStream { name, partitions: Some(rng.random_range(1..4)), limits },
        (Some(_), 0) => Edit::DeleteStream(name),
        (Some(stream), 1) => Edit::GrowStream { name, partitions: stream.partitions() + 1 },
        (_, 2 | 3) if catalog.job(JOB).is_some() => Edit::RemoveJob(JOB.into()),
        (_, 2 | 3) => start_job(catalog),
        _ => Edit::LimitStream(name, limits),
    }
}

/// No worker runs the job. The writer poses as its task.
fn start_job(catalog: &Catalog) -> Edit {
    let (homes, access, priority) = (catalog.spread(2), Access::Write, Priority::Normal);
    let task = TaskPlan {
        name: "only".into(),
        home: homes[1],
        weight: 1,
        partitions: Vec::new(),
        streams: Vec::new(),
        shuffles: Vec::new(),
    };
    let plan = Plan {
        name: JOB.into(),
        release: Release { code: CodeVersion::first(JOB), ..Release::default() },
        streams: vec![StreamUse { name: OUTPUT.into(), access, homes, priority }],
        spaces: 1,
        tasks: vec![task],
        ..Plan::default()
    };
    Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: true }
}
