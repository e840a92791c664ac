//! Stores as people see them: entries in JSON.

use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::encoding::Time;

/// Shows a [`Viewer`] every entry of one store. It knows the types that the store has forgotten.
pub type View = Box<dyn Fn(&mut Viewer<'_>)>;

/// An entry's key, the time at which it falls due or expires, and its value.
pub type Shown = (Box<RawValue>, Option<Time>, Box<RawValue>);

/// Collects a store's entries, or only those of one key.
pub struct Viewer<'a> {
    /// The key as JSON. A string may also go without its quotes.
    pub key: Option<&'a str>,
    /// What it has collected.
    pub entries: Vec<Shown>,
}

impl Viewer<'_> {
    /// Collects an entry, if it is wanted.
    pub fn show(&mut self, key: &impl Serialize, until: Option<Time>, value: &impl Serialize) {
        let key = json(key);
        let spells =
            |wanted| serde_json::from_str::<String>(key.get()).is_ok_and(|it| it == wanted);
        if self.key.is_none_or(|wanted| key.get() == wanted || spells(wanted)) {
            self.entries.push((key, until, json(value)));
        }
    }
}

fn json(value: &impl Serialize) -> Box<RawValue> {
    let excuse = |error| to_raw_value(&format!("not expressible in JSON: {error}"));
    to_raw_value(value).or_else(excuse).expect("a string is JSON")
}
