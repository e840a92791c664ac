//! A secured cluster of processes, tried at every way in.

mod command_line;
mod expiry;
mod groups;
mod harness;
mod http;
mod jobs;
mod kafka;
mod native;
mod options;
mod reports;
mod revocations;
