//! Which library a client is built on, and how each one behaves.

use kafka_protocol::messages::ApiVersionsRequest;
use tagline_batch::Batch;

/// An idempotent producer sends nothing more on a connection while this many requests are open.
pub const CLIENT_WINDOW: usize = 5;

/// The client libraries whose ways Metadata and Produce
/// have to mind. No acknowledged record is lost, and none is skipped, if one is not recognised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Library {
    Librdkafka,
    Java,
    FranzGo,
    KafkaPython,
    /// From its `Version` 2.4 on, Sarama gives its name, though perhaps only after its first request.
    Sarama,
    /// It has given a name that is not known here. Applications can rename franz-go and librdkafka.
    Unknown,
    /// It has given no name, like KafkaJS, Sarama and older franz-go.
    #[default]
    Other,
}

impl Library {
    /// Confluent's bindings of librdkafka give their own names.
    pub fn of(request: &ApiVersionsRequest) -> Self {
        let version = request.client_software_version.as_str();
        match request.client_software_name.as_str() {
            name if name.starts_with("confluent-kafka")
                || [name, version].iter().any(|it| it.contains("rdkafka")) =>
            {
                Self::Librdkafka
            }
            "apache-kafka-java" => Self::Java,
            "kgo" => Self::FranzGo,
            "kafka-python" => Self::KafkaPython,
            "sarama" => Self::Sarama,
            "" => Self::Other,
            _ => Self::Unknown,
        }
    }

    /// Tells a renamed librdkafka by a batch. It writes a leader epoch of 0, and franz-go one of -1.
    pub fn having_sent(self, batch: Batch) -> Self {
        match (self, batch.leader_epoch()) {
            (Self::Unknown, 0) => Self::Librdkafka,
            _ => self,
        }
    }

    /// Whether it is one of those that can go without a name.
    pub fn may_be_unnamed(self) -> bool {
        matches!(self, Self::Sarama | Self::Other)
    }

    pub fn is_librdkafka(self) -> bool {
        matches!(self, Self::Librdkafka)
    }

    /// Whether this batch's producer sends a request for each partition, and only a [window](CLIENT_WINDOW) of those.
    /// Whatever holds up one request then holds up its other partitions too.
    pub fn has_window_of_partitions(self, batch: Batch) -> bool {
        self.is_librdkafka() && batch.producer().is_some()
    }

    /// Whether a batch whose records take so much may have had no room for the next. By default, those of franz-go and librdkafka
    /// may take a megabyte, and those of Java and kafka-python 16 KiB. Java counts that as compressed, but only by an estimate.
    pub fn may_fill_a_batch_with(self, unpacked_bytes: usize) -> bool {
        let has_large_batches = matches!(self, Self::FranzGo | Self::Librdkafka);
        unpacked_bytes >= if has_large_batches { 512 << 10 } else { 12 << 10 }
    }

    /// Whether an unknown client has greeted as librdkafka does. franz-go can be renamed too, but it
    /// counts its requests from zero.
    pub fn may_be_renamed_librdkafka(self, api_versions_version: i16, correlation_id: i32) -> bool {
        self == Self::Unknown && api_versions_version == 3 && correlation_id > 0
    }

    /// Whether a consumer that begins a connection to its coordinator with this correlation id has been in
    /// its group before. librdkafka counts its requests to all coordinators in one series. It takes six to
    /// get an assignment and its offsets, and at most five to log in and be sent to another coordinator.
    pub fn was_a_member(self, first_correlation_id: i32) -> bool {
        matches!(self, Self::Librdkafka | Self::Unknown) && first_correlation_id > 6
    }

    /// Whether it may give up a committed offset that lies beyond the latest, without trying a fetch.
    pub fn checks_offsets_against_the_end(self) -> bool {
        matches!(self, Self::Sarama | Self::Other | Self::Unknown)
    }

    /// Whether it is known to move past a batch without records. kafka-go goes back to the beginning.
    pub fn passes_empty_batches(self) -> bool {
        matches!(self, Self::Librdkafka | Self::Java | Self::FranzGo | Self::KafkaPython)
    }

    /// Whether it stays at its position while it asks where an epoch ends. An unknown name may be one
    /// that an application has given librdkafka.
    pub fn waits_for_epoch_checks(self) -> bool {
        !matches!(self, Self::Librdkafka | Self::Unknown)
    }

    /// Whether it takes a commit of offsets for done unless every partition has failed.
    pub fn retries_only_whole_commits(self) -> bool {
        matches!(self, Self::Librdkafka | Self::Unknown)
    }

    /// Whether it may send its unanswered batches again under a new epoch, and otherwise unchanged.
    pub fn renumbers_whole_batches(self) -> bool {
        matches!(self, Self::Java | Self::FranzGo | Self::Unknown)
    }

    /// How many stored batches of a partition it may have left to send again under a new epoch, with
    /// so many nodes. None if it renumbers none, or may retry one on a connection that has answered it.
    pub fn most_renumbered(self, nodes: usize) -> Option<usize> {
        match self {
            Self::Java => Some(CLIENT_WINDOW * nodes),
            Self::FranzGo | Self::Unknown | Self::Sarama | Self::Other => Some(CLIENT_WINDOW),
            // Unless `socket.max.fails` is 1, librdkafka keeps a connection on which requests time out.
            Self::Librdkafka | Self::KafkaPython => None,
        }
    }

    /// Whether it goes on at a new leader while its batches are unanswered at the old one.
    pub fn overtakes_unanswered_batches(self) -> bool {
        self == Self::Java
    }

    /// Whether it is known never to give a sequence number to other records within an epoch, unless it
    /// aborts a transaction. A client that is not recognised gets no such trust, so failing to recognise one loses nothing.
    pub fn never_reuses_numbers(self) -> bool {
        matches!(self, Self::Librdkafka | Self::Java | Self::KafkaPython)
    }

    /// Whether a transactional request of this version may be from KafkaJS, which gives no name. Sarama and Java 2.0 to
    /// 2.3 use that version too, and are told from it by their default client ids.
    pub fn may_be_kafkajs(self, version: i16, client_id: &str) -> bool {
        (self, version) == (Self::Other, 1)
            && client_id != "sarama"
            && !client_id.starts_with("producer-")
    }

    /// Whether it gives up a partition's records at `CORRUPT_MESSAGE`, which Kafka calls retriable.
    pub fn fails_damaged_batches(self) -> bool {
        matches!(self, Self::FranzGo | Self::Unknown)
    }

    /// Whether it gives up its records if a connection ends before its first answer. It suspects missing SASL.
    pub fn needs_a_first_answer(self) -> bool {
        matches!(self, Self::FranzGo | Self::Unknown)
    }

    /// franz-go numbers a topic from zero again, under the same epoch, once it has purged it.
    pub fn may_restart_numbering(self) -> bool {
        matches!(self, Self::FranzGo | Self::Unknown)
    }
}
