//! The thin layer that gives the cores sockets, threads and a clock.

mod frame;
mod link;
mod transport;

pub use frame::WireError;
pub use link::ConnectError;
pub use transport::{Transport, discover};
