//! The log as a client sees it, over real sockets and files.

mod crowds;
mod expiries;
mod failures;
mod forged;
mod halts;
mod harness;
mod hostile;
mod links;
mod lost_records;
mod reads_and_writes;
mod rediscovery;
mod skips;
mod slow_copies;
mod trio;
mod twins;
mod wrong_state;
