//! Sources: how a stream's records become events, and move event time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tagline_batch::Field;
use tagline_metadata::Priority;
use tagline_schema::{BareType, Column};
use tagline_state::{Table, Time};

use super::binary_records::{BinaryOptions, BinaryRecords};
use super::columns::{ColumnReader, NumberedFields, field_reader, numbered_reader, struct_reader};
use super::framing::from_json_quickly;
use super::intake::{Decoder, SourceIntake};
use super::rejects::RejectedRecord;
use super::source_batch::{SourceBatch, TimeOf};
use crate::graph::idleness::Idleness;
use crate::graph::input_meter::InputMeter;
use crate::graph::{Downstream, InputGroup, SourceNode};
use crate::json::{FlatValue, QuickReader};
use crate::message::{Decoded, LogClocks, Message};
use crate::watermark::{Watermark, millis};

/// A stream to [read](super::job::Job::read), and how.
///
/// A partition's watermark is the greatest time in it, less the [lateness](Source::lateness). For
/// this an event counts as no later than when it was logged, so one producer with a fast clock
/// cannot close everyone's windows. A quiet partition holds event time back until it gets an event or a
/// heartbeat, unless the source has an [idle timeout](Source::idle_timeout).
///
/// If the stream is the output of a job that waits for its own watermark after a shuffle, as for a window, then all
/// partitions have one watermark. It moves as if the records were sorted by their event time in that job.
///
/// A leap of the nodes' clocks may be an outage or an error. A record that would carry the watermark over
/// one waits for up to 30 s, and is capped like those of a [steady](Source::steady) source if the clocks
/// go back in that time.
pub struct Source<T> {
    pub(super) stream: String,
    decode: Decoder<T>,
    read_columns: Option<ColumnReader<T>>,
    pub(super) binary: Option<BinaryOptions<T>>,
    time_of: Option<Box<TimeOf<T>>>,
    lateness: Time,
    idle_timeout: Option<Time>,
    feed: InputGroup,
    priority: Option<Priority>,
    is_steady: bool,
    /// Whether it is steady only until a leap is believed.
    is_provisional: bool,
    /// Whether each event's time is when it was logged, which never goes back.
    is_timed_by_log: bool,
    follows_log_clock: bool,
    is_in_order_of_logging: bool,
}

