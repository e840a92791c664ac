//! Where a job's definition starts: its parameters and its sources.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use super::graph::{Graph, Outlet, Pairing};
use crate::time::Clock;
use crate::{PlanError, Reject, Source, Stream};

/// A job's parameters, as given on the command line.
pub type Params = BTreeMap<String, String>;

/// A kind of job: a name, and a function that says what such a job does.
///
/// The function is run when the job is planned and again for every task, so it must build the
/// same thing from the same parameters, and do nothing else.
#[derive(Clone, Copy, Debug)]
pub struct Definition {
    kind: &'static str,
    define: fn(&mut Job),
}

impl Definition {
    /// The kind of job that is started by this name.
    pub const fn new(kind: &'static str, define: fn(&mut Job)) -> Self {
        Self { kind, define }
    }

    /// Its name.
    pub fn kind(&self) -> &'static str {
        self.kind
    }

    pub(crate) fn build(&self, params: &Params) -> Result<Graph, PlanError> {
        let mut job = Job {
            graph: Rc::default(),
            rejects: Outlet::new(),
            params: params.clone(),
            known: Vec::new(),
            error: None,
        };
        (self.define)(&mut job);
        let interval = job.duration("marker-interval", Duration::ZERO);
        let history = job.duration("history", Duration::ZERO);
        if let Some(name) = params.keys().find(|&name| !job.known.contains(name)) {
            return Err(PlanError::UnknownParameter { name: name.clone(), known: job.known });
        }
        let marker_interval = Some(interval).filter(|it| !it.is_zero());
        job.error.map_or_else(|| Ok(Graph { marker_interval, history, ..job.graph.take() }), Err)
    }
}

/// A job while it is being defined.
///
/// Every job has the parameter `marker-interval`. If it is set, tasks commit at that interval
/// instead of as soon as they have output, which trades latency for fewer, larger markers.
/// It also has `history`: how long its markers are kept beyond need, for [`inspect`](crate::inspect).
pub struct Job {
    graph: Rc<RefCell<Graph>>,
    rejects: Outlet<Reject>,
    params: Params,
    /// The parameters that were asked for.
    known: Vec<String>,
    error: Option<PlanError>,
}

impl Job {
    /// The value of `--param name=...`. If it does not parse, the job is refused.
    pub fn param<T: FromStr<Err: Display>>(&mut self, name: &str, default: T) -> T {
        self.known.push(name.into());
        let Some(text) = self.params.get(name) else { return default };
        text.parse().unwrap_or_else(|error: T::Err| {
            let (name, value, reason) = (name.into(), text.clone(), error.to_string());
            self.error.get_or_insert(PlanError::BadParameter { name, value, reason });
            default
        })
    }

    /// A parameter that is written like `250ms` or `10m`.
    pub fn duration(&mut self, name: &str, default: Duration) -> Duration {
        self.param(name, humantime::Duration::from(default)).into()
    }

    /// The events of a stream. It is created when the job starts, if it does not exist.
    pub fn read<T: 'static>(&mut self, source: Source<T>) -> Stream<T> {
        let (clock, inlet) = (Clock::behind(Vec::new()), self.graph.borrow().inlets.len());
        let events = Stream::new(self.graph.clone(), clock.clone(), vec![inlet]);
        let inlet = source.into_inlet(clock, events.outlet.clone(), self.rejects.clone());
        self.graph.borrow_mut().inlets.push(inlet);
        events
    }

    /// The records of all sources that could not be decoded. A job that does not take them stops
    /// at such a record, and shows it in `tagline status`.
    pub fn rejects(&mut self) -> Stream<Reject> {
        let timeless = Stream::new(self.graph.clone(), Clock::least(Vec::new()), Vec::new());
        Stream { outlet: self.rejects.clone(), ..timeless }
    }

    /// Bounds the state that waits for event time in a join of two streams that the job has read.
    ///
    /// While a partition's state is over `state_bytes`, and one stream's watermark there is over a
    /// minute beyond all that has come from the other, the one that leads is left in the log. So a
    /// silent partition costs disk instead of memory. The one that lags is always read. A stream
    /// that has once waited keeps its own order, but no longer the log's order with other streams.
    pub fn pace(&mut self, streams: [&str; 2], state_bytes: u64) {
        let mut graph = self.graph.borrow_mut();
        let inlet = |stream| graph.inlets.iter().position(|it| it.stream == stream);
        let inlets = streams.map(|it| inlet(it).expect("a stream is read before it is paced"));
        graph.pairings.push(Pairing { inlets, state_bytes });
    }

    /// Names the job's tasks: first those that read its sources, then those after each shuffle.
    pub fn name_stages<const N: usize>(&mut self, names: [&str; N]) {
        self.graph.borrow_mut().stage_names = names.map(String::from).into();
    }
}
