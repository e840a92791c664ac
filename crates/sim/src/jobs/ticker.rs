//! The real [`Ticker`], as a client that meets the same faults as any other.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{CallId, Event, Session};
use tagline_metadata::Catalog;
use tagline_metadata::ticker::{Call, PERIOD, Ticker};

use super::Deployment;
use crate::{ClientId, Program, World};

pub(super) struct TickerProcess {
    session: Session,
    pub catalog: Catalog,
    ticker: Ticker,
    calls: BTreeMap<CallId, Call>,
    next_round: Duration,
    /// Meanwhile it starts no round, so age stands still.
    pub is_held: bool,
}

impl Deployment {
    /// Lets the job's state age. If its partitions move, the ticker needs the new catalog.
    pub(super) fn start_ticker(&self, world: &mut World) -> ClientId<TickerProcess> {
        world.launch(|topology, seed| TickerProcess {
            session: Session::new(topology, seed),
            catalog: self.catalog.clone(),
            ticker: Ticker::default(),
            calls: BTreeMap::new(),
            next_round: Duration::ZERO,
            is_held: false,
        })
    }
}

impl Program for TickerProcess {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, result } = event {
                self.ticker
                    .handle_answer(self.calls.remove(&call).expect("it was made here"), result);
            }
        }
        if now >= self.next_round && !self.is_held {
            self.next_round = now + PERIOD;
            self.ticker.handle_tick(&self.catalog);
        }
        while let Some((call, command)) = self.ticker.poll_call() {
            self.calls.insert(self.session.call(call.shard, command), call);
        }
        false
    }
}
