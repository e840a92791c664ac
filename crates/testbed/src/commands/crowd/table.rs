//! The clusters side by side, with how much each figure grew from the first to the last.

use std::fmt;

use super::Outcome;
use super::usage::{Cost, Kind};

/// A figure's name, its decimals, and where to find it.
type Figure<T> = (&'static str, usize, fn(&T) -> f64);

const OF_THE_CLUSTER: [Figure<Outcome>; 14] = [
    ("workers and tasks", 0, |it| it.workers.into()),
    ("shards", 0, |it| it.shards.into()),
    ("log nodes", 0, |it| it.log_nodes.into()),
    ("events/s", 0, |it| it.report.rate as f64),
    ("job started, ms", 0, |it| it.start_ms),
    ("a tenth replaced, ms", 0, |it| it.recovery.recovery_ms),
    ("needless takeovers", 0, |it| it.needless_takeovers as f64),
    ("charges' p50, ms", 1, |it| it.report.p50_ms),
    ("charges' p99, ms", 1, |it| it.report.p99_ms),
    ("slowest charge, ms", 0, |it| it.report.charges.max_ms),
    ("slowest window, ms", 0, |it| it.report.window_lag_ms),
    ("controller's cores", 2, |it| it.costs.controller_cores),
    ("all cores", 1, |it| it.costs.total.values().map(|it| it.cores).sum()),
    // Each is counted at both of its ends.
    ("all messages/s", 0, |it| {
        it.costs.total.values().map(|it| it.messages_per_second / 2.0).sum()
    }),
];

const OF_A_PROCESS: [Figure<Cost>; 5] = [
    ("  connections", 0, |it| it.connections),
    ("  messages/s", 0, |it| it.messages_per_second),
    ("  kB/s", 1, |it| it.bytes_per_second / 1e3),
    ("  memory, MB", 1, |it| it.memory_bytes / 1e6),
    ("  cores", 3, |it| it.cores),
];

const KINDS: [(Kind, &str); 4] = [
    (Kind::Controller, "the controller's log node"),
    (Kind::LogNode, "other log nodes, at most"),
    (Kind::Ledger, "a ledger's worker, at most"),
    (Kind::Join, "a join's worker, at most"),
];

pub(super) fn compare(outcomes: &[Outcome]) -> impl fmt::Display {
    fmt::from_fn(move |f| {
        OF_THE_CLUSTER.iter().try_for_each(|figure| row(f, figure, outcomes))?;
        for (kind, title) in KINDS {
            let most = |it: &Outcome| it.costs.most.get(&kind).copied().unwrap_or_default();
            let costs: Vec<_> = outcomes.iter().map(most).collect();
            writeln!(f, "{title}")?;
            OF_A_PROCESS.iter().try_for_each(|figure| row(f, figure, &costs))?;
        }
        Ok(())
    })
}

fn row<T>(f: &mut fmt::Formatter, &(name, decimals, of): &Figure<T>, columns: &[T]) -> fmt::Result {
    write!(f, "{name:20}")?;
    columns.iter().try_for_each(|it| write!(f, "{:9.decimals$}", of(it)))?;
    match columns {
        [first, .., last] if of(first) > 0.0 => writeln!(f, "   x{:.1}", of(last) / of(first)),
        _ => writeln!(f),
    }
}
