//! The job's output, as one reader sees it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tagline_batch::{Batch, Unpacker};
use tagline_log::{Order, Position, ReadKey, ReadSpec, Session, Slice, Source, Tag, Topology};
use tagline_metadata::Job;
use tagline_stream::{Reject, Window};

use super::job::{ENTRIES, Entry, Payment, REJECTS, WINDOWS};
use super::tags;
use crate::Program;

/// Rows by their partition and offset.
#[derive(Default, PartialEq)]
pub(super) struct Output {
    /// Each with the position of its marker.
    pub entries: BTreeMap<(Tag, u64), (Entry, Position)>,
    pub windows: BTreeMap<(Tag, u64), Window<u32, u64>>,
    pub rejects: BTreeMap<(Tag, u64), Reject>,
}

impl Output {
    /// The offset after the last entry of each partition.
    pub fn end_offsets(&self) -> BTreeMap<Tag, u64> {
        self.entries.keys().map(|&(tag, offset)| (tag, offset + 1)).collect()
    }
}

pub(super) struct Consumer {
    pub output: Output,
    /// When each payment's entry was read.
    pub arrivals: Vec<(Payment, Duration)>,
    session: Session,
    entries: ReadKey,
    windows: ReadKey,
    rejects: Option<ReadKey>,
    unpacker: Unpacker,
}

impl Consumer {
    pub fn new(topology: Topology, seed: u64, job: &Job, source: Source) -> Self {
        Self::with_windows(topology, seed, job, source, WINDOWS)
    }

    /// The same with the windows of this stream.
    pub fn with_windows(
        topology: Topology,
        seed: u64,
        job: &Job,
        source: Source,
        windows: &str,
    ) -> Self {
        let mut session = Session::new(topology, seed);
        let mut read = |stream| {
            session.read(ReadSpec {
                order: Order::Ahead,
                source,
                ..ReadSpec::new(tags(job, stream))
            })
        };
        let [entries, windows] = [ENTRIES, windows].map(&mut read);
        let rejects = job.tag(REJECTS, 0).map(|_| read(REJECTS));
        Self {
            output: Output::default(),
            arrivals: Vec::new(),
            session,
            entries,
            windows,
            rejects,
            unpacker: Unpacker::new(),
        }
    }

    /// Whether its streams account for at least so many payments.
    pub fn covers(&self, payments: usize) -> bool {
        let counted: u64 = self.output.windows.values().map(|window| window.value).sum();
        let rejected = || self.output.entries.values().filter_map(|it| it.0.reject()).count();
        self.output.entries.len() >= payments
            && counted >= payments as u64
            && (self.rejects.is_none() || self.output.rejects.len() >= rejected())
    }

    fn take(&mut self, read: ReadKey) -> Vec<Slice> {
        let batch = self.session.take(read).expect("nobody trims the output");
        batch.unwrap_or_default().slices
    }

    fn rows<T: DeserializeOwned>(&mut self, slice: &Slice) -> Vec<((Tag, u64), T)> {
        let batch = Batch::parse(&slice.data).expect("tasks write sound batches");
        let records = self.unpacker.records(batch).into_iter().flatten().flatten();
        let rows = records.flat_map(|it| serde_json::from_slice(it.value.unwrap_or_default()));
        let rows: Vec<_> = (slice.mark.offset..).map(|it| (slice.tag, it)).zip(rows).collect();
        assert_eq!(rows.len(), slice.mark.count as usize, "a slice has a row for each offset");
        rows
    }
}

impl Program for Consumer {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        for slice in self.take(self.entries) {
            for (at, entry) in self.rows::<Entry>(&slice) {
                self.arrivals.push((entry.noted.payment, now));
                self.output.entries.insert(at, (entry, slice.position()));
            }
        }
        for slice in self.take(self.windows) {
            let rows = self.rows(&slice);
            self.output.windows.extend(rows);
        }
        for slice in self.rejects.map(|it| self.take(it)).unwrap_or_default() {
            let rows = self.rows(&slice);
            self.output.rejects.extend(rows);
        }
        while self.session.poll_event().is_some() {}
        false
    }
}
