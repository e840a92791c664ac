//! The thin layer that gives the cores sockets, threads and a clock.

mod door;
mod driver;
mod frame;
mod guard;
mod handshake;
mod lanes;
mod link;
mod metronome;
mod peers;
mod server;
mod socket;
mod strangers;
mod tls;
mod traffic;
mod transport;
mod visitor;

pub use door::MAX_REQUEST_BYTES;
pub use frame::WireError;
pub use guard::ADMISSION_TIME;
pub use handshake::Introduction;
pub use link::ConnectError;
pub use server::{Presence, Question, Server, ServerConfig};
pub use socket::Socket;
pub use strangers::{MAX_STRANGERS_PER_HOST, Stranger};
pub use tls::*;
pub use traffic::{Traffic, Volume};
pub use transport::{Transport, discover};
pub use visitor::*;
