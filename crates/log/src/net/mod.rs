//! The thin layer that gives the cores sockets, threads and a clock.

mod door;
mod driver;
mod frame;
mod lanes;
mod link;
mod peers;
mod server;
mod transport;

pub use door::MAX_REQUEST_BYTES;
pub use frame::WireError;
pub use link::ConnectError;
pub use server::{Question, Server, ServerConfig};
pub use transport::{Transport, discover};
