//! The input `adjustments`: refunds and other corrections of an advertiser's total, and what makes one bad (rule 7).

use serde::{Deserialize, Serialize};
use tagline_stream::{LogClocks, Message, RecordContents, Source, Time};

use crate::events::{Decoding, Id, MAX_BUDGET, timed};
use crate::json::{Field, fields};
use crate::ledger::Entry;
use crate::pending::Place;

const MAX_NOTE_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Adjustment {
    pub adjustment_id: Id,
    pub advertiser: Id,
    pub amount: i64,
    pub click_id: Option<Id>,
    pub note: Option<Id>,
    pub ts: Time,
    /// Its record, which the ledger may yet reject.
    pub partition: u32,
    pub offset: u64,
    pub contents: RecordContents,
    pub place: Place,
}

impl Adjustment {
    pub const FIELDS: [&'static str; 7] =
        ["adjustment_id", "advertiser", "amount", "click_id", "note", "ts", "heartbeat"];

    pub fn source(stream: &str) -> Source<Entry> {
        Source::with_clocks(stream, |message, clocks| {
            Self::decode(fields(message, Self::FIELDS)?, message, clocks)
        })
    }

    pub fn decode(
        [adjustment_id, advertiser, amount, click_id, note, ts, heartbeat]: [Field<'_>; 7],
        message: &Message<'_>,
        clocks: LogClocks,
    ) -> Decoding<Entry> {
        // A record that is read from columns comes without its value, and is then decoded again with it.
        message.value.ok_or("the value is null")?;
        if heartbeat.is_true() {
            return Err("adjustments takes no heartbeats".into());
        }
        timed(message, ts, heartbeat, || {
            Ok(Entry::Adjustment(Box::new(Self {
                adjustment_id: adjustment_id.id()?,
                advertiser: advertiser.id()?,
                amount: amount.signed_number(MAX_BUDGET)?,
                click_id: click_id.if_given().map(Field::id).transpose()?,
                note: note.if_given().map(|it| it.text(MAX_NOTE_BYTES)).transpose()?,
                ts: ts.number(Time::MAX as u64)? as Time,
                partition: message.partition,
                offset: message.offset,
                contents: RecordContents::of(message),
                place: Place::new(clocks),
            })))
        })
    }
}
