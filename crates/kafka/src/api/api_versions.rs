//! ApiVersions: what is served here.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiVersionsRequest, ApiVersionsResponse, RequestHeader};
use tagline_batch::Batch;

use super::produce::CLIENT_WINDOW;
use super::{APIS, Call};

/// The client libraries whose ways [`metadata`](super::metadata) and [`produce`](super::produce)
/// have to mind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    Librdkafka {
        /// It has known leader epochs since version 2.1.
        knows_epochs: bool,
        /// Since version 2.8, metadata without epochs has made it forget those that it knew.
        can_forget: bool,
    },
    Java,
    FranzGo,
    KafkaPython,
    /// It has given a name that is not known here. Applications can rename franz-go and librdkafka.
    Unknown {
        /// It has opened the connection in a way that franz-go never does.
        may_be_librdkafka: bool,
    },
    /// Sarama, or a library that gives no name, as Sarama does by default.
    Other,
}

impl Library {
    /// Confluent's bindings of librdkafka give their own names.
    pub fn of(header: &RequestHeader, request: &ApiVersionsRequest) -> Self {
        let version = request.client_software_version.as_str();
        match request.client_software_name.as_str() {
            name if name.starts_with("confluent-kafka")
                || [name, version].iter().any(|it| it.contains("rdkafka")) =>
            {
                let is_from = |release| librdkafka_release(version) >= Some(release);
                Self::Librdkafka { knows_epochs: is_from((2, 1)), can_forget: is_from((2, 8)) }
            }
            "apache-kafka-java" => Self::Java,
            "kgo" => Self::FranzGo,
            "kafka-python" => Self::KafkaPython,
            "" | "sarama" => Self::Other,
            _ => Self::Unknown { may_be_librdkafka: !is_like_franz_go(header) },
        }
    }

    /// Tells a renamed librdkafka by a batch. It writes a leader epoch of 0, and franz-go one of -1.
    pub fn having_sent(self, batch: Batch) -> Self {
        match (self, batch.leader_epoch()) {
            // All of a client's connections must be told epochs of one kind.
            (Self::Unknown { may_be_librdkafka }, 0) => {
                Self::Librdkafka { knows_epochs: false, can_forget: !may_be_librdkafka }
            }
            _ => self,
        }
    }

    pub fn is_librdkafka(self) -> bool {
        matches!(self, Self::Librdkafka { .. })
    }

    /// Whether it checks its position only on learning of another leader's epoch, and must be made to
    /// forget the one that it knows.
    pub fn must_forget_epochs(self) -> bool {
        matches!(
            self,
            Self::Librdkafka { .. } | Self::Java | Self::Unknown { may_be_librdkafka: true }
        )
    }

    /// Whether it may never take a lower epoch, so that it needs ones that
    /// [rise across a restore](super::rising_epochs).
    pub fn needs_rising_epochs(self) -> bool {
        matches!(
            self,
            Self::Librdkafka { can_forget: false, .. } | Self::Unknown { may_be_librdkafka: true }
        )
    }

    /// Whether the epoch in its commits is that of the record before the offset. Sarama commits
    /// the epoch that OffsetFetch gave it, however far it has read since, and may give no name.
    pub fn commits_true_epochs(self) -> bool {
        self != Self::Other
    }

    /// Whether it may send its unanswered batches again under a new epoch, and otherwise unchanged.
    pub fn renumbers_whole_batches(self) -> bool {
        matches!(self, Self::Java | Self::FranzGo | Self::Unknown { .. })
    }

    /// How many stored batches of a partition it may have left to send again under a new epoch, with
    /// so many nodes. None if it renumbers none, or may retry one on a connection that has answered it.
    pub fn most_renumbered(self, nodes: usize) -> Option<usize> {
        match self {
            Self::Java => Some(CLIENT_WINDOW * nodes),
            Self::FranzGo | Self::Unknown { may_be_librdkafka: false } | Self::Other => {
                Some(CLIENT_WINDOW)
            }
            // Unless `socket.max.fails` is 1, librdkafka keeps a connection on which requests time out.
            Self::Librdkafka { .. } | Self::Unknown { .. } | Self::KafkaPython => None,
        }
    }

    /// Whether it goes on at a new leader while its batches are unanswered at the old one.
    pub fn overtakes_unanswered_batches(self) -> bool {
        self == Self::Java
    }

    /// Whether it is known never to give a sequence number to other records within an epoch. A client
    /// that is not recognised gets no such trust, so failing to recognise one loses nothing.
    pub fn never_reuses_numbers(self) -> bool {
        matches!(self, Self::Librdkafka { .. } | Self::Java | Self::KafkaPython)
    }

    /// franz-go numbers a topic from zero again, under the same epoch, once it has purged it.
    pub fn may_restart_numbering(self) -> bool {
        matches!(self, Self::FranzGo | Self::Unknown { .. })
    }
}

/// franz-go numbers each connection's requests from 0, and asks again in version 4 if its first was too
/// new. librdkafka numbers them from 1, and asks in version 3.
fn is_like_franz_go(header: &RequestHeader) -> bool {
    matches!((header.correlation_id, header.request_api_version), (0, _) | (1, 4))
}

/// A binding may put its own version first, as in `2.3.0-rdkafka-2.3.0`.
fn librdkafka_release(version: &str) -> Option<(u32, u32)> {
    let mut numbers = version.rsplit("kafka-").next()?.trim_start_matches('v').split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

pub async fn serve(call: &Call<'_>, request: ApiVersionsRequest) -> ApiVersionsResponse {
    *call.caller.library.lock() = Library::of(&call.header, &request);
    listing()
}

/// The answer to a version that is too new.
pub fn refusal() -> ApiVersionsResponse {
    listing().with_error_code(ResponseError::UnsupportedVersion.code())
}

pub fn listing() -> ApiVersionsResponse {
    let apis = APIS.iter().map(|(key, versions)| {
        ApiVersion::default()
            .with_api_key(*key)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    });
    ApiVersionsResponse::default().with_api_keys(apis.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// franz-go ignores metadata without epochs, and would be slow to find a new leader.
    #[test]
    fn a_renamed_librdkafka_is_made_to_forget_its_epochs_and_a_renamed_franz_go_is_not() {
        let hello = ApiVersionsRequest::default().with_client_software_name("exchange".into());
        let must_forget = |(correlation_id, version)| {
            let header = RequestHeader::default().with_correlation_id(correlation_id);
            Library::of(&header.with_request_api_version(version), &hello).must_forget_epochs()
        };
        assert_eq!([(1, 3), (70, 3)].map(must_forget), [true; 2]);
        assert_eq!([(0, 3), (0, 4), (1, 4)].map(must_forget), [false; 3]);
    }
}
