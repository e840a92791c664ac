//! The job API and the engine under it, in memory.

mod aged_timers;
mod archived_joins;
mod batches;
mod clock_leaps;
mod deferred_timers;
mod ended_partitions;
mod evolving_state;
mod evolving_types;
mod fingerprints;
mod forwarding;
mod grace;
mod growing;
mod held_watermarks;
mod hidden_types;
mod history;
mod hot_keys;
mod idleness;
mod large_commits;
mod left_behind;
mod lookups;
mod moving_state;
mod older_events;
mod once;
mod operators;
mod order;
mod outages;
mod oversized_panes;
mod planning;
mod records;
mod replacing;
mod replay;
mod rescaling;
mod rewiring;
mod round_trips;
mod state;
mod stored_types;
mod tables;
mod top_n;
mod upgrades;

use tagline_stream::{Definition, Job, JobSpec, Rehearsal};

fn rehearse(define: fn(&mut Job), partitions: u32, tasks: u32) -> Rehearsal {
    let spec = JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
    Rehearsal::with(Definition::new("test", define), &spec).unwrap()
}
