//! The background task behind a [`Client`](super::Client): it owns the session, carries out what
//! the handles ask, and passes events to whoever waits for them.

use std::collections::{HashMap, VecDeque};

use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::{Batch, CallId, Event, ReadError, ReadKey, Session, WriterKey};
use crate::protocol::Reply;
use crate::{Answer, Failure, Fence, Position, Record, Refusal, Transport};

/// Something that a handle wants done. Each handle limits how many it has outstanding.
pub(super) type DriverCommand = Box<dyn FnOnce(&mut ClientDriver) + Send>;

type Opened = Result<(WriterKey, Fence), Refusal>;

pub(super) struct ClientDriver {
    pub session: Session,
    pub calls: HashMap<CallId, oneshot::Sender<Result<Answer, Failure>>>,
    pub inquiries: HashMap<CallId, oneshot::Sender<Option<Reply>>>,
    pub opening: HashMap<WriterKey, oneshot::Sender<Opened>>,
    pub writers: HashMap<WriterKey, Receipts>,
    pub takers: HashMap<ReadKey, oneshot::Sender<Result<Batch, ReadError>>>,
}

/// A writer's unsettled records, oldest first, and why it ended if it did.
#[derive(Default)]
pub(super) struct Receipts {
    waiting: VecDeque<Receipt>,
    ended: Option<Refusal>,
}

pub(super) struct Receipt {
    pub outcome: oneshot::Sender<Result<Position, Failure>>,
    pub _room: OwnedSemaphorePermit,
}

impl ClientDriver {
    /// Runs until every handle is dropped.
    pub async fn run(
        mut transport: Transport,
        session: Session,
        mut errands: mpsc::UnboundedReceiver<DriverCommand>,
    ) {
        let (calls, inquiries, opening, writers, takers) = Default::default();
        let mut task = Self { session, calls, inquiries, opening, writers, takers };
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                () = transport.exchange(&mut task.session) => task.cancel_abandoned_calls(),
                count = errands.recv_many(&mut batch, 4096) => if count == 0 { return },
            }
            batch.extend(std::iter::from_fn(|| errands.try_recv().ok()).take(4096));
            // Errands must not find a writer ended in the session and still open here.
            task.pass_on_events();
            batch.drain(..).for_each(|errand| errand(&mut task));
            task.pass_on_events();
        }
    }

    fn pass_on_events(&mut self) {
        while let Some(event) = self.session.poll_event() {
            self.pass_on(event);
        }
    }

    pub fn append(&mut self, writer: WriterKey, record: Record, receipt: Receipt) {
        let receipts = self.writers.entry(writer).or_default();
        match receipts.ended {
            Some(refusal) => drop(receipt.outcome.send(Err(refusal.into()))),
            None => {
                self.session.append(writer, record).expect("the handle checked the record");
                receipts.waiting.push_back(receipt);
            }
        }
    }

    /// Serves the read's taker, if it has one and there is something to take.
    pub fn serve(&mut self, read: ReadKey) {
        if self.takers.contains_key(&read)
            && let Some(taken) = self.session.take(read).transpose()
        {
            tell(self.takers.remove(&read), taken);
        }
    }

    fn pass_on(&mut self, event: Event) {
        match event {
            Event::Answered { call, result } => tell(self.calls.remove(&call), result),
            Event::Told { call, reply } => tell(self.inquiries.remove(&call), reply),
            Event::Readable(read) => self.serve(read),
            Event::Opened { writer, fence } => {
                let opener = self.opening.remove(&writer);
                if opener.is_none_or(|opener| opener.send(Ok((writer, fence))).is_err()) {
                    self.session.close_writer(writer);
                }
            }
            Event::Saved { writer, numbers, first } => {
                let Some(receipts) = self.writers.get_mut(&writer) else { return };
                for (steps, receipt) in (0..).zip(receipts.waiting.drain(..numbers.count())) {
                    let position = Position { stamp: first.stamp.plus(steps), ..first };
                    tell(Some(receipt.outcome), Ok(position));
                }
            }
            Event::Ended { writer, refusal, unknown, .. } => {
                if let Some(opener) = self.opening.remove(&writer) {
                    return tell(Some(opener), Err(refusal));
                }
                let receipts = self.writers.entry(writer).or_default();
                receipts.ended = Some(refusal);
                for (number, receipt) in (unknown.start..).zip(receipts.waiting.drain(..)) {
                    let failure =
                        if number < unknown.end { Failure::Unknown } else { refusal.into() };
                    tell(Some(receipt.outcome), Err(failure));
                }
            }
        }
    }

    /// A call that nobody waits for any more must not be retried for ever.
    fn cancel_abandoned_calls(&mut self) {
        if self.session.has_events() {
            return;
        }
        for (call, _) in self.calls.extract_if(|_, caller| caller.is_closed()) {
            self.session.cancel(call);
        }
        for (writer, _) in self.opening.extract_if(|_, opener| opener.is_closed()) {
            self.session.close_writer(writer);
        }
    }
}

/// The listener may have lost interest, which is fine.
fn tell<T>(listener: Option<oneshot::Sender<T>>, news: T) {
    if let Some(listener) = listener {
        drop(listener.send(news));
    }
}
