//! A source at work in one partition: decoding records, rejecting bad ones, and raising the watermark.
//!
//! If its events go straight to a process, a batch of them is decoded first. The process previews them all,
//! so that the cache misses of its lookups overlap. They are then pushed one by one, as any others are.

use std::collections::VecDeque;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::Time;

use crate::graph::input_meter::InputMeter;
use crate::graph::{Downstream, Intake, OperatorContext};
use crate::message::{Decoded, LogClocks, Message, WatermarkCap};
use crate::spare;
use crate::watermark::Watermark;

/// A decoder's error may quote any amount of its record, and the reject must still fit in a marker.
const MAX_ERROR_BYTES: usize = 1024;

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

pub(super) type Decoder<T> = Box<dyn FnMut(&Message<'_>, LogClocks) -> Decoding<T>>;
type Decoding<T> = Result<Decoded<T>, String>;

pub(super) struct SourceIntake<T> {
    pub stream: String,
    pub decode: Decoder<T>,
    pub lateness: Time,
    pub is_steady: bool,
    pub is_provisional: bool,
    pub is_timed_by_log: bool,
    pub watermark: Watermark,
    pub uncapped: Watermark,
    pub meter: Rc<InputMeter>,
    pub events: Downstream<T>,
    pub rejects: Downstream<Reject>,
    /// Unset once a preview has reached no process that uses it.
    pub looks_ahead: bool,
    /// The records that were decoded ahead, if there are any.
    pub ahead: Option<Box<Ahead<T>>>,
    /// The offset of the first of them.
    pub next_offset: u64,
}

pub(super) struct Ahead<T>(VecDeque<Decoding<T>>);

impl<T> Default for Ahead<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> SourceIntake<T> {
    #[inline]
    fn watermark_of(&self, decoded: &Decoded<T>, message: &Message<'_>, cap: WatermarkCap) -> Time {
        let is_capped = (self.is_steady && !(self.is_provisional && cap.is_believed))
            || (cap.is_disproved && !self.is_timed_by_log);
        let cap = if is_capped { cap } else { WatermarkCap::plain(message.logged) };
        decoded.watermark(cap, self.lateness)
    }

    #[inline]
    fn admit(
        &mut self,
        step: &mut OperatorContext,
        decoded: Decoding<T>,
        message: &Message<'_>,
        cap: WatermarkCap,
    ) {
        let decoded = match decoded {
            // It could not wait for other partitions' events, since no watermark is later.
            Ok(Decoded::Event(..))
                if self.watermark.get() >= Time::MAX - self.lateness
                    && self.watermark.leads_to_sorter() =>
            {
                let error = "an event follows the heartbeat of Time::MAX that ended its partition";
                return self.reject(step, message, error.into());
            }
            Ok(decoded) => decoded,
            Err(error) => return self.reject(step, message, error),
        };
        let reached = self.watermark_of(&decoded, message, cap);
        if reached < decoded.time().saturating_sub(self.lateness) {
            self.uncapped
                .raise(decoded.watermark(WatermarkCap::plain(message.logged), self.lateness));
        }
        if let Decoded::Event(event, time) = decoded {
            self.meter.note_event(step.now, message, time);
            self.events.push_at(step, time, event);
        }
        self.watermark.raise(reached);
    }

    #[cold]
    fn reject(&self, step: &mut OperatorContext, message: &Message<'_>, mut error: String) {
        error.truncate(error.floor_char_boundary(MAX_ERROR_BYTES));
        assert!(self.rejects.is_attached(), "{error}; use Job::rejects to pass such records");
        self.meter.note_reject(step.now, message, &error);
        let Message { partition, offset, logged, .. } = *message;
        let reject = Reject { stream: self.stream.clone(), partition, offset, error };
        self.rejects.push_at(step, logged, reject);
    }
}

impl<T: 'static> Intake for SourceIntake<T> {
    fn push(&mut self, step: &mut OperatorContext, message: &Message<'_>, cap: WatermarkCap) {
        let decoded = (self.decode)(message, cap.clocks());
        self.admit(step, decoded, message, cap);
    }

    fn peek(&mut self, message: &Message<'_>, cap: WatermarkCap) -> Option<Time> {
        let decoded = (self.decode)(message, cap.clocks()).ok()?;
        Some(self.watermark_of(&decoded, message, cap))
    }

    fn looks_ahead(&self) -> bool {
        self.looks_ahead
    }

    fn decode_ahead(&mut self, message: &Message<'_>) {
        let decoded = match (self.decode)(message, WatermarkCap::plain(message.logged).clocks()) {
            Ok(Decoded::Event(event, time)) => {
                let (event, is_useful) = self.events.preview(event);
                self.looks_ahead = is_useful;
                Ok(Decoded::Event(event, time))
            }
            other => other,
        };
        assert_eq!(message.offset, self.decoded_end(), "records are decoded in order");
        self.ahead.get_or_insert_with(spare::take).0.push_back(decoded);
    }

    fn decoded_end(&self) -> u64 {
        self.next_offset + self.ahead.as_ref().map_or(0, |it| it.0.len() as u64)
    }

    fn seek(&mut self, offset: u64) {
        let before = std::mem::replace(&mut self.next_offset, offset);
        if let Some(ahead) = self.ahead.as_mut().filter(|_| offset != before) {
            ahead.0.drain(..offset.wrapping_sub(before).min(ahead.0.len() as u64) as usize);
        }
    }

    fn push_decoded(&mut self, step: &mut OperatorContext, message: &Message<'_>) {
        let decoded = self.ahead.as_mut().and_then(|it| it.0.pop_front()).expect("one is kept");
        self.ahead.take_if(|it| it.0.is_empty()).into_iter().for_each(spare::give_back);
        self.next_offset += 1;
        self.admit(step, decoded, message, WatermarkCap::plain(message.logged));
    }
}
