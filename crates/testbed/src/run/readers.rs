//! Who reads the outputs: the judge itself, or the senders' machines on its behalf.
//!
//! One machine that polls a hundred leaders is where all packets meet, and then its own queues are
//! what a run measures. So the senders can share the partitions, as a consumer group would. Each
//! notes when it held a record, and relays both to the judge, which still checks every one.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{LoadRun, Shared};
use crate::kafka::{Consumer, Delivery, Directory, Record};
use crate::stream::Stream;

/// How long a reader gathers deliveries for the judge. They have been timed already.
const RELAY_GAP: Duration = Duration::from_millis(20);
const MAX_FRAME_BYTES: usize = 256 << 20;

/// The partitions of each output, in order, that one process reads.
type Assignment = [Vec<u32>; Stream::OUTPUTS.len()];
/// A delivery: its output, partition and records, and how long after the start it was held.
type Relayed = (Stream, u32, Vec<Record>, Duration);
pub(super) type Outbox = SyncSender<(Stream, Delivery)>;

impl LoadRun {
    /// Reads every partition in this process.
    pub(super) fn read_all(&mut self, outbox: &Outbox) -> Result<()> {
        let assignment = assign(&self.directory, 1).remove(0);
        self.read(assignment, outbox)
    }

    /// Has `count` readers, who call at `address`, read every partition between them.
    pub(super) fn lead_readers(
        &mut self,
        address: &str,
        count: u32,
        outbox: &Outbox,
    ) -> Result<()> {
        let listener =
            TcpListener::bind(address).with_context(|| format!("listening on {address}"))?;
        listener.set_nonblocking(true)?;
        for assignment in assign(&self.directory, count as usize) {
            let (mut reader, _) = before(self.shared.start, || listener.accept())
                .context("a share has not called by the time to start")?;
            reader.set_nonblocking(false)?;
            write_frame(&mut reader, &assignment)?;
            self.readers.push(reader.try_clone()?);
            let outbox = outbox.clone();
            self.others.push(self.spawn("relayed", move |it| receive(it, reader, &outbox))?);
        }
        Ok(())
    }

    /// Reads what the judge at `address` assigns, and relays it until the judge hangs up.
    pub(super) fn read_for(&mut self, address: &str) -> Result<()> {
        let mut judge = before(self.shared.start, || TcpStream::connect(address))
            .with_context(|| format!("share 0 is not at {address} by the time to start"))?;
        let (outbox, inbox) = std::sync::mpsc::sync_channel(super::judge::INBOX_LIMIT);
        self.read(read_frame(&mut judge).context("share 0 assigned no partitions")?, &outbox)?;
        self.relay = Some(self.spawn("relay", move |shared| relay(shared, &inbox, judge))?);
        Ok(())
    }

    /// Tells the readers that the run is over.
    pub(super) fn dismiss_readers(&mut self) {
        self.readers.drain(..).for_each(|reader| drop(reader.shutdown(Shutdown::Both)));
    }

    fn read(&mut self, assignment: Assignment, outbox: &Outbox) -> Result<()> {
        for (stream, partitions) in Stream::OUTPUTS.into_iter().zip(assignment) {
            let from = vec![0; self.directory.partitions(stream.name()).unwrap_or(0) as usize];
            let consumer = Consumer::new(&self.directory, stream.name(), &from).only(partitions);
            let (consumer, outbox) = (Arc::new(consumer), outbox.clone());
            self.consumers.push(consumer.clone());
            self.others.push(self.spawn(stream.name(), move |shared| {
                consumer.run(&shared.stop, |it| drop(outbox.send((stream, it))));
            })?);
        }
        Ok(())
    }
}

/// Gives each leader's partitions to one reader, so that more readers do not mean more polls.
fn assign(directory: &Directory, readers: usize) -> Vec<Assignment> {
    let (mut assignments, mut reader_of) = (vec![Assignment::default(); readers], BTreeMap::new());
    for (output, stream) in Stream::OUTPUTS.into_iter().enumerate() {
        for (partition, leader) in (0..).zip(directory.leaders(stream.name())) {
            let next = reader_of.len() % readers;
            assignments[*reader_of.entry(leader).or_insert(next)][output].push(partition);
        }
    }
    assignments
}

/// A reader that is lost shows as outputs that are missing.
fn receive(shared: &Shared, mut reader: TcpStream, outbox: &Outbox) {
    while let Ok(batch) = read_frame::<Vec<Relayed>>(&mut reader) {
        for (stream, partition, records, after) in batch {
            drop(outbox.send((stream, Delivery { partition, records, at: shared.start + after })));
        }
    }
}

/// It sends empty batches too, and so notices when the judge has gone.
fn relay(shared: &Shared, inbox: &Receiver<(Stream, Delivery)>, mut judge: TcpStream) {
    let relayed = |(stream, it): (Stream, Delivery)| -> Relayed {
        (stream, it.partition, it.records, it.at.saturating_duration_since(shared.start))
    };
    while !shared.is_stopped() {
        thread::sleep(RELAY_GAP);
        let batch: Vec<_> = inbox.try_iter().take(super::judge::INBOX_LIMIT).map(relayed).collect();
        if write_frame(&mut judge, &batch).is_err() {
            shared.stop.store(true, Ordering::Relaxed);
        }
    }
}

/// Repeats `attempt` while the other side is not there yet.
fn before<T>(deadline: Instant, mut attempt: impl FnMut() -> std::io::Result<T>) -> Result<T> {
    loop {
        match attempt() {
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionRefused)
                    && Instant::now() < deadline =>
            {
                thread::sleep(RELAY_GAP);
            }
            outcome => return Ok(outcome?),
        }
    }
}

fn write_frame(socket: &mut TcpStream, message: &impl Serialize) -> Result<()> {
    let body = postcard::to_stdvec(message)?;
    Ok(socket.write_all(&[&u32::try_from(body.len())?.to_be_bytes()[..], &body].concat())?)
}

fn read_frame<T: DeserializeOwned>(socket: &mut TcpStream) -> Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    ensure!(length <= MAX_FRAME_BYTES, "the other side is not a share of this run");
    let mut body = vec![0; length];
    socket.read_exact(&mut body)?;
    Ok(postcard::from_bytes(&body)?)
}
