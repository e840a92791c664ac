//! The real [`Controller`] for one term of the control shard, driven as a node's agent drives it.
//!
//! It fences the catalog's writer, reads the catalog, runs the real [`CatalogSearch`] if the shard has been
//! recovered, and from then on saves what the controller drafts, and sees its moves and policies through.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_controller::{CatalogSearch, Controller};
use tagline_log::protocol::{self as log, NodeQuery};
use tagline_log::{
    Answer, CallId, Command, Event, Failure, Move, NodeId, ReadKey, ReadSpec, Record, Session,
    ShardId, Topology, WriterId, WriterKey, WriterSpec,
};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::ticker::{self, Ticker};
use tagline_metadata::{CATALOG_TAG, Catalog, Settings};

pub(super) struct Office {
    pub term: u64,
    /// Set once it has taken over.
    pub controller: Option<Controller>,
    /// Whether its writer has been fenced.
    pub has_ended: bool,
    node: NodeId,
    process_id: u64,
    writer: WriterKey,
    inherited: Catalog,
    read: Option<ReadKey>,
    search: Option<CatalogSearch>,
    calls: BTreeMap<CallId, Call>,
    begun_moves: BTreeSet<u64>,
    ticker: Ticker,
    next_tick: Duration,
    next_round: Duration,
}

enum Call {
    Survey,
    /// A question of the search, which is repeated until that time.
    Search(NodeId, Box<Request>, Duration),
    Policy(ShardId),
    /// The new home's policy, which goes first.
    BeforeMove(u64, Move),
    Move(u64, Move),
    Ticker(ticker::Call),
}

impl Office {
    pub fn take(session: &mut Session, node: NodeId, process_id: u64, term: u64) -> Self {
        let (id, home) = (WriterId::CONTROL, ShardId::CONTROL);
        Self {
            term,
            controller: None,
            has_ended: false,
            node,
            process_id,
            writer: session.open_writer(WriterSpec { id, home, claim: term, reserved: true }),
            inherited: Catalog::default(),
            read: None,
            search: None,
            calls: BTreeMap::new(),
            begun_moves: BTreeSet::new(),
            ticker: Ticker::default(),
            next_tick: Duration::ZERO,
            next_round: Duration::ZERO,
        }
    }

    pub fn leave(self, session: &mut Session) {
        session.close_writer(self.writer);
        self.read.into_iter().for_each(|read| session.close_read(read));
        self.calls.into_keys().for_each(|call| session.cancel(call));
    }

    pub fn handle_event(&mut self, now: Duration, session: &mut Session, event: Event) {
        match event {
            Event::Opened { writer, fence } if writer == self.writer => match fence.last {
                Some(last) => {
                    let spec =
                        ReadSpec { through: Some(last.stamp), ..ReadSpec::new([CATALOG_TAG]) };
                    self.read = Some(session.read(spec));
                }
                None => {
                    self.inherited =
                        Catalog::founded("simulated", session.topology(), Settings::default());
                    self.survey(session);
                }
            },
            Event::Saved { writer, numbers, .. } if writer == self.writer => {
                let controller = self.controller.as_mut().expect("it has drafted these");
                numbers.for_each(|_| controller.handle_saved());
            }
            Event::Ended { writer, .. } if writer == self.writer => self.has_ended = true,
            Event::Told { call, reply } => self.handle_reply(now, session, call, reply),
            Event::Answered { call, result } => self.handle_answer(now, session, call, result),
            _ => {}
        }
    }

    /// `topology` is that of its node.
    pub fn advance(&mut self, now: Duration, session: &mut Session, topology: &Topology) {
        while let Some(read) = self.read
            && let Some(batch) = session.take(read).expect("nobody trims the catalog")
        {
            for slice in batch.slices {
                let entry = self.inherited.decode_next(&slice.data);
                self.inherited.follow(entry.expect("a controller wrote it"));
            }
            if batch.ended {
                session.close_read(read);
                self.read = None;
                self.survey(session);
            }
        }
        if let Some(search) = &mut self.search {
            while let Some((node, request, wait)) = search.poll_question() {
                let call = session.ask(node, encode(&request));
                self.calls.insert(call, Call::Search(node, request.into(), now + wait));
            }
            let is_overdue = |it: &Call| matches!(*it, Call::Search(.., until) if until <= now);
            self.calls.extract_if(.., |_, it| is_overdue(it)).for_each(|it| session.cancel(it.0));
        }
        if let Some(search) = self.search.take_if(|_| self.calls.is_empty()) {
            let (catalog, branch) = search.finish(topology);
            self.begin(now, catalog, Some(branch));
        }
        self.govern(now, session);
    }

