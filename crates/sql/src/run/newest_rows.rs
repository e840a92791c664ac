//! The row that each key of a result shows, where a key can have several and they expire one by one.
//!
//! Expiry writes nothing, so the stream keeps a key's last row although that has expired. The row behind it then is the
//! newest, but has not been written.

use smol_str::SmolStr;
use tagline_stream::{ClusterFormat, Out, State, Table};

use super::expiry::Ttl;
use super::hidden_rows;
use super::sink::{Shown, Upsert};

/// The first format whose workers have the table of unwritten rows.
const UNWRITTEN_FORMAT: u32 = 23;

pub(super) struct NewestRows {
    pub shown: Shown,
    /// The keys for which the stream has another row than `shown`. There is none without expiry.
    unwritten: Option<Table<(SmolStr, ()), ()>>,
    format: ClusterFormat,
}

impl NewestRows {
    /// It must be made after the [`HiddenRows`](hidden_rows::HiddenRows), whose last annex it adds.
    pub fn new(state: &mut State<SmolStr>, shown: Shown, ttl: Ttl) -> Self {
        let unwritten = ttl.map(|_| state.annexed_table(hidden_rows::NAME));
        Self { shown, unwritten, format: state.cluster_format() }
    }

    /// Notes a key's newest row after some of its rows have expired.
    pub fn expire_to(&mut self, key: &SmolStr, newest: Option<&String>) {
        if self.shown.rows.get(key).as_deref() == newest {
            return;
        }
        self.shown.set(key, newest);
        let Some(unwritten) = &mut self.unwritten else { return };
        match newest.is_some() && self.format.has(UNWRITTEN_FORMAT) {
            true => unwritten.insert(&(key.clone(), ()), ()),
            false => _ = unwritten.remove(&(key.clone(), ())),
        }
    }

    /// As [`Shown::write`], after changes that may have added a row. One that is forgotten may be the one in the stream.
    pub fn write(
        &mut self,
        upsert: Upsert,
        (has_added, may_be_forgotten): (bool, bool),
        out: &mut Out<'_, Upsert>,
    ) {
        let (key, newest) = (&upsert.0, upsert.1.as_ref());
        if let Some(unwritten) = &mut self.unwritten
            && (has_added || may_be_forgotten || self.shown.rows.get(key).as_deref() != newest)
            && unwritten.remove(&(key.clone(), ())).is_some()
        {
            self.shown.set(key, newest);
            return out.emit(upsert);
        }
        self.shown.write(upsert, may_be_forgotten, out);
    }
}
