//! Driving a node's [`Dispatcher`], which asks the tasks that have the keys.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tagline_dataflow::inspect::{FindKeyNormalizer, KeyNormalizer};
use tagline_dataflow::lookup::{Dispatcher, Output, Round, Target};
use tagline_log::{NodeId, ShardId, Stamp};
use tagline_metadata::protocol::{self, decode, encode};
use tagline_metadata::{Job, JobId, LookupReply, LookupRequest, LookupSubject, TaskId};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use super::copies::normalize;
use super::ends::EndFinder;
use super::{LookupCall, Lookups, Reply, Request};
use crate::Problem;

/// Users choose the names of processes, so what is known of them is dropped beyond this many.
const MAX_TARGETS: usize = 1024;

struct OpenLookup {
    reply: Reply,
    /// Told once if one of its tasks is overdue.
    alarm: Option<oneshot::Sender<()>>,
}

type KnownTarget = (Rc<Target>, Option<KeyNormalizer>);
type RoundUnderWay = LocalBoxFuture<'static, (Round, Option<Vec<Stamp>>)>;

pub(super) struct Driver {
    lookups: Lookups,
    node: NodeId,
    find_normalizer: FindKeyNormalizer,
    dispatcher: Dispatcher<OpenLookup, oneshot::Sender<Bytes>>,
    targets: BTreeMap<(JobId, LookupSubject), KnownTarget>,
    finder: Rc<EndFinder>,
    rounds: FuturesUnordered<RoundUnderWay>,
    start: Instant,
}

impl Driver {
    pub fn new(lookups: Lookups, node: NodeId, find_normalizer: FindKeyNormalizer) -> Self {
        Self {
            finder: EndFinder::new(lookups.client.clone()),
            lookups,
            node,
            find_normalizer,
            dispatcher: Dispatcher::new(rand::random()),
            targets: BTreeMap::new(),
            rounds: FuturesUnordered::new(),
            start: Instant::now(),
        }
    }

    pub async fn run(
        mut self,
        mut requests: mpsc::UnboundedReceiver<(Request, oneshot::Sender<()>)>,
        mut calls: mpsc::Receiver<LookupCall>,
    ) {
        let mut alarm = pin!(sleep_until(self.start));
        loop {
            tokio::select! {
                biased;
                call = calls.recv() => match call {
                    Some(call) => self.handle_call(call),
                    None => return,
                },
                Some((round, ends)) = self.rounds.next() => {
                    self.dispatcher.handle_ends(self.start.elapsed(), round, ends);
                }
                Some((request, alarm)) = requests.recv() => self.look_up(request, alarm),
                () = &mut alarm => {}
            }
            // What has come together goes on together.
            while let Some(Some((round, ends))) = self.rounds.next().now_or_never() {
                self.dispatcher.handle_ends(self.start.elapsed(), round, ends);
            }
            while let Ok((request, alarm)) = requests.try_recv() {
                self.look_up(request, alarm);
            }
            self.advance();
            let next = self.start + self.dispatcher.next_alarm();
            if alarm.deadline() != next {
                alarm.as_mut().reset(next);
            }
        }
    }

    fn look_up(
        &mut self,
        Request { job, subject, key, reply }: Request,
        alarm: oneshot::Sender<()>,
    ) {
        let found = self.target(&job, subject);
        match found.and_then(|(target, it)| Ok((target.clone(), normalize(it, key)?))) {
            Ok((target, key)) => {
                let lookup = OpenLookup { reply, alarm: Some(alarm) };
                self.dispatcher.look_up(self.start.elapsed(), target, &key, lookup);
            }
            Err(problem) => drop(reply.send(Err(problem))),
        }
    }

    fn target(&mut self, job: &Arc<Job>, subject: LookupSubject) -> Result<&KnownTarget, Problem> {
        let name = (job.id, subject);
        if !self.targets.get(&name).is_some_and(|it| Arc::ptr_eq(it.0.job(), job)) {
            if self.targets.len() >= MAX_TARGETS {
                self.targets.clear();
            }
            let normalizer = match &name.1 {
                LookupSubject::Table(table) => (self.find_normalizer)(job, table),
                LookupSubject::Process(_) => None,
            };
            let target = Rc::new(Target::new(job, name.1.clone())?);
            self.targets.insert(name.clone(), (target, normalizer));
        }
        Ok(&self.targets[&name])
    }

    fn handle_call(&mut self, LookupCall { connection, body, reply }: LookupCall) {
        let Some(protocol::Request::Lookup(request)) = decode(&body) else {
            return drop(reply.send(encode(&protocol::Reply::Unreadable)));
        };
        match request {
            LookupRequest::Poll { tasks, answers } => {
                self.dispatcher.handle_poll(
                    self.start.elapsed(),
                    (connection, reply),
                    tasks,
                    answers,
                );
            }
            LookupRequest::Summon(node, tasks) => {
                self.dispatcher.handle_summons(node, &tasks);
                drop(reply.send(encode(&protocol::Reply::Noted)));
            }
            LookupRequest::Get { .. } if body.len() > protocol::MAX_REQUEST_BYTES => {
                let refusal = LookupReply::Result(Err("the key has over a mebibyte".into()));
                drop(reply.send(encode(&protocol::Reply::Lookup(refusal))));
            }
            LookupRequest::Get { job, subject, key } => {
                let lookups = self.lookups.clone();
                spawn_local(async move {
                    let result = lookups.get(&job, &subject, &key).await.map_err(|it| it.1);
                    drop(reply.send(encode(&protocol::Reply::Lookup(LookupReply::Result(result)))));
                });
            }
        }
    }

    fn advance(&mut self) {
        let now = self.start.elapsed();
        if self.dispatcher.is_review_due(now) {
            let catalog = self.lookups.catalog.borrow().clone();
            self.dispatcher.review(now, |lookup, target, is_overdue| {
                let is_table = matches!(target.subject(), LookupSubject::Table(_));
                lookup.alarm.take_if(|_| is_overdue && is_table).map(|alarm| alarm.send(()));
                let is_current = |job: &Arc<Job>| job.running && job.has_tasks_of(target.job());
                !lookup.reply.is_closed()
                    && catalog
                        .job(&target.job().plan.name)
                        .is_some_and(|job| Arc::ptr_eq(job, target.job()) || is_current(job))
            });
        }
        let rounds = self.dispatcher.poll_rounds(now);
        if !rounds.is_empty() {
            let asked =
                self.finder.ask(rounds.iter().flat_map(|it| &it.changelogs).copied().collect());
            self.rounds.extend(rounds.into_iter().map(|round| {
                let ends = asked.clone().ends(round.changelogs.clone());
                async move { (round, ends.await) }.boxed_local()
            }));
        }
        while let Some(output) = self.dispatcher.poll_output(now) {
            match output {
                Output::Result(lookup, result) => {
                    drop(lookup.reply.send(result.map_err(Into::into)))
                }
                Output::Reply(poll, batch) => {
                    drop(
                        poll.send(encode(&protocol::Reply::Lookup(LookupReply::Questions(batch)))),
                    );
                }
                Output::Summon(shard, tasks) => self.summon(shard, tasks),
            }
        }
    }

    fn summon(&self, shard: ShardId, tasks: Vec<TaskId>) {
        let summons = encode(&protocol::Request::Lookup(LookupRequest::Summon(self.node, tasks)));
        let client = self.lookups.client.clone();
        spawn_local(async move {
            let topology = client.topology().await;
            let holders = topology.shards.get(&shard).into_iter().flat_map(|it| it.holders());
            futures::future::join_all(holders.map(|node| client.ask(node, summons.clone()))).await;
        });
    }
}
