//! Lookups at every node, under all the faults of a job, and while it is rescaled and moved.
//!
//! Each node runs the real [`Dispatcher`], but finds where changelogs end by a query that commits. A result must be
//! no older than what the consumer had read when its lookup was made, and must be what the job's output shows for its position.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_dataflow::lookup::{Dispatcher, Output, Round, Target};
use tagline_log::protocol::{self as log, RequestId, Response};
use tagline_log::{Answer, CallId, Event, NodeId, Position, Query, Session, Stamp};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{LOOKUP_FORMAT, LookupReply, LookupRequest, LookupResult, LookupSubject};
use tagline_node::ConnectionId;

use super::growth::Grower;
use super::job::{Account, Entry};
use super::rescale::Rescaler;
use super::trial::{Manager, draw_setup};
use super::{Deployment, Setup};
use crate::check::{Verdict, require};
use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::{Breach, ClientContext, ClientId, Program, Promise, World, ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Wanted {
    /// An account, from the table after the shuffle.
    Account(u32),
    /// The same, from its process.
    Statement(u32),
    /// How many payments a partition has had. No node can tell which task has that.
    Seen(u32),
}

impl Wanted {
    /// The count that an entry shows for it, if any.
    fn count_in(self, entry: &Entry) -> Option<u64> {
        let payment = entry.noted.payment;
        match self {
            Self::Account(it) | Self::Statement(it) => {
                (payment.account == Some(it)).then_some(entry.count)
            }
            Self::Seen(it) => (payment.partition == it).then_some(entry.noted.seen + 1),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Lookup {
    wanted: Wanted,
    /// The highest count that the consumer had read when it was made.
    least: u64,
}

type Caller = (ConnectionId, RequestId);

/// A node's part in lookups.
struct LookupNode {
    id: NodeId,
    session: Session,
    dispatcher: Dispatcher<Lookup, Caller>,
    rounds: BTreeMap<u64, (Round, Vec<Option<Stamp>>)>,
    /// Each with its round, and the place of its changelog in that.
    calls: BTreeMap<CallId, (u64, usize)>,
    last_round: u64,
    replies: VecDeque<(Caller, Reply)>,
    results: Vec<(Lookup, LookupResult)>,
}

impl LookupNode {
    fn start(world: &mut World, id: NodeId) -> ClientId<Self> {
        world.embed(id, |topology, seed| {
            let (rounds, calls, last_round, replies, results) = Default::default();
            let (session, dispatcher) = (Session::new(topology, seed), Dispatcher::new(seed));
            Self { id, session, dispatcher, rounds, calls, last_round, replies, results }
        })
    }

    fn handle_answer(&mut self, now: Duration, (round, at): (u64, usize), answer: Option<Answer>) {
        let Some((_, ends)) = self.rounds.get_mut(&round) else { return };
        let info = if let Some(Answer::Tags(mut infos)) = answer { infos.pop() } else { None };
        let info = info.filter(|it| !it.is_retired());
        if let Some(info) = &info {
            let last = info.last.unwrap_or_default().stamp;
            ends[at] = ends[at].max(Some(last));
            if let Some(home) = info.moved_to {
                self.calls
                    .insert(self.session.call(home, Query::Describe(vec![info.tag])), (round, at));
            }
        }
        if info.is_none() || !self.calls.values().any(|it| it.0 == round) {
            let (round, ends) = self.rounds.remove(&round).expect("it was found");
            self.dispatcher.handle_ends(now, round, info.and(ends.into_iter().collect()));
        }
    }
}

impl Program for LookupNode {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, result } = event
                && let Some(place) = self.calls.remove(&call)
            {
                self.handle_answer(now, place, result.ok());
            }
        }
        if self.dispatcher.is_review_due(now) {
            self.dispatcher.review(now, |_, _, _| true);
        }
        for round in self.dispatcher.poll_rounds(now) {
            self.last_round += 1;
            for (at, &tag) in round.changelogs.iter().enumerate() {
                let call = self.session.call(tag.anchor(), Query::Describe(vec![tag]));
                self.calls.insert(call, (self.last_round, at));
            }
            let ends = vec![None; round.changelogs.len()];
            self.rounds.insert(self.last_round, (round, ends));
        }
        while let Some(output) = self.dispatcher.poll_output(now) {
            match output {
                Output::Result(lookup, result) => {
                    self.results.push((lookup, result.expect("the job has what is asked for")));
                }
                Output::Reply(caller, batch) => {
                    self.replies.push_back((caller, Reply::Lookup(LookupReply::Questions(batch))));
                }
                Output::Summon(shard, tasks) => {
                    let summons = encode(&Request::Lookup(LookupRequest::Summon(self.id, tasks)));
                    let placement = self.session.topology().shards.get(&shard).cloned();
                    for node in placement.iter().flat_map(|it| it.holders()) {
                        self.session.ask(node, summons.clone());
                    }
                }
            }
        }
        false
    }

    fn receive(&mut self, now: Duration, visit: ClientContext) {
        let ClientContext::Question(connection, id, body) = visit else { return };
        match decode(&body) {
            Some(Request::Lookup(LookupRequest::Poll { tasks, answers })) => {
                self.dispatcher.handle_poll(now, (connection.0, (connection, id)), tasks, answers);
            }
            Some(Request::Lookup(LookupRequest::Summon(node, tasks))) => {
                self.dispatcher.handle_summons(node, &tasks);
                self.replies.push_back(((connection, id), Reply::Noted));
            }
            _ => self.replies.push_back(((connection, id), Reply::Unreadable)),
        }
    }

    fn poll_reply(&mut self) -> Option<(ConnectionId, Response)> {
        let ((connection, id), reply) = self.replies.pop_front()?;
        Some((connection, Response::Reply(id, log::Reply::Owner(Some(encode(&reply))))))
    }
}

#[derive(Default)]
struct Askers {
    nodes: BTreeMap<NodeId, ClientId<LookupNode>>,
}

impl Askers {
    fn ask(&mut self, world: &mut World, deployment: &Deployment, wanted: Wanted) {
        for node in Vec::from_iter(world.topology().nodes.keys().copied()) {
            self.nodes.entry(node).or_insert_with(|| LookupNode::start(world, node));
        }
        let entries = world.client(deployment.consumer).output.entries.values();
        let least = entries.filter_map(|it| wanted.count_in(&it.0)).max().unwrap_or(0);
        let (subject, key) = match wanted {
            Wanted::Account(key) => (LookupSubject::Table("accounts".into()), key),
            Wanted::Statement(key) => (LookupSubject::Process("statements".into()), key),
            Wanted::Seen(key) => (LookupSubject::Table("seen".into()), key),
        };
        // A node's catalog may be any number of rescales behind.
        let former = deployment.former_jobs.iter().choose(&mut world.rng);
        let job = former.filter(|_| world.rng.random_ratio(1, 4)).unwrap_or(&deployment.job);
        let target = Rc::new(Target::new(job, subject).expect("the job has that"));
        let (node, now) =
            (*self.nodes.values().choose(&mut world.rng).expect("there are nodes"), world.now());
        world.client(node).dispatcher.look_up(
            now,
            target,
            &key.to_string(),
            Lookup { wanted, least },
        );
    }

    fn results(&self, world: &mut World) -> Vec<(Lookup, LookupResult)> {
        self.nodes.values().flat_map(|&node| world.client(node).results.clone()).collect()
    }
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    let mut nemesis = Nemesis::new(world);
    if world.rng.random() {
        nemesis.go_easy(world);
    }
    // With more ballast a commit could be staged, and its entries would follow its position.
    let setup = Setup { ballast_bytes: 20, ..draw_setup(world) };
    let mut deployment = Deployment::planned(world, setup, Some("answering"), |_| {});
    deployment.format = LOOKUP_FORMAT;
    if world.rng.random() {
        deployment.cramp_memory([0.0, 0.001][world.rng.random_range(0..2)]);
    }
    let (mut manager, mut grower) = (Manager::new(world, deployment), Grower::default());
    // A simulated worker's threads share their connections, by which a node tells real ones apart.
    manager.hangs_threads = false;
    let (is_growing, accounts) =
        (world.rng.random_ratio(1, 3), [3, 40, 400][world.rng.random_range(0..3)]);
    let rescaler = world.rng.random::<bool>().then(|| Rescaler::new(world, true));
    let mut askers = Askers::default();

    let end = ms(world.rng.random_range(3000..7000));
    while world.now() < end {
        nemesis.torment(world);
        manager.meddle(world);
        let deployment = &mut manager.deployment;
        if is_growing {
            let nodes = nemesis.operator.survivors(world).collect();
            grower.meddle(world, deployment, nodes);
        }
        rescaler.iter().for_each(|it| _ = it.meddle(world, deployment));
        let partition = world.rng.random_range(0..setup.partitions);
        for _ in 0..world.rng.random_range(0..4) {
            let account = world.rng.random_range(0..accounts);
            deployment.pay(world, partition, account);
        }
        let wanted = match world.rng.random_range(0..5) {
            0 => Wanted::Seen(world.rng.random_range(0..=setup.partitions)),
            1 => Wanted::Statement(world.rng.random_range(0..=accounts)),
            _ => Wanted::Account(world.rng.random_range(0..=accounts)),
        };
        askers.ask(world, deployment, wanted);
    }
    let mut deployment = manager.finish(world);
    nemesis.calm_down(world)?;
    grower.finish(world, &mut deployment)?;
    deployment.duties.keys().for_each(|&worker| deployment.brief(world, worker));
    deployment.finish_rescale(world)?;
    let payments = world.client(deployment.producer).sent.iter().map(Vec::len).sum();
    expect(world, "every payment's entry", |world| deployment.progress(world).0 >= payments)?;

    let entries =
        Vec::from_iter(world.client(deployment.consumer).output.entries.values().copied());
    let current = Deployment { former_jobs: Vec::new(), ..deployment.clone() };
    let mut results = askers.results(world);
    for (lookup, _) in results.iter().filter(|it| it.0.least > 0) {
        world.mark(deployment.consumer, "lookups: answered amid faults", format!("{lookup:?}"));
    }
    for wanted in
        [Wanted::Account(0), Wanted::Statement(0), Wanted::Seen(0), Wanted::Seen(u32::MAX)]
    {
        askers.nodes.values().for_each(|&node| world.client(node).results.clear());
        let mut next_try = Duration::ZERO;
        expect(world, &format!("a result for {wanted:?}"), |world| {
            if world.now() >= next_try {
                next_try = world.now() + ms(1000);
                askers.ask(world, &current, wanted);
            }
            askers.results(world).iter().any(|it| it.0.wanted == wanted)
        })?;
        results.extend(askers.results(world));
    }
    let verdict = results.iter().try_for_each(|(lookup, result)| judge(*lookup, result, &entries));
    let mut breaches = deployment.finish(world);
    breaches.extend(verdict.err().map(|story| Breach { promise: Promise::Lookups, story }));
    Ok(breaches)
}

fn judge(lookup: Lookup, result: &LookupResult, entries: &[(Entry, Position)]) -> Verdict {
    let Lookup { wanted, least } = lookup;
    let LookupResult::Found { json, position } = result else {
        require!(least == 0 && *result == LookupResult::NoEntry, "{lookup:?} gave {result:?}");
        return Ok(());
    };
    let (count, total) = match wanted {
        Wanted::Seen(_) => (json.parse().expect("it is a number"), None),
        _ => serde_json::from_str(json)
            .map(|it: Account| (it.count, Some(it.total)))
            .expect("it is one"),
    };
    require!(count >= least, "{lookup:?} gave the older {result:?}");
    let entry_of = |count| entries.iter().find(|it| wanted.count_in(&it.0) == Some(count));
    let Some((entry, committed_at)) = entry_of(count) else {
        return Err(format!("{lookup:?} gave {result:?}, which was never committed"));
    };
    if let Some(total) = total {
        let is_committed = total == entry.total && committed_at <= position;
        require!(is_committed, "{lookup:?} gave {result:?}, but {entry:?} is at {committed_at}");
    }
    if let (Wanted::Account(_), Some((next, at))) = (wanted, entry_of(count + 1)) {
        require!(at > position, "{lookup:?} gave {result:?}, without {next:?} at {at}");
    }
    Ok(())
}
