//! Streams that are read as tables: each record is a version of one key's row, or deletes that row.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tagline_metadata::Priority;
use tagline_schema::Column;
use tagline_state::{Key, Time};

use super::binary_records::BinaryOptions;
use super::framing::from_json_quickly;
use super::job::Job;
use super::source::Source;
use super::stream::Stream;
use crate::json::QuickReader;
use crate::message::{Decoded, Message};
use crate::watermark::Watermark;

/// A key, and its new row unless that is deleted.
pub(crate) type Upsert<K, R> = (K, Option<R>);
type Decoder<K, R> = Box<dyn FnMut(&Message<'_>) -> Result<Decoded<Upsert<K, R>>, String>>;

/// A stream to [read as a table](Job::read_table), and how.
///
/// It has no watermark, so it may be quiet for any length of time. A [replay](crate::Replay) reads all of it,
/// whatever span it takes of the other inputs.
pub struct TableSource<K, R> {
    stream: String,
    decode: Decoder<K, R>,
    wait: Duration,
    has_untimed_deletions: bool,
    binary: Option<BinaryOptions<Upsert<K, R>>>,
}

impl<K: Key, R: 'static> TableSource<K, R> {
    /// A table whose records `decode` understands. It gives a key, the row or `None` for a deletion, and the
    /// time from which that holds. A heartbeat is skipped, and an error makes the record a [`Reject`](crate::Reject).
    pub fn new(
        stream: &str,
        decode: impl FnMut(&Message<'_>) -> Result<Decoded<(K, Option<R>)>, String> + 'static,
    ) -> Self {
        Self {
            stream: stream.into(),
            decode: Box::new(decode),
            wait: Duration::ZERO,
            has_untimed_deletions: false,
            binary: None,
        }
    }

    /// A table of JSON rows, each under the text of its record's key. A null value deletes the row.
    /// Each version holds from when it was logged, unless [`TableSource::timed_by`].
    pub fn json(stream: &str) -> Self
    where
        K: FromStr<Err: Display>,
        R: DeserializeOwned,
    {
        let mut reader = QuickReader::default();
        Self::new(stream, move |message| {
            let text = message.key.and_then(|key| str::from_utf8(key).ok());
            let text = text.ok_or("a table's record needs a key that is text")?;
            let key = text.parse().map_err(|error| format!("bad key {text:?}: {error}"))?;
            let row = message.value.map(|_| from_json_quickly(message, &mut reader)).transpose()?;
            Ok(Decoded::Event((key, row), message.logged))
        })
        .with_untimed_deletions()
    }

    /// Takes the time from which a row holds from that row. A deletion has no row, and so keeps its time.
    pub fn timed_by(self, time_of: impl Fn(&R) -> Time + 'static) -> Self {
        let Self { stream, mut decode, wait, has_untimed_deletions, binary } = self;
        let timed = Self::new(&stream, move |message| {
            let mut decoded = decode(message)?;
            if let Decoded::Event((_, Some(row)), time) = &mut decoded {
                *time = time_of(row);
            }
            Ok(decoded)
        });
        Self { wait, has_untimed_deletions, binary, ..timed }
    }

    /// Says that a deletion's time is only when it was logged, as in [`TableSource::json`]. A row that is written
    /// again right afterwards can have an earlier time than that. So such a deletion ends no row that is logged after it.
    pub fn with_untimed_deletions(self) -> Self {
        Self { has_untimed_deletions: true, ..self }
    }

    /// As [`Source::with_schemas`].
    pub fn with_schemas(self) -> Self {
        Self {
            binary: Some(BinaryOptions { columns: None, decode_fields: None, reads_keys: true }),
            ..self
        }
    }

    /// As [`Source::with_schema_columns`].
    pub fn with_schema_columns(self, columns: Vec<Column>) -> Self {
        Self {
            binary: Some(BinaryOptions {
                columns: Some(columns),
                decode_fields: None,
                reads_keys: true,
            }),
            ..self
        }
    }

    /// Lets an event also see the versions that are logged up to this long after it. Every event that is joined
    /// to the table then waits that long. Use it if the table's producer can be behind those of the events.
    pub fn wait_for_versions(self, wait: Duration) -> Self {
        Self { wait, ..self }
    }
}

/// The versions of a table's rows, for [`Keyed::join_as_of`](crate::Keyed::join_as_of).
#[must_use = "a table does nothing until events are joined to it"]
pub struct VersionedTable<K, R> {
    /// Its clock is not in event time. It shows the [stamp](tagline_log::Stamp) below which all versions have come.
    pub(crate) versions: Stream<Upsert<K, R>>,
    pub(crate) wait: Duration,
    pub(crate) has_untimed_deletions: bool,
}

impl<K: Key, R: Clone + 'static> VersionedTable<K, R> {
    /// The same table twice, for two joins. Each keeps a copy of the rows.
    pub fn branch(self) -> (Self, Self) {
        let (one, other) = self.versions.branch(Clone::clone);
        (Self { versions: one, ..self }, Self { versions: other, ..self })
    }
}

impl Job {
    /// A stream as a table. The stream is created when the job starts, if it does not exist.
    pub fn read_table<K: Key, R: 'static>(
        &mut self,
        source: TableSource<K, R>,
    ) -> VersionedTable<K, R> {
        let TableSource { stream, decode, wait, has_untimed_deletions, binary } = source;
        let mut source = Source::new(&stream, decode).priority(Priority::Normal);
        source.binary = binary;
        let versions = self.read(source);
        let clock = Watermark::behind(Vec::new());
        let mut graph = self.graph.borrow_mut();
        graph.inlets.last_mut().expect("one was just added").frontier = Some(clock.clone());
        VersionedTable {
            versions: Stream { clock, origins: Vec::new(), ..versions },
            wait,
            has_untimed_deletions,
        }
    }
}
