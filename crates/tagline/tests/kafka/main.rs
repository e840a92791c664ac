//! The Kafka front door of a cluster of real processes, spoken to request by request.
//! Real client libraries are tested by `.ci/suites/kafka-clients`.

mod commands;
mod configs;
mod deletions;
mod failover;
mod fetch;
mod fuzz;
mod harness;
mod hogs;
mod idle;
mod leaders;
mod outnumbered;
mod outputs;
mod produce;
mod renumbering;
mod strays;
mod undecodable;
mod wire;
