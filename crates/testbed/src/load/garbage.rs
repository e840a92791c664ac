//! Bad input, of each kind that rule 7 names.
//!
//! Most of it is one flaw away from a good event, so a job that let it through would also count it.

use super::{Advertiser, Advertisers, Id};
use crate::stream::Stream;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Null,
    Empty,
    NotUtf8,
    CutShort,
    NotAnObject,
    BytesAfter,
    NoTime,
    TimeAsText,
    FractionalTime,
    NegativeTime,
    FarFuture,
    EmptyName,
    LongName,
    /// Money out of range; on `clicks`, which has none, an id that is a negative number.
    BadAmount,
    /// A heartbeat on `budgets`; elsewhere, one from the far future.
    BadHeartbeat,
}

impl Flaw {
    pub const ALL: [Self; 15] = [
        Self::Null,
        Self::Empty,
        Self::NotUtf8,
        Self::CutShort,
        Self::NotAnObject,
        Self::BytesAfter,
        Self::NoTime,
        Self::TimeAsText,
        Self::FractionalTime,
        Self::NegativeTime,
        Self::FarFuture,
        Self::EmptyName,
        Self::LongName,
        Self::BadAmount,
        Self::BadHeartbeat,
    ];
}

/// A record that must be rejected.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Garbage {
    pub stream: Stream,
    pub flaw: Flaw,
    pub id: Id,
    pub advertiser: Advertiser,
    pub ts: i64,
}

impl Garbage {
    pub fn value(self, advertisers: &Advertisers) -> Option<Vec<u8>> {
        let Self { stream, flaw, id, ts, .. } = self;
        let far_future = ts + 2 * 3_600_000;
        let name = match flaw {
            Flaw::EmptyName => String::new(),
            // 257 characters, but 514 bytes.
            Flaw::LongName => r"\u00e9".repeat(257),
            _ => advertisers.name(self.advertiser).to_owned(),
        };
        let amount = |limit: u64| if flaw == Flaw::BadAmount { limit + 1 } else { 1 };
        let (price, budget) = (amount(10_u64.pow(9)), amount(10_u64.pow(15)));
        let fields = match stream {
            Stream::Bids => format!(r#""advertiser":"{name}","bid_id":"{id}","price":{price}"#),
            Stream::Impressions => {
                format!(r#""advertiser":"{name}","impression_id":"{id}","cpc":{price}"#)
            }
            Stream::Budgets => format!(r#""advertiser":"{name}","budget":{budget}"#),
            _ if flaw == Flaw::BadAmount => format!(r#""click_id":-7,"impression_id":"{id}""#),
            _ => format!(r#""click_id":"{name}","impression_id":"{id}""#),
        };
        let text = match flaw {
            Flaw::Null => return None,
            Flaw::Empty => String::new(),
            Flaw::CutShort => format!(r#"{{{fields},"ts":{ts}"#),
            Flaw::NotAnObject => format!(r#"["{id}","{name}",1,{ts}]"#),
            Flaw::BytesAfter => format!(r#"{{{fields},"ts":{ts}}}x"#),
            Flaw::NoTime => format!("{{{fields}}}"),
            Flaw::TimeAsText => format!(r#"{{{fields},"ts":"{ts} ms"}}"#),
            Flaw::FractionalTime => format!(r#"{{{fields},"ts":{ts}.5}}"#),
            Flaw::NegativeTime => format!(r#"{{{fields},"ts":-1}}"#),
            Flaw::FarFuture => format!(r#"{{{fields},"ts":{far_future}}}"#),
            Flaw::BadHeartbeat => {
                let ts = if stream == Stream::Budgets { ts } else { far_future };
                format!(r#"{{"heartbeat":true,"ts":{ts}}}"#)
            }
            Flaw::NotUtf8 | Flaw::EmptyName | Flaw::LongName | Flaw::BadAmount => {
                format!(r#"{{{fields},"ts":{ts}}}"#)
            }
        };
        let mut value = text.into_bytes();
        if flaw == Flaw::NotUtf8 {
            // Every layout starts with a short field name and then the advertiser's.
            value[r#"{"advertiser":"a"#.len()] = 0xff;
        }
        Some(value)
    }
}
