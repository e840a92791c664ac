//! The control plane and the command line, on real processes.

mod clocks;
mod full_stops;
mod halts;
mod hangs;
mod harness;
mod identity;
mod input_warnings;
mod inspection;
mod job_commands;
mod jobs;
mod monitoring;
mod nodes;
mod printing;
mod races;
mod raw_log;
mod recoveries;
mod replaced_peers;
mod restores;
mod retention;
mod shards;
mod stalls;
mod stuck_output;
mod undecodable;
mod up;
mod waits;
mod workers;
