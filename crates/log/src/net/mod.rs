//! The thin layer that gives the cores sockets, threads and a clock.

mod caller_check;
mod client_budget;
mod connections;
mod delayed_ack;
mod door;
mod driver;
mod frame;
mod guard;
mod handshake;
mod lanes;
mod link;
mod link_monitor;
mod metronome;
mod peers;
mod receive_budget;
mod server;
mod socket;
mod tcp_info;
mod tls;
mod traffic;
mod transport;
mod visitor;

pub use connections::{MAX_STRANGERS_PER_HOST, Slot};
pub use door::MAX_REQUEST_BYTES;
pub use frame::WireError;
pub use guard::ADMISSION_TIME;
pub use handshake::Introduction;
pub use link::ConnectError;
pub use receive_budget::RequestReader;
pub use server::{Presence, Question, Server, ServerConfig};
pub use socket::Socket;
pub use tls::*;
pub use traffic::{Traffic, Volume};
pub use transport::{Transport, discover};
pub use visitor::*;
