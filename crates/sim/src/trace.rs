//! What a run leaves behind: a fingerprint of every message, and a count of what happened.
//!
//! The product's own log lines serve as marks of its rare branches, so it needs no hooks for them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Debug, Write};
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;
use std::time::Duration;

use rustc_hash::FxHasher;
use serde::Serialize;
use tracing::dispatcher::{self, DefaultGuard, Dispatch};
use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::Endpoint;
use crate::world::Flows;

/// How much of a run is printed. It does not change the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Verbosity {
    /// Nothing.
    #[default]
    Quiet,
    /// Faults, and what the nodes log.
    Story,
    /// Every message as well.
    Messages,
}

/// How often each fault struck and each log line was written.
#[derive(Clone, Debug, Default)]
pub struct Coverage(BTreeMap<String, u64>);

impl Coverage {
    /// The sum over all marks that contain `words`.
    pub fn count(&self, words: &str) -> u64 {
        self.0.iter().filter(|(mark, _)| mark.contains(words)).map(|(_, count)| count).sum()
    }

    /// Adds another run's counts.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(mark, &count)| self.add(mark, count));
    }

    pub(crate) fn add(&mut self, mark: &str, count: u64) {
        *self.0.entry(mark.to_owned()).or_default() += count;
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(mark, count)| writeln!(f, "{count:>12}  {mark}"))
    }
}

thread_local! {
    /// The message and the other fields of each line logged on this thread and not yet collected.
    static LINES: RefCell<Vec<(String, String)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Trace {
    pub verbosity: Verbosity,
    pub coverage: Coverage,
    pub flows: Flows,
    hasher: FxHasher,
    scratch: Vec<u8>,
    _listening: DefaultGuard,
}

impl Trace {
    pub fn new() -> Self {
        static LISTENER: LazyLock<Dispatch> = LazyLock::new(|| Dispatch::new(Listener));
        LINES.take();
        Self {
            verbosity: Verbosity::Quiet,
            coverage: Coverage::default(),
            flows: Flows::default(),
            hasher: FxHasher::default(),
            scratch: Vec::new(),
            _listening: dispatcher::set_default(&LISTENER),
        }
    }

    pub fn fingerprint(&self) -> u64 {
        self.hasher.finish()
    }

    /// Notes a message as it arrives.
    pub fn message(
        &mut self,
        now: Duration,
        from: Endpoint,
        to: Endpoint,
        it: impl Serialize + Debug,
    ) {
        self.scratch.clear();
        tagline_log::format::append(&it, &mut self.scratch);
        self.flows.count(from, to, self.scratch.len());
        (now, from, to, &self.scratch).hash(&mut self.hasher);
        if self.verbosity >= Verbosity::Messages {
            println!("{:10.6} {from} -> {to} {it:?}", now.as_secs_f64());
        }
    }

    /// Notes something that happened to `party`.
    pub fn mark(&mut self, now: Duration, party: Endpoint, mark: &str, detail: impl fmt::Display) {
        self.coverage.add(mark, 1);
        if self.verbosity >= Verbosity::Story {
            println!("{:10.6} {party}: {mark} {detail}", now.as_secs_f64());
        }
    }

    /// Puts the lines logged since the last call down to `party`.
    pub fn collect(&mut self, now: Duration, party: Endpoint) {
        for (message, fields) in LINES.take() {
            self.mark(now, party, &message, fields);
        }
    }
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= Level::DEBUG
    }

    fn event(&self, event: &Event<'_>) {
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let written = match field.name() {
                "message" => write!(message, "{value:?}"),
                name => write!(fields, "{name}={value:?} "),
            };
            written.expect("a string takes anything");
        });
        LINES.with_borrow_mut(|lines| lines.push((message, fields)));
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
