//! The rows that cannot be computed or written.

use serde::Serialize;
use tagline_stream::{Either, Sink, Stream};

use crate::value::{Fault, GroupKey, Value};

/// A reject shows so many characters of its row.
const SHOWN_CHARS: usize = 1000;

/// The stream that gets rejected rows.
#[derive(Clone)]
pub(super) struct Rejects(pub String);

#[derive(Serialize)]
pub(super) struct Rejected {
    reason: Fault,
    /// The values that the query had kept of it at that point.
    row: String,
}

impl Rejected {
    #[cold]
    pub fn new(reason: Fault, row: &[Value]) -> Self {
        let show = |value: &Value| match value {
            Value::Double(value) => value.0.to_string(),
            other => GroupKey::new(std::slice::from_ref(other)).to_string(),
        };
        let row = Vec::from_iter(row.iter().map(show)).join(", ");
        Self { reason, row: format!("{row:.SHOWN_CHARS$}") }
    }
}

impl Rejects {
    pub fn write(&self, rejected: Stream<Rejected>) {
        let advice = format!("the stream {} has the reason", self.0);
        rejected.counted_as_rejects(&advice).write_aside(Sink::json(&self.0));
    }

    /// Writes the rejected rows, and gives the rest.
    pub fn divert<T: 'static>(&self, judged: Stream<Either<T, Rejected>>) -> Stream<T> {
        let (rest, rejected) = judged.split();
        self.write(rejected);
        rest
    }
}
