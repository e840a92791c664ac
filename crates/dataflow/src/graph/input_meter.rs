//! What a source counts in one partition, for `status` and the metrics. No result depends on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tagline_metadata::{Incident, Incidents, InputReport, KeyPlacement, PartitionWatermark};
use tagline_state::{Grace, Time};

use crate::api::Reject;
use crate::graph::SourceNode;

/// A warning quotes no more of a decoder's error than this.
const MAX_DETAIL_BYTES: usize = 200;
/// A watermark beyond this comes from a heartbeat of `Time::MAX`, or stands for a partition that
/// the stream does not have.
const ENDED: Time = Time::MAX / 2;

pub struct InputMeter {
    events: Cell<u64>,
    earliest_event: Cell<Time>,
    rejects: RefCell<Counter<String>>,
    grace: Grace,
    /// Each with how long after its time it was logged.
    late_events: RefCell<Counter<Time>>,
}

/// Records with one kind of fault, and what is known of the last.
#[derive(Default)]
struct Counter<T> {
    count: u64,
    read_at: Duration,
    offset: u64,
    detail: T,
}

impl InputMeter {
    pub fn new(grace: Grace) -> Self {
        Self {
            events: Cell::new(0),
            earliest_event: Cell::new(Time::MAX),
            rejects: RefCell::default(),
            grace,
            late_events: RefCell::default(),
        }
    }

    /// Notes events with these times, of which the first is at `offset`.
    #[inline]
    pub fn note_events(&self, now: Duration, offset: u64, logged: Time, times: &[Time]) {
        let earliest = times.iter().copied().fold(Time::MAX, Time::min);
        self.events.set(self.events.get() + times.len() as u64);
        self.earliest_event.set(self.earliest_event.get().min(earliest));
        if logged.saturating_sub(earliest) > self.grace.get() {
            let delays = (offset..).zip(times.iter().map(|&time| logged.saturating_sub(time)));
            for (offset, delay) in delays.filter(|it| it.1 > self.grace.get()) {
                self.late_events.borrow_mut().note(now, offset, delay);
            }
        }
    }

    pub fn note_reject(&self, now: Duration, offset: u64, error: &str) {
        self.rejects.borrow_mut().note(now, offset, shortened(error).into());
    }
}

impl<T> Counter<T> {
    fn note(&mut self, now: Duration, offset: u64, detail: T) {
        *self = Self { count: self.count + 1, read_at: now, offset, detail };
    }

    fn report(&self, now: Duration, partition: u32, describe: fn(&T) -> String) -> Incidents {
        let last = (self.count > 0).then(|| Incident {
            ago_ms: now.saturating_sub(self.read_at).as_millis() as u64,
            partition,
            offset: self.offset,
            detail: describe(&self.detail),
        });
        Incidents { count: self.count, last }
    }
}

impl SourceNode {
    /// What it has seen in the lane of this `partition`.
    pub fn report(&self, now: Duration, partition: u32, placement: KeyPlacement) -> InputReport {
        let (meter, watermark) = (&self.meter, self.clock.get());
        let watermark_ms = (watermark > Time::MIN).then_some(watermark);
        let own = (watermark < ENDED).then_some(PartitionWatermark { watermark_ms, partition });
        InputReport {
            stream: self.stream.clone(),
            events: meter.events.get(),
            earliest_event_ms: (meter.events.get() > 0).then(|| meter.earliest_event.get()),
            rejects: meter.rejects.borrow().report(now, partition, String::clone),
            returned_rejects: 0,
            placement,
            // A late event does no harm where nothing goes by event time.
            late_events: match self.clock.is_awaited() {
                true => meter.late_events.borrow().report(now, partition, describe_delay),
                false => Incidents::default(),
            },
            is_awaited: self.clock.is_awaited(),
            slowest: own,
            fastest: own,
        }
    }
}

/// The events that a task has [rejected](crate::Stream::counted_as_rejects) after decoding, by the number of their source.
#[derive(Default)]
pub struct RejectedEvents {
    counters: BTreeMap<usize, Counter<(u32, Rc<str>)>>,
    /// How many of each source's a later stage has sent back.
    returned: BTreeMap<usize, u64>,
}

impl RejectedEvents {
    pub fn note(&mut self, now: Duration, source: usize, detail: Rc<str>) {
        self.counters.entry(source).or_default().note(now, 0, (Incident::NO_PARTITION, detail));
    }

    /// The same for a record that a later stage has sent back.
    pub fn note_record(&mut self, now: Duration, source: usize, reject: &Reject) {
        let detail = (reject.partition, shortened(&reject.error).into());
        self.counters.entry(source).or_default().note(now, reject.offset, detail);
        *self.returned.entry(source).or_default() += 1;
    }

    pub fn reports(
        &self,
        now: Duration,
        sources: &[SourceNode],
    ) -> impl Iterator<Item = InputReport> {
        self.counters.iter().map(move |(&source, counter)| InputReport {
            stream: sources[source].stream.clone(),
            rejects: counter.report(now, counter.detail.0, |it| it.1.to_string()),
            returned_rejects: self.returned.get(&source).copied().unwrap_or(0),
            ..InputReport::default()
        })
    }
}

fn shortened(error: &str) -> &str {
    &error[..error.floor_char_boundary(MAX_DETAIL_BYTES)]
}

fn describe_delay(delay_ms: &Time) -> String {
    let delay = humantime::format_duration(Duration::from_secs(delay_ms.unsigned_abs() / 1000));
    format!("it was logged {delay} after it happened")
}
