//! The thin layer that gives the cores sockets, threads and a clock.

mod address_book;
pub mod connection;
pub mod connection_limit;
mod cpu_time;
mod delayed_ack;
mod encoder;
pub mod frame;
mod handoff;
pub mod in_place;
mod link_test;
pub mod local;
pub mod node_info;
mod receive_budget;
pub mod relay;
pub mod relay_choice;
pub mod socket;
pub mod tcp_info;
pub mod time_slice;
mod tls;
mod traffic;

pub use connection::ConnectError;
pub use connection_limit::ADMISSION_TIME;
pub use connection_limit::{ConnectionPermit, MAX_STRANGERS_PER_HOST};
pub use cpu_time::CpuTime;
pub use frame::WireError;
pub use handoff::*;
pub use node_info::{Founding, InitCall, InitRequest, NodeInfo};
pub use receive_budget::RequestReader;
pub use socket::Socket;
pub use tls::*;
pub use traffic::{Traffic, Volume};
