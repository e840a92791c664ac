//! Tagline as seen from outside: through its command line, the Kafka protocol and `/proc`.
//!
//! Nothing here shares logic with the billing job, so what it confirms is confirmed independently,
//! and any other system that keeps the contract in `docs/billing.md` can be judged alike.
//!
//! ```text
//!            ┌─► senders ─► kafka ─► the system ─► kafka ─┐
//! load::Script                                            ├─► oracle ─► report
//!            └──────── the same script, played again ─────┘
//! ```
//!
//! A `trial` is one such run. The [`commands`] are trials with a [`cluster`] around them.

mod chaos;
pub mod cluster;
pub mod commands;
mod kafka;
mod load;
mod log_load;
mod nexmark;
mod oracle;
mod run;
mod stream;
mod tally;
