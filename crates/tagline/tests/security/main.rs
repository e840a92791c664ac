//! A secured cluster of processes, tried at every way in.

mod command_line;
mod expiry;
mod http;
mod kafka;
mod native;
mod options;
mod rig;
