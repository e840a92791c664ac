//! Sends one stream of events through [producers that differ](Habits), all to every partition.
//!
//! The order in a partition is then not the script's, so each record is remembered until it is
//! acknowledged, and the oracle and the audit are told its offset.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::Shared;
use super::history::fingerprint;
use crate::kafka::{Directory, Producer};
use crate::load::{Encoder, Event, Habits};
use crate::oracle::Receipt;
use crate::stream::Stream;

const TICK: Duration = Duration::from_millis(1);

pub(super) struct MixedSender {
    stream: Stream,
    members: Vec<Member>,
}

struct Member {
    producer: Producer,
    encoder: Encoder,
    /// What has happened and is not yet due to be sent, with its time and partition.
    backlog: VecDeque<(Duration, u32, Record)>,
    /// For each partition, what has been sent and is not yet acknowledged, with its fingerprint.
    unanswered: Vec<VecDeque<(Record, u32)>>,
}

#[derive(Clone, Copy)]
struct Record {
    beat: u64,
    event: Event,
}

impl MixedSender {
    pub fn open(directory: &Directory, stream: Stream, linger: Duration) -> Result<Self> {
        let partitions = directory.partitions(stream.name()).unwrap_or(0) as usize;
        let member = |habits| {
            Ok(Member {
                producer: Producer::open(directory, stream.name(), linger)?.with_receipts(),
                encoder: Encoder::new(habits),
                backlog: VecDeque::new(),
                unanswered: vec![VecDeque::new(); partitions],
            })
        };
        Ok(Self { stream, members: Habits::MIXED.iter().map(member).collect::<Result<_>>()? })
    }

    /// Returns once all its records are acknowledged. If it gives up, it stops the trial.
    pub fn run(mut self, shared: &Shared) -> Result<()> {
        self.send(shared).inspect_err(|_| shared.stop.store(true, Ordering::Relaxed))
    }

    fn send(&mut self, shared: &Shared) -> Result<()> {
        let (mut script, mut beat) = (shared.script.clone(), 0);
        shared.sleep_until(Duration::ZERO);
        while !shared.is_stopped() && (beat <= script.last_beat() || !self.is_idle()) {
            let now = shared.now();
            script.end_at(shared.end());
            // The last heartbeats close every window, so they wait for all that came before.
            while script.due(beat) <= now
                && (beat < script.last_beat() || beat == script.last_beat() && self.is_idle())
            {
                script.play(beat, self.stream, |partition, &event| {
                    let producer = shared.script.producer_of(beat, &event);
                    let due = shared.script.sent_at(beat, producer);
                    let backlog = &mut self.members[producer as usize].backlog;
                    backlog.push_back((due, partition, Record { beat, event }));
                });
                beat += 1;
            }
            for member in &mut self.members {
                member.send_due(shared, now)?;
                member.report_receipts(shared, self.stream);
            }
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn is_idle(&self) -> bool {
        self.members.iter().all(|it| it.backlog.is_empty() && it.producer.is_idle())
    }
}

impl Member {
    fn send_due(&mut self, shared: &Shared, now: Duration) -> Result<()> {
        while self.producer.has_room()
            && let Some((due, partition, record)) = self.backlog.pop_front_if(|it| it.0 <= now)
        {
            shared.behind_micros.fetch_max((now - due).as_micros() as u64, Ordering::Relaxed);
            let bytes = self.encoder.encode(&record.event, shared.script.advertisers());
            self.unanswered[partition as usize].push_back((record, fingerprint(bytes)));
            self.producer.push(partition, shared.start + due, shared.script.ts(record.beat), bytes);
        }
        self.producer.pump()
    }

    fn report_receipts(&mut self, shared: &Shared, stream: Stream) {
        let at = shared.now();
        for (partition, offsets) in self.producer.take_receipts() {
            // In the judge's order.
            let (mut oracle, mut history) = (shared.oracle.lock(), shared.history.lock());
            for offset in offsets {
                let sent = self.unanswered[partition as usize].pop_front();
                let (Record { beat, event }, print) = sent.expect("it was pushed");
                oracle.acknowledged(Receipt { stream, partition, offset, beat, event, at });
                if shared.plan.audits {
                    history.note_input(stream, partition, offset, print);
                }
            }
        }
        shared.acknowledged.fetch_add(self.producer.take_acknowledged(), Ordering::Relaxed);
    }
}
