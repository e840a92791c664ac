//! Sources: how a stream's records become events, and move event time.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tagline_log::{ClockLead, SliceMeta};
use tagline_metadata::Priority;
use tagline_state::Time;

use super::framing::from_json_quickly;
use crate::graph::{Downstream, InputGroup, OperatorContext, SourceNode};
use crate::input_meter::InputMeter;
use crate::json::QuickReader;
use crate::watermark::{Watermark, millis};

/// A decoder's error may quote any amount of its record, and the reject must still fit in a marker.
const MAX_ERROR_BYTES: usize = 1024;
/// A producer's clock that is no further ahead than this is taken to be right.
const CLOCK_TOLERANCE_MS: Time = 60_000;
/// Producers that share the nodes' clocks, right or wrong, are no further ahead of them than this.
const SHARED_CLOCK_SPREAD_MS: Time = 20_000;

/// One record of an input stream.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    /// Its headers, each a name and a value. They are parsed only if they are looked at.
    pub headers: tagline_batch::Headers<'a>,
    /// Its partition.
    pub partition: u32,
    /// Its offset in that partition.
    pub offset: u64,
    /// When it was logged, by the log's clock. A replay sees the same time.
    pub logged: Time,
}

/// Two more readings of the time at which a [`Message`] was logged. Both equal [`Message::logged`], except
/// after a jump of the nodes' clocks. A replay sees the same readings.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct LogClocks {
    /// What the nodes' clocks showed. The logged time never goes back, so it is later than this for
    /// a while after clocks that were ahead have been put right.
    pub wall: Time,
    /// A time that follows any jump only at double speed, so wrong clocks cannot carry it far ahead.
    pub steady: Time,
}

/// What a [`Message`] turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoded<T> {
    /// An event, and when it happened.
    Event(T, Time),
    /// Word that event time has come this far, and nothing else.
    ///
    /// `Time::MAX` ends the partition. If the job's events wait for each other after a
    /// shuffle, as those of a [`Process`](super::process::Process) can, any later one is a [`Reject`].
    Heartbeat(Time),
}

/// How far one record may move the watermark of a [steady](Source::steady) source: a leap of the
/// clocks counts only as far as the shard's steady time has followed it.
#[derive(Clone, Copy)]
pub struct WatermarkCap {
    /// The shard's steady time. It is the logged time, but after a leap.
    steady: Time,
    /// See [`LogClocks::wall`].
    wall: Time,
    /// By how much its producer's clock may be wrong.
    suspect_lead: Time,
    /// No time after this was read off a clock that has leapt along with the nodes'.
    suspect_until: Time,
    /// Whether the leap has been taken back, so that it holds for a source that is not steady too.
    is_disproved: bool,
    /// Whether the clocks have kept to the leap for long enough to be believed.
    is_believed: bool,
}

impl WatermarkCap {
    /// The cap of a record that was logged at this time, if no leap is in doubt.
    #[inline]
    fn plain(logged: Time) -> Self {
        Self {
            steady: logged,
            wall: logged,
            suspect_lead: 0,
            suspect_until: Time::MAX,
            is_disproved: false,
            is_believed: false,
        }
    }

    /// The cap of a record in this slice, which has this Kafka timestamp.
    #[inline]
    pub fn new(mark: &SliceMeta, timestamp: Time) -> Self {
        if mark.lead == ClockLead::default() {
            return Self::plain(mark.logged_ms as Time);
        }
        let [logged_lead, wall_lead] =
            [mark.lead.logged_s, mark.lead.wall_s].map(|it| 1000 * Time::from(it));
        let steady = (mark.logged_ms as Time).saturating_sub(logged_lead);
        // The nodes' clocks may have been put right before the producer's.
        let own_lead = timestamp.saturating_sub(steady).min(logged_lead);
        let own_lead = if own_lead > CLOCK_TOLERANCE_MS { own_lead } else { 0 };
        let suspect_until = match wall_lead {
            0 => Time::MAX,
            _ => steady.saturating_add(wall_lead.max(logged_lead) + SHARED_CLOCK_SPREAD_MS),
        };
        let is_disproved = logged_lead > wall_lead + CLOCK_TOLERANCE_MS;
        Self {
            steady,
            wall: steady.saturating_add(wall_lead.min(logged_lead)),
            suspect_lead: wall_lead.max(own_lead),
            suspect_until,
            is_disproved,
            is_believed: false,
        }
    }

    /// The same, with what later records have shown of the leap.
    #[inline]
    pub fn disproved(self, is_disproved: bool) -> Self {
        Self { is_disproved: self.is_disproved || is_disproved, ..self }
    }

    /// The same for a leap that has lasted.
    #[inline]
    pub fn believed(self, is_believed: bool) -> Self {
        Self { is_believed, ..self }
    }

    #[inline]
    fn clocks(self) -> LogClocks {
        LogClocks { wall: self.wall, steady: self.steady }
    }
}

impl<T> Decoded<T> {
    fn time(&self) -> Time {
        let (Self::Event(_, time) | Self::Heartbeat(time)) = *self;
        time
    }

    /// The watermark of its partition is at least this once it has been processed.
    fn watermark(&self, cap: WatermarkCap, lateness: Time) -> Time {
        let WatermarkCap { steady, suspect_lead, suspect_until, .. } = cap;
        let counts_as = match *self {
            Self::Event(_, time) => time.min(steady),
            // The leap does not explain it, so it is ahead on purpose.
            Self::Heartbeat(time) if time > suspect_until => time,
            // It may be ahead on purpose, so it only loses what the clocks may be wrong by.
            Self::Heartbeat(time) => time.min(steady.max(time.saturating_sub(suspect_lead))),
        };
        counts_as.saturating_sub(lateness)
    }
}

