//! A node's part in a [read index](tagline_log::read_index).

use tagline_log::protocol::{Reply, Response};
use tagline_log::read_index::TermReport;
use tagline_log::{ShardId, Tag};

use crate::Node;
use crate::interface::ClientRequest;

/// The questions that have come since the last flush.
pub(crate) type EndsQuestions = Vec<(ClientRequest, Vec<(ShardId, Vec<Tag>)>)>;

impl Node {
    /// What its replicas of these shards say of these tags just now.
    pub fn report_ends(&self, shards: &[(ShardId, Vec<Tag>)]) -> Vec<TermReport> {
        shards
            .iter()
            .filter_map(|(shard, tags)| self.replicas.get(shard)?.report_ends(tags))
            .collect()
    }

    /// Answers the questions, now that leaders have applied what they committed.
    pub(crate) fn answer_ends(&mut self) {
        for (ClientRequest { connection, id }, shards) in std::mem::take(&mut self.ends_questions) {
            let reports = self.report_ends(&shards);
            self.context.respond(connection, Response::Reply(id, Reply::Ends(reports)));
        }
    }
}