impl<T: 'static> Source<T> {
    /// A stream whose records `decode` understands. An error makes the record a [`Reject`](crate::Reject).
    pub fn new(
        stream: &str,
        mut decode: impl FnMut(&Message<'_>) -> Result<Decoded<T>, String> + 'static,
    ) -> Self {
        Self::with_clocks(stream, move |message, _| decode(message))
    }

    /// The same for a decoder that must not be misled by a jump of the nodes' clocks.
    pub fn with_clocks(
        stream: &str,
        decode: impl FnMut(&Message<'_>, LogClocks) -> Result<Decoded<T>, String> + 'static,
    ) -> Self {
        Self {
            stream: stream.into(),
            decode: Box::new(decode),
            read_columns: None,
            binary: None,
            time_of: None,
            lateness: 0,
            idle_timeout: None,
            feed: InputGroup::Ordered,
            priority: None,
            is_steady: false,
            is_provisional: false,
            is_timed_by_log: false,
            follows_log_clock: false,
            is_in_order_of_logging: false,
        }
    }

    /// A stream of JSON values. Each happened when it was logged, unless [`Source::timed_by`].
    /// A value may have any of the framings that [`Message::json`] removes.
    pub fn json(stream: &str) -> Self
    where
        T: DeserializeOwned,
    {
        let mut reader = QuickReader::default();
        let source = Self::new(stream, move |message| {
            Ok(Decoded::Event(from_json_quickly(message, &mut reader)?, message.logged))
        });
        Self { is_timed_by_log: true, read_columns: Some(struct_reader()), ..source }
    }

    /// Gives a decoder of JSON objects a shortcut for those that the log stores as columns, which
    /// [`Source::json`] has already.
    ///
    /// `decode` gets what [`FlatObject::pick`](crate::FlatObject::pick) would give for these names, and a message
    /// without its key, value or headers. It must agree with the source's decoder, or leave the record to that
    /// by giving `None`.
    pub fn with_columns<const N: usize>(
        self,
        names: [&'static str; N],
        decode: impl Fn([Option<FlatValue<'_>>; N], &Message<'_>, LogClocks) -> Option<Decoded<T>>
        + 'static,
    ) -> Self {
        Self { read_columns: Some(field_reader(names, decode)), ..self }
    }

    /// The same for a decoder that learns its fields' names only when it runs. `decode` gets, in the record's
    /// order, the fields to whose names `number_of` gives a number.
    pub fn with_numbered_columns(
        self,
        number_of: impl Fn(&str) -> Option<usize> + 'static,
        decode: impl Fn(NumberedFields<'_>, &Message<'_>) -> Option<Decoded<T>> + 'static,
    ) -> Self {
        Self { read_columns: Some(numbered_reader(number_of, decode)), ..self }
    }

    /// Also reads Avro and Protobuf. Each such value is decoded by its schema in the cluster's registry, and the
    /// source's decoder gets the JSON that the same event would have had. So does it for the key of a null value.
    ///
    /// The task waits for a schema that it cannot get. A record that is damaged, or whose schema does not exist, is a [`Reject`](crate::Reject).
    pub fn with_schemas(self) -> Self {
        Self {
            binary: Some(BinaryOptions { columns: None, decode_fields: None, reads_keys: true }),
            ..self
        }
    }

    /// The same, but that JSON is a flat object of only these columns. Other fields are skipped, which is quicker.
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

    /// The same without any JSON: `decode` makes an event of those values.
    pub fn with_schema_fields<const N: usize>(
        self,
        columns: [Column; N],
        decode: impl Fn(&[Option<Field<'_>>; N], &Message<'_>, LogClocks) -> Result<Decoded<T>, String>
        + 'static,
    ) -> Self {
        self.with_schema_field_list(columns.into(), move |fields, message, clocks| {
            decode(fields.first_chunk().expect("there is one for each column"), message, clocks)
        })
    }

    /// The same for a decoder that learns its columns only when it runs.
    pub fn with_schema_field_list(
        self,
        columns: Vec<Column>,
        decode: impl Fn(&[Option<Field<'_>>], &Message<'_>, LogClocks) -> Result<Decoded<T>, String>
        + 'static,
    ) -> Self {
        let binary = BinaryOptions {
            columns: Some(columns),
            decode_fields: Some(Box::new(decode)),
            reads_keys: true,
        };
        Self { binary: Some(binary), ..self }
    }

    /// Gives the decoder the key of a null value as it is, so that no schema is waited for on its account. Call it after
    /// [`Source::with_schemas`] or the like, if the decoder has no use for such keys.
    #[doc(hidden)]
    pub fn without_key_schemas(self) -> Self {
        Self { binary: self.binary.map(|it| BinaryOptions { reads_keys: false, ..it }), ..self }
    }

    /// Takes each event's time from the event.
    pub fn timed_by(self, time_of: impl Fn(&T) -> Time + 'static) -> Self {
        Self { time_of: Some(Box::new(time_of)), is_timed_by_log: false, ..self }
    }

    /// How far behind the latest event of its partition an event may be, and still be waited for.
    pub fn lateness(self, lateness: Duration) -> Self {
        Self { lateness: millis(lateness), ..self }
    }

    /// Lets event time go on in a partition that has had no record for this long. Its watermark then follows the
    /// log's clock, less the timeout and the lateness. So this is for events that are logged soon after their times.
    ///
    /// The timeout is measured in [age](super::job::Job::grace), so a job that is behind or has crashed decides
    /// as it would have live. A source that is timed by the log can have a timeout of zero, since none of its
    /// events is ever earlier than the log's clock. The source does not read [ahead](Source::ahead).
    pub fn idle_timeout(self, timeout: Duration) -> Self {
        Self { idle_timeout: Some(millis(timeout)), ..self }
    }

    /// For a source that is timed by the log: as an [idle timeout](Source::idle_timeout) of zero, but no part of
    /// the job's shape, so a running job can gain it.
    #[doc(hidden)]
    pub fn following_log_clock(self) -> Self {
        Self { follows_log_clock: true, ..self }
    }

    /// Raises the watermark to the millisecond before each record was logged, before that record is taken. A process with
    /// timers then gets the events of all partitions in that order, even where no ticks lie between them. The events
    /// must be timed by the log.
    #[doc(hidden)]
    pub fn in_order_of_logging(self) -> Self {
        Self { is_in_order_of_logging: true, ..self }
    }

    /// Has the watermark follow a leap of the nodes' clocks only at double speed. Producers whose
    /// clocks are wrong along with those then cannot carry it ahead for good.
    ///
    /// An outage of the log that lasts minutes is such a leap too. For about as long again, windows
    /// then close, timers fire and entries expire later than they would have, between other events.
    /// So this is for jobs whose results for events that are on time do not depend on that. A heartbeat
    /// that is well ahead even of the clocks counts in full, and a quiet partition catches up by itself.
    pub fn steady(self) -> Self {
        Self { is_steady: true, is_provisional: false, ..self }
    }

    /// Makes it [steady](Source::steady) until the clocks have kept to a leap for 25 s. The watermark then
    /// follows the leap in full. So no record waits after an outage, and no window is later than that.
    pub fn steady_until_believed(self) -> Self {
        Self { is_steady: true, is_provisional: true, ..self }
    }

    /// Takes records as they come, instead of in the log's total order with the other sources.
    /// Each partition keeps its own order, and a slow shard then delays only its own partitions.
    ///
    /// The job keeps the total order all the same if its timers, windows or joins could tell the difference.
    pub fn ahead(self) -> Self {
        Self { feed: InputGroup::Ahead, ..self }
    }

    /// Says how soon its records are needed. By default that is [`Priority::Bulk`] if its events
    /// reach sinks only through windows, and otherwise [`Priority::Urgent`].
    pub fn priority(self, priority: Priority) -> Self {
        Self { priority: Some(priority), ..self }
    }

    pub(super) fn into_inlet(
        self,
        bare_type: Option<BareType>,
        clock: Watermark,
        meter: Rc<InputMeter>,
        events: Downstream<T>,
        (rejects, keeps_contents): (Downstream<RejectedRecord>, Rc<Cell<bool>>),
    ) -> SourceNode {
        let Self {
            stream,
            decode,
            read_columns,
            binary,
            time_of,
            lateness,
            idle_timeout,
            feed,
            priority,
            is_steady,
            is_provisional,
            is_timed_by_log,
            follows_log_clock,
            is_in_order_of_logging,
        } = self;
        // Only the log's order shows that a partition has nothing before a tick.
        let feed = if idle_timeout.is_some() { InputGroup::Ordered } else { feed };
        let uncapped = Watermark::behind(Vec::new());
        let intake = SourceIntake {
            stream: stream.clone(),
            decode,
            read_columns,
            binary: binary.map(|it| BinaryRecords::new(it, bare_type)),
            time_of,
            lateness,
            is_steady,
            is_provisional,
            is_timed_by_log,
            is_watermark_held: false,
            watermark: clock.clone(),
            uncapped: uncapped.clone(),
            meter: meter.clone(),
            events,
            rejects,
            batch: SourceBatch::new(keeps_contents),
        };
        SourceNode {
            stream,
            starts: Default::default(),
            meter,
            feed,
            asked_feed: feed,
            frontier: None,
            idleness: idle_timeout.map(|timeout| Idleness {
                timeout,
                lateness,
                saved: Table::new(),
            }),
            follows_log_clock,
            is_in_order_of_logging,
            is_timed_by_log: is_timed_by_log || follows_log_clock || idle_timeout == Some(0),
            clock,
            lateness,
            uncapped,
            has_probation: !(is_steady || is_timed_by_log),
            is_provisional,
            intake: Box::new(intake),
            stated_priority: priority,
            is_awaited: false,
            is_joined: false,
            feeds_aged_state: false,
        }
    }
}
