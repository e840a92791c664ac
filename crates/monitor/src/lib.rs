//! What every process shows of itself: logs, metrics and health. See `docs/monitoring.md`.
//!
//! There is no registry of live metrics. A scrape makes a [`Metrics`] page from what the process
//! keeps anyway, on the [`HttpServer`]'s own thread, so nothing here costs anything until it is asked.

mod http_server;
mod logs;
mod metrics;
mod stderr;
mod timing;

pub use http_server::{Challenge, Health, HttpServer};
pub use logs::LogArgs;
pub use metrics::{Distribution, Labels, Metrics};
pub use stderr::{flush_stderr, print_to_stderr};
