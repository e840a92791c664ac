//! The Kafka broker: Kafka's protocol, served from the tagged log.
//!
//! A topic is a stream of the catalog. A partition is a local tag, each of whose slices is one
//! record batch, and its Kafka leader is the leader of that tag's shard. The broker is an ordinary
//! client of the log and keeps nothing that matters: offsets, idempotence and fencing are all
//! judged by the log, so a broker that is deposed or cut off can only fail to answer.
//!
//! A request goes from `connection` to `api`, which has a file for each kind of request. Produced
//! batches go on to the log through the `accumulator`.

mod accumulator;
mod answer_pacer;
mod api;
mod broker;
mod cluster_survey;
mod compat;
mod connection;
mod duty_cycle;
mod error;
mod farewell;
mod groups;
mod headroom;
mod host;
mod leader_cache;
mod leader_epoch;
mod pace;
mod partitions;
mod producer_backlog;
mod producer_ids;
mod request_budget;
mod request_times;
mod response_budget;
mod rope;
mod serve;
mod single_flight;
mod threads;
mod topic_id;
mod transactions;

pub use api::MAX_BATCH_BYTES;
pub use broker::Broker;
pub use farewell::Farewell;
pub use groups::{GroupLogError, GroupSummary, survey_groups};
pub use host::Host;
pub use partitions::first_offset_at;
pub use producer_ids::FIRST_SOURCE;
pub use request_times::request_times;
pub use threads::{Threads, ThreadsGuard};
