//! The log as a client sees it, over real sockets and files.

mod duplicate_nodes;
mod enrolment;
mod expiries;
mod failures;
mod forged;
mod halts;
mod harness;
mod hostile;
mod links;
mod lost_records;
mod many_subscriptions;
mod reads_and_writes;
mod rediscovery;
mod relays;
mod skips;
mod slow_copies;
mod three_nodes;
mod wrong_state;