/// A record that could not be decoded: see [`Job::rejects`](super::job::Job::rejects).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reject {
    /// Its stream.
    pub stream: String,
    /// Its partition.
    pub partition: u32,
    /// Its offset in that partition.
    pub offset: u64,
    /// What was wrong with it, cut to 1 KiB.
    pub error: String,
}

type Decoder<T> = Box<dyn FnMut(&Message<'_>, LogClocks) -> Result<Decoded<T>, String>>;

/// A stream to [read](super::job::Job::read), and how.
///
/// A partition's watermark is the greatest time in it, less the [lateness](Source::lateness). For
/// this an event counts as no later than when it was logged, so one producer with a fast clock
/// cannot close everyone's windows. There is no idleness timeout: a quiet partition holds event
/// time back until it gets an event or a heartbeat.
///
/// A leap of the nodes' clocks may be an outage or an error. A record that would carry the watermark over
/// one waits for up to 30 s, and is capped like those of a [steady](Source::steady) source if the clocks
/// go back in that time.
pub struct Source<T> {
    stream: String,
    decode: Decoder<T>,
    lateness: Time,
    feed: InputGroup,
    priority: Option<Priority>,
    is_steady: bool,
    /// Whether it is steady only until a leap is believed.
    is_provisional: bool,
    /// Whether each event's time is when it was logged, which never goes back.
    is_timed_by_log: bool,
}

impl<T: 'static> Source<T> {
    /// A stream whose records `decode` understands. An error makes the record a [`Reject`].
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
            lateness: 0,
            feed: InputGroup::Ordered,
            priority: None,
            is_steady: false,
            is_provisional: false,
            is_timed_by_log: false,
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
        Self { is_timed_by_log: true, ..source }
    }

    /// Takes each event's time from the event.
    pub fn timed_by(self, time_of: impl Fn(&T) -> Time + 'static) -> Self {
        let mut decode = self.decode;
        let decode =
            Box::new(move |message: &Message<'_>, clocks| match decode(message, clocks)? {
                Decoded::Event(event, _) => {
                    let time = time_of(&event);
                    Ok(Decoded::Event(event, time))
                }
                heartbeat => Ok(heartbeat),
            });
        Self { decode, is_timed_by_log: false, ..self }
    }

    /// How far behind the latest event of its partition an event may be, and still be waited for.
    pub fn lateness(self, lateness: Duration) -> Self {
        Self { lateness: millis(lateness), ..self }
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
        clock: Watermark,
        meter: Rc<InputMeter>,
        events: Downstream<T>,
        rejects: Downstream<Reject>,
    ) -> SourceNode {
        let Self {
            stream,
            decode,
            lateness,
            feed,
            priority,
            is_steady,
            is_provisional,
            is_timed_by_log,
        } = self;
        let watermark_of = move |decoded: &Decoded<T>, message: &Message<'_>, cap: WatermarkCap| {
            let is_capped = (is_steady && !(is_provisional && cap.is_believed))
                || (cap.is_disproved && !is_timed_by_log);
            decoded.watermark(
                if is_capped { cap } else { WatermarkCap::plain(message.logged) },
                lateness,
            )
        };
        let decode = Rc::new(RefCell::new(decode));
        let peek_decode = decode.clone();
        let peek = move |message: &Message<'_>, cap: WatermarkCap| {
            Some(watermark_of(&peek_decode.borrow_mut()(message, cap.clocks()).ok()?, message, cap))
        };
        let uncapped = Watermark::behind(Vec::new());
        let (name, watermark, full) = (stream.clone(), clock.clone(), uncapped.clone());
        let counts = meter.clone();
        let push = move |step: &mut OperatorContext, message: &Message<'_>, cap: WatermarkCap| {
            let decoded = match decode.borrow_mut()(message, cap.clocks()) {
                // It could not wait for other partitions' events, since no watermark is later.
                Ok(Decoded::Event(..))
                    if watermark.get() >= Time::MAX - lateness && watermark.leads_to_sorter() =>
                {
                    Err("an event follows the heartbeat of Time::MAX that ended its partition"
                        .into())
                }
                decoded => decoded,
            };
            match decoded {
                Ok(decoded) => {
                    let reached = watermark_of(&decoded, message, cap);
                    if reached < decoded.time().saturating_sub(lateness) {
                        full.raise(
                            decoded.watermark(WatermarkCap::plain(message.logged), lateness),
                        );
                    }
                    if let Decoded::Event(event, time) = decoded {
                        counts.note_event(step.now, message, time);
                        events.push_at(step, time, event);
                    }
                    watermark.raise(reached);
                }
                Err(mut error) => {
                    error.truncate(error.floor_char_boundary(MAX_ERROR_BYTES));
                    assert!(
                        rejects.is_attached(),
                        "{error}; use Job::rejects to pass such records"
                    );
                    counts.note_reject(step.now, message, &error);
                    let Message { partition, offset, logged, .. } = *message;
                    rejects.push_at(
                        step,
                        logged,
                        Reject { stream: name.clone(), partition, offset, error },
                    );
                }
            }
        };
        SourceNode {
            stream,
            meter,
            feed,
            asked_feed: feed,
            clock,
            uncapped,
            has_probation: !(is_steady || is_timed_by_log),
            is_provisional,
            push: Box::new(push),
            peek: Box::new(peek),
            stated_priority: priority,
            is_awaited: false,
        }
    }
}
