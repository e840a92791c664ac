//! How another node's wish for a survey gets from a node's agent to its Kafka broker.

use bytes::Bytes;
use tagline_log::ShardId;
use tokio::sync::oneshot;

use crate::protocol::{ClusterSurvey, Reply, encode};

/// A [`Request::Survey`](crate::protocol::Request::Survey). Dropping it tells the asker to try elsewhere.
pub struct SurveyRequest {
    /// The shards whose leaders are wanted.
    pub shards: Vec<ShardId>,
    /// Where the encoded reply goes.
    pub reply: oneshot::Sender<Bytes>,
}

impl SurveyRequest {
    /// Sends the survey to the asker.
    pub fn answer(self, survey: ClusterSurvey) {
        drop(self.reply.send(encode(&Reply::Survey(survey))));
    }
}
