//! A secured cluster of processes, tried at every way in.

mod command_line;
mod kafka;
mod native;
mod options;
mod rig;
