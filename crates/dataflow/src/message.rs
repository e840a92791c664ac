//! A record of an input stream, and how far it moves its partition's watermark.

use tagline_log::{ClockLead, SliceMeta};
use tagline_state::Time;

/// A producer's clock that is no further ahead than this is taken to be right.
const CLOCK_TOLERANCE_MS: Time = 60_000;
/// Above the rounding of a mark's leads, and what a change from one node's clock to another's amounts to.
pub(crate) const CLOCK_JITTER_MS: Time = 6_000;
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

impl LogClocks {
    /// The readings for a record that no jump of the clocks affects, as is any that is read from columns.
    #[inline]
    pub fn without_jump(logged: Time) -> Self {
        Self { wall: logged, steady: logged }
    }
}

/// What a [`Message`] turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoded<T> {
    /// An event, and when it happened.
    Event(T, Time),
    /// Word that event time has come this far, and nothing else.
    ///
    /// `Time::MAX` ends the partition. If the job's events wait for each other after a
    /// shuffle, as those of a [`Process`](crate::Process) can, any later one is a [`Reject`](crate::Reject).
    Heartbeat(Time),
}

/// How far one record may move the watermark of a [steady](crate::Source::steady) source: a leap of the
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
    /// See [`ClockLead::hold_s`].
    pub(crate) hold: Time,
    /// Whether the leap has been taken back, so that it holds for a source that is not steady too.
    pub(crate) is_disproved: bool,
    /// Whether the clocks have kept to the leap for long enough to be believed.
    pub(crate) is_believed: bool,
}

/// How far a watermark must stay behind the time of this slice, because a transaction has older records to come.
#[inline]
pub(crate) fn hold(mark: &SliceMeta) -> Time {
    1000 * Time::from(mark.lead.hold_s())
}

impl WatermarkCap {
    /// The cap of a record that was logged at this time, if no leap is in doubt.
    #[inline]
    pub(crate) fn plain(logged: Time) -> Self {
        Self {
            steady: logged,
            wall: logged,
            suspect_lead: 0,
            suspect_until: Time::MAX,
            hold: 0,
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
        let leads = [mark.lead.logged_s(), mark.lead.wall_ahead_s(), mark.lead.wall_behind_s()];
        let [logged_lead, wall_lead, wall_lag] = leads.map(|it| 1000 * Time::from(it));
        let steady = (mark.logged_ms as Time).saturating_sub(logged_lead);
        // The nodes' clocks may have been put right before the producer's.
        let own_lead = timestamp.saturating_sub(steady).min(logged_lead);
        let own_lead = if own_lead > CLOCK_TOLERANCE_MS { own_lead } else { 0 };
        let suspect_until = match wall_lead {
            0 => Time::MAX,
            _ => steady.saturating_add(wall_lead.max(logged_lead) + SHARED_CLOCK_SPREAD_MS),
        };
        let is_disproved = logged_lead > wall_lead + CLOCK_JITTER_MS;
        Self {
            steady,
            wall: steady.saturating_add(wall_lead.min(logged_lead) - wall_lag),
            suspect_lead: wall_lead.max(own_lead),
            suspect_until,
            hold: hold(mark),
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
    pub(crate) fn clocks(self) -> LogClocks {
        LogClocks { wall: self.wall, steady: self.steady }
    }
}

impl<T> Decoded<T> {
    pub(crate) fn time(&self) -> Time {
        let (Self::Event(_, time) | Self::Heartbeat(time)) = *self;
        time
    }

    /// The most that it counts as, if it was logged at this time under a hold.
    pub(crate) fn held_time(&self, logged: Time, hold: Time) -> Time {
        match *self {
            // The outage does not explain it, so it is ahead on purpose.
            Self::Heartbeat(time) if time > logged.saturating_add(SHARED_CLOCK_SPREAD_MS) => time,
            _ => logged.saturating_sub(hold),
        }
    }

    /// The watermark of its partition is at least this once it has been processed.
    pub(crate) fn watermark(&self, cap: WatermarkCap, lateness: Time) -> Time {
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
