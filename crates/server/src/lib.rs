//! The sockets and threads around a log node.

mod alarm;
mod client_budget;
mod crash_note_file;
mod driver;
mod events;
mod helper_threads;
mod io_threads;
mod link_monitor;
mod listener;
mod peer_verification;
mod peers;
mod ring;
mod server;
mod starting;
mod tls_acceptor;

pub use events::{Diversion, Presence, Question};
pub use listener::MAX_REQUEST_BYTES;
pub use server::{Server, ServerConfig};
pub use starting::serve_while_starting;
