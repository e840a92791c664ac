//! Windows, sessions, joins and scans.

pub(crate) mod as_of_join;
mod delay_line;
pub(crate) mod distinct;
mod join;
mod late_events;
mod pane_aggregator;
mod pane_chunks;
mod row_watermarks;
mod scan;
pub(crate) mod session;
mod top_n;
mod versions;
pub(crate) mod window;
