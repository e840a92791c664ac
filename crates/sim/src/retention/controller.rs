//! The real [`Controller`], with an administrator who asks it for one edit at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_controller::{Asker, Controller};
use tagline_log::{
    CallId, Command, Event, Failure, Record, Session, ShardId, Topology, WriterId, WriterKey,
    WriterSpec,
};
use tagline_metadata::protocol::Reply;
use tagline_metadata::{CATALOG_TAG, Catalog, Edit};

use crate::Program;

/// An edit as the administrator saw it.
pub(super) struct Edited {
    pub asked: Duration,
    /// When it was confirmed, and the catalog at that time.
    pub confirmed: Option<(Duration, Catalog)>,
    edit: Edit,
}

pub(super) struct Administered {
    pub edits: Vec<Edited>,
    session: Session,
    controller: Controller,
    writer: WriterKey,
    unsaved: usize,
    policies: BTreeMap<CallId, ShardId>,
    /// The number of each move that it has taken up.
    moves: BTreeMap<CallId, u64>,
}

impl Administered {
    pub fn new(topology: Topology, seed: u64, first: Catalog) -> Self {
        let mut session = Session::new(topology, seed);
        let (id, home) = (WriterId::CONTROL, ShardId::CONTROL);
        let writer = session.open_writer(WriterSpec { id, home, claim: 1, reserved: true });
        let controller = Controller::new(Duration::ZERO, first);
        Self {
            edits: Vec::new(),
            session,
            controller,
            writer,
            unsaved: 0,
            policies: BTreeMap::new(),
            moves: BTreeMap::new(),
        }
    }

    pub fn catalog(&self) -> &Catalog {
        self.controller.catalog()
    }

    pub fn is_settled(&self) -> bool {
        self.edits.last().is_none_or(|last| last.confirmed.is_some())
    }

    pub fn edit(&mut self, now: Duration, edit: Edit) {
        self.edits.push(Edited { asked: now, confirmed: None, edit });
        self.ask(now);
    }

    /// Starts a new controller from the saved catalog, if all is saved. The old one's policies may
    /// still arrive.
    pub fn replace(&mut self, now: Duration) -> bool {
        if self.unsaved == 0 {
            self.controller = Controller::new(now, self.catalog().clone());
            self.policies.clear();
            self.ask(now);
        }
        self.unsaved == 0
    }

    fn ask(&mut self, now: Duration) {
        let token = self.edits.len() as u64;
        if let Some(last) = self.edits.last().filter(|last| last.confirmed.is_none()) {
            self.controller.handle_edit(now, Asker(token), token, &last.edit);
        }
    }
}

impl Program for Administered {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, is_tick: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Saved { numbers, .. } => numbers.for_each(|_| {
                    self.unsaved -= 1;
                    self.controller.handle_saved();
                }),
                Event::Answered { call, result } => {
                    if let Some(shard) = self.policies.remove(&call) {
                        self.controller.handle_enforced(shard, result.map(drop));
                    } else if let Some(&number) = self.moves.get(&call) {
                        match result {
                            Err(Failure::Unknown) => _ = self.moves.remove(&call),
                            ended => self.controller.handle_moved(now, number, ended.is_ok()),
                        }
                    }
                }
                _ => {}
            }
        }
        if is_tick {
            self.controller.handle_tick(now);
        }
        while let Some((_, reply)) = self.controller.poll_reply() {
            let Reply::Edited(verdict) = reply else {
                self.ask(now);
                break;
            };
            verdict.expect("it asks only for what the catalog allows");
            let confirmed = Some((now, self.catalog().clone()));
            self.edits.last_mut().expect("it has asked").confirmed = confirmed;
        }
        while let Some((shard, policy)) = self.controller.poll_policy() {
            self.policies.insert(self.session.call(shard, Command::Enforce(policy.into())), shard);
        }
        for (number, what) in self.controller.catalog().moves() {
            if !self.moves.values().any(|&it| it == number) {
                self.moves.insert(self.session.relocate(what.clone()), number);
            }
        }
        while let Some(draft) = self.controller.poll_draft() {
            let record = Record::new().with(CATALOG_TAG, draft.data);
            self.session.append(self.writer, record).expect("no other controller fences it");
            self.unsaved += 1;
        }
        false
    }
}
