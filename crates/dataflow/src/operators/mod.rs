//! Windows, sessions, joins and scans.

mod join;
mod late_events;
mod pane_aggregator;
mod pane_chunks;
mod row_watermarks;
mod scan;
pub(crate) mod session;
pub(crate) mod window;
