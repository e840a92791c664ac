//! What keeps others out of a cluster. See `docs/security.md`.
//!
//! *Members*, the nodes and workers, hold a certificate and may do anything. Everyone else is a
//! *user*, who gives a password to a node's [`Authenticator`] and gets a [`Login`]. A login's rights
//! never change: when its account does, the connection is closed.

mod authenticator;
mod authorizer;
mod certificates;
mod options;
mod password;
mod remote_login;
mod sasl;

pub use authenticator::{Authenticator, Denied, Login};
pub use certificates::Authority;
pub use options::{ClusterArg, check_exposure, read_password};
pub use password::hash_password;
pub use remote_login::refer_basic;
pub use sasl::{Exchange, MECHANISMS, Step};
