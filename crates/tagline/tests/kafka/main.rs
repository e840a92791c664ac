//! The Kafka front door of a cluster of real processes, spoken to request by request.
//! Real client libraries are tested by `.ci/suites/kafka-clients`.

mod columns;
mod commands;
mod compaction;
mod configs;
mod deletions;
mod extents;
mod failover;
mod fetch;
mod fuzz;
mod harness;
mod idle;
mod kafkajs;
mod large_cluster;
mod leaders;
mod lost_quorum;
mod misrouted_clients;
mod outputs;
mod partition_model;
mod produce;
mod renumbering;
mod resource_limits;
mod streams_state;
mod transactions;
mod undecodable;
mod versions;
mod wire;
