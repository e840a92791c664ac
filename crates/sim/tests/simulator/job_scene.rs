//! A real worker on simulated nodes, with one job that reads the stream `events`. The test logs all records and ticks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tagline_batch::BatchBuilder;
use tagline_log::{
    Answer, CallId, Command, Event, Operation, PublishItem, Query, Session, ShardId, Tag,
};
use tagline_metadata::{AssignedTask, AssignedTasks, Catalog, Edit, Settings};
use tagline_sim::{ClientId, Program, Shape, ms};
use tagline_stream::{Definition, JobSpec, Time, Worker};

use crate::harness::Stage;

/// A worker, whose session the test makes calls on too.
struct Process {
    session: Session,
    worker: Worker,
    news: Option<AssignedTasks>,
    answers: BTreeMap<CallId, Answer>,
}

impl Program for Process {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        if let Some(duties) = self.news.take() {
            self.worker.assign(&mut self.session, &duties);
        }
        while let Some(event) = self.session.poll_event() {
            self.worker.handle_event(now, &mut self.session, &event);
            if let Event::Answered { call, result: Ok(answer) } = event {
                self.answers.insert(call, answer);
            }
        }
        self.worker.work(now, &mut self.session) || self.session.has_events()
    }
}

pub struct Scene {
    pub stage: Stage,
    pub job: Arc<tagline_metadata::Job>,
    process: ClientId<Process>,
    definition: Definition,
    claim: u64,
    /// The logged time when the job was started.
    pub start: Time,
}

impl Scene {
    /// The job has one partition, and no worker has its tasks yet.
    pub fn unassigned(definition: Definition, is_input_remote: bool) -> Self {
        let mut stage = Stage::new(Shape { nodes: 3, shards: 3, replicas: 3 }, None);
        let mut catalog = Catalog::founded("simulated", stage.topology(), Settings::default());
        let spec = JobSpec { partitions: Some(1), ..JobSpec::default() };
        let mut plan = definition.plan(&spec, &catalog).unwrap();
        let is_other = |shard: &ShardId| *shard != plan.tasks[0].home;
        let other = catalog.data_shards().into_iter().find(is_other).unwrap();
        for stream in plan.streams.iter_mut().filter(|it| it.name == "events" && is_input_remote) {
            stream.homes[0] = other;
        }
        let start =
            Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false };
        catalog.judge(&start).unwrap().iter().for_each(|change| catalog.apply(change));
        let job = catalog.jobs.values().next().unwrap().clone();
        let process = Self::launch(&mut stage, definition);
        let mut scene = Self { stage, job, process, definition, claim: 0, start: 0 };
        scene.start = scene.logged_time();
        scene
    }

    fn launch(stage: &mut Stage, definition: Definition) -> ClientId<Process> {
        stage.launch(|topology, seed| Process {
            session: Session::new(topology, seed),
            worker: Worker::new(&[definition]),
            news: None,
            answers: BTreeMap::new(),
        })
    }

    /// It takes two claims, since a task doubts one that is older than its news of the boot.
    pub fn assign(&mut self) {
        for _ in 0..2 {
            self.claim += 1;
            let tasks =
                self.job.tasks().map(|(task, _)| (task, AssignedTask::Run { claim: self.claim }));
            let (tasks, jobs) = (tasks.collect(), [(self.job.id, self.job.clone())].into());
            let duties = AssignedTasks {
                tasks,
                jobs,
                asked_at: self.stage.now(),
                ..AssignedTasks::default()
            };
            self.stage.client(self.process).news = Some(duties);
            self.stage.run_for(ms(1000));
        }
    }

    /// The new one has no tasks.
    pub fn replace_worker(&mut self) {
        self.stage.kill(self.process);
        self.process = Self::launch(&mut self.stage, self.definition);
    }

    pub fn take_over(&mut self) {
        self.replace_worker();
        self.assign();
    }

    pub fn tag(&self, stream: &str) -> Tag {
        self.job.tag(stream, 0).unwrap()
    }

    pub fn call(&mut self, stream: &str, operation: impl Into<Operation>) -> Answer {
        self.call_on(self.tag(stream).anchor(), operation)
    }

    pub fn call_on(&mut self, shard: ShardId, operation: impl Into<Operation>) -> Answer {
        let process = self.process;
        let call = self.stage.client(process).session.call(shard, operation);
        self.stage.wait_for("an answer", |it| it.client(process).answers.contains_key(&call));
        self.stage.client(process).answers[&call].clone()
    }

    pub fn logged_time(&mut self) -> Time {
        let Answer::Time(time) = self.call("events", Query::Time) else { panic!("no time") };
        time as Time
    }

    pub fn send(&mut self, time: Time) {
        self.send_on(self.tag("events").anchor(), time);
    }

    pub fn send_on(&mut self, shard: ShardId, time: Time) {
        let (mut batch, mut data) = (BatchBuilder::default(), Vec::new());
        batch.push(time, None, Some(time.to_string().as_bytes()));
        batch.finish(None, &mut data);
        let item = PublishItem::new(self.tag("events"), 1, None, data.into());
        let answer = self.call_on(shard, Command::Publish(vec![item]));
        assert!(matches!(&answer, Answer::Published(it) if it[0].is_ok()), "{answer:?}");
    }
}
