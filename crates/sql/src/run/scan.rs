//! Reading tables. A stream is read once, however often the query names it.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_stream::{Decoded, Job, Message, Out, Process, Source, Time};

use super::flow::{Changes, Flow, Rejected, Rejects, replacement};
use crate::plan::{Node, Table};
use crate::value::{Fault, GroupKey, Row};

/// In a query that runs in the client, a record with this header and no value ends its partition.
pub(crate) const END_HEADER: &str = "tagline.end-of-input";

type Decoder<T> = fn(&Table, &Message<'_>) -> Result<(T, Time), Fault>;

pub(super) struct Scans {
    /// A copy of each stream for each of its scans.
    copies: BTreeMap<String, Vec<Flow>>,
    operators: usize,
}

impl Scans {
    pub fn new(job: &mut Job, root: &Node, can_end: bool) -> Self {
        let mut copies = BTreeMap::<_, Vec<Flow>>::new();
        for table in root.tables() {
            let flows = copies.entry(table.stream.clone()).or_default();
            match flows.pop() {
                Some(flow) => flows.extend(<[Flow; 2]>::from(flow.branch())),
                None => flows.push(read(job, table, can_end)),
            }
        }
        Self { copies, operators: 0 }
    }

    /// A table's rows. Those that are late go to `late`, if that is given.
    pub fn take(&mut self, table: &Table, late: Option<&Rejects>) -> Flow {
        let flow =
            self.copies.get_mut(&table.stream).and_then(Vec::pop).expect("each scan has a copy");
        match (flow, late) {
            (Flow::Rows(rows), Some(rejects)) => {
                let (on_time, late) = rows.split_late();
                let reason = format!("the row is behind the watermark of {}", table.stream);
                rejects.write(late.map(move |row| Rejected::new(reason.clone(), row)));
                Flow::Rows(on_time)
            }
            (flow, _) => flow,
        }
    }

    /// A name for the state of the next operator that has any.
    pub fn next_name(&mut self) -> String {
        self.operators += 1;
        format!("operator {}", self.operators)
    }
}

fn read(job: &mut Job, table: &Table, can_end: bool) -> Flow {
    if table.primary_key.is_empty() {
        return Flow::Rows(job.read(source(table, can_end, Table::decode)));
    }
    let upserts = job.read(source(table, can_end, |table, message| match message.value {
        Some(_) => table.decode(message).map(|(row, time)| ((table.key_of(&row), Some(row)), time)),
        None => Ok(((table.decode_key(message)?, None), message.logged)),
    }));
    let name = format!("rows of {}", table.stream);
    let keyed = upserts.key_by(|(key, _)| key.clone());
    Flow::Changes(keyed.process(|state| Latest(state.table(&name).on_demand())).unordered())
}

fn source<T: 'static>(table: &Table, can_end: bool, decode: Decoder<T>) -> Source<T> {
    let lateness = Duration::from_millis(table.watermark.map_or(0, |(_, ms)| ms.unsigned_abs()));
    let own = table.clone();
    let source = Source::new(&table.stream, move |message| {
        if can_end
            && message.value.is_none()
            && message.headers.into_iter().any(|(name, _)| name == END_HEADER)
        {
            return Ok(Decoded::Heartbeat(Time::MAX));
        }
        decode(&own, message).map(|(event, time)| Decoded::Event(event, time))
    });
    source.lateness(lateness)
}

/// Turns upserts and deletions into changes.
struct Latest(tagline_stream::Table<GroupKey, Row>);

impl Process for Latest {
    type Key = GroupKey;
    type In = (GroupKey, Option<Row>);
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.0.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, new): Self::In, out: &mut Out<'_, Changes>) {
        let old = self.0.remove(key);
        new.iter().for_each(|row| self.0.insert(key, row.clone()));
        replacement(old, new).into_iter().for_each(|changes| out.emit(changes));
    }
}
