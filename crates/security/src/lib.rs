//! What keeps others out of a cluster. See `docs/security.md`.
//!
//! *Members*, the nodes and workers, hold a certificate and may do anything. Everyone else is a
//! *user*, who gives a password to a node's [`Gatekeeper`] and gets a [`Login`]. A login's rights
//! never change: when its account does, the connection is closed.

mod certificates;
mod gatekeeper;
mod options;
mod password;
mod referral;
mod sasl;
mod screen;

pub use certificates::Authority;
pub use gatekeeper::{Denied, Gatekeeper, Login};
pub use options::{ClusterArg, check_exposure, read_password};
pub use password::hash_password;
pub use referral::refer_basic;
pub use sasl::{Exchange, MECHANISMS, Step};
