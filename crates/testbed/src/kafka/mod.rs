//! A small Kafka client: an idempotent producer and a `read_committed` consumer.
//!
//! It exists because a general client costs more CPU for each event than the system it would be
//! measuring. It batches, retries and follows leaders as the Java client does, but asks for new
//! leaders sooner, so that an outage is measured and not the client's own back-off.

mod connection;
mod consumer;
mod directory;
mod login;
mod producer;

pub(crate) use consumer::{Consumer, Delivery, Edge, Record, offsets};
pub(crate) use directory::Directory;
pub(crate) use login::Login;
pub(crate) use producer::{Producer, partition_of};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use kafka_protocol::protocol::StrBytes;

fn topic_name(topic: &'static str) -> TopicName {
    TopicName(StrBytes::from_static_str(topic))
}

/// A response's error code, as a result.
fn check(code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}
