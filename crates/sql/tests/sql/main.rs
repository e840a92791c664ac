//! SQL as its users meet it, on jobs that run in memory.

mod binary;
mod chains;
mod changes;
mod conversion;
mod debezium;
mod deduplication;
mod expiring_changes;
mod expiry;
mod expressions;
mod flink;
mod flink_queries;
mod generated;
mod generated_replacements;
mod harness;
mod hot_keys;
mod keys;
mod lookups;
mod mutations;
mod nested;
mod over;
mod refusals;
mod replacing;
mod stored_plans;
mod tables;
mod ties;
mod windows;