    fn survey(&mut self, session: &mut Session) {
        self.calls.insert(session.inquire(self.node, NodeQuery::Survey), Call::Survey);
    }

    fn begin(&mut self, now: Duration, catalog: Catalog, recovery: Option<u64>) {
        let controller = self.controller.insert(Controller::new(now, catalog));
        recovery.into_iter().for_each(|branch| controller.branch_after_recovery(branch));
        controller.branch(self.process_id);
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        session: &mut Session,
        call: CallId,
        reply: Option<log::Reply>,
    ) {
        match (self.calls.remove(&call), reply) {
            (Some(Call::Survey), Some(log::Reply::Survey(survey))) => {
                session.learn(&survey.topology);
                self.search = CatalogSearch::begin(*survey, &self.inherited);
                if self.search.is_none() {
                    self.begin(now, self.inherited.clone(), None);
                }
            }
            (Some(Call::Survey), _) => self.survey(session),
            (Some(Call::Search(..)), Some(log::Reply::Owner(Some(body)))) => {
                if let Some(Reply::Catalog { catalog, .. }) = decode(&body)
                    && self.search.as_mut().is_some_and(|it| it.handle_answer(&catalog))
                {
                    session.learn(&catalog.topology());
                }
            }
            (Some(Call::Search(node, request, until)), _) => {
                let call = session.ask(node, encode(&*request));
                self.calls.insert(call, Call::Search(node, request, until));
            }
            _ => {}
        }
    }

    fn handle_answer(
        &mut self,
        now: Duration,
        session: &mut Session,
        call: CallId,
        result: Result<Answer, Failure>,
    ) {
        let (Some(call), Some(controller)) = (self.calls.remove(&call), &mut self.controller)
        else {
            return;
        };
        match call {
            Call::Policy(shard) => controller.handle_enforced(shard, result.map(drop)),
            Call::Move(number, _) if result != Err(Failure::Unknown) => {
                controller.handle_moved(now, number, result.is_ok())
            }
            Call::BeforeMove(number, what) | Call::Move(number, what) => {
                self.calls.insert(session.relocate(what.clone()), Call::Move(number, what));
            }
            Call::Ticker(call) => self.ticker.handle_answer(call, result),
            Call::Survey | Call::Search(..) => unreachable!("these are put to nodes, not shards"),
        }
    }

    fn govern(&mut self, now: Duration, session: &mut Session) {
        let Some(controller) = &mut self.controller else { return };
        if now >= self.next_tick {
            self.next_tick = now + tagline_controller::TICK;
            controller.handle_tick(now);
        }
        let catalog = controller.catalog();
        if now >= self.next_round {
            self.next_round = now + ticker::PERIOD;
            self.ticker.handle_tick(catalog);
        }
        while let Some((call, command)) = self.ticker.poll_call() {
            self.calls.insert(session.call(call.shard, command), Call::Ticker(call));
        }
        for (number, what) in catalog.moves().filter(|it| self.begun_moves.insert(it.0)) {
            let call = session.call(what.to, Command::Enforce(catalog.policy(what.to).into()));
            self.calls.insert(call, Call::BeforeMove(number, what.clone()));
        }
        while let Some((shard, policy)) = controller.poll_policy() {
            let call = session.call(shard, Command::Enforce(policy.into()));
            self.calls.insert(call, Call::Policy(shard));
        }
        while let Some(draft) = controller.poll_draft() {
            let record = Record::new().with(CATALOG_TAG, draft.data);
            self.has_ended |= session.append(self.writer, record).is_err();
        }
    }
}
