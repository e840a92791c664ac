//! A node's copy of the registry, and how it reads and changes the log behind that.
//!
//! There is no leader. To make a change, a node brings its copy up to date, decides, and fences the registry's one
//! writer. If the fence shows that nothing has been saved meanwhile, it appends, and any later fence refuses that
//! append. So each entry was decided on all entries before it. A node that loses such a race starts again.

mod control_shard;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tagline_log::{Failure, Refusal, Stamp, format};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

pub use control_shard::ControlShard;

use crate::contents::{Contents, Entry};
use crate::error::{RegistryError, Result};
use crate::ids::IdClock;
use crate::rights::Caller;
use crate::rules::Decision;

/// What all entries may take, and those of one user who is no administrator. Every node keeps them in memory.
const MAX_BYTES: u64 = 256 << 20;
const MAX_USER_BYTES: u64 = 32 << 20;
/// What an entry takes besides its bytes, in the log and in the contents' indexes.
const ENTRY_OVERHEAD_BYTES: u64 = 256;

/// How long a read waits for the log. It covers an election.
const READ_PATIENCE: Duration = Duration::from_secs(2);
/// How long a change is tried. Confluent's clients wait longer than this.
const WRITE_PATIENCE: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Where the registry's tag ends.
#[derive(Clone, Copy, Debug)]
pub struct End {
    /// Of its last record.
    pub stamp: Stamp,
    /// Of the next.
    pub offset: u64,
    pub clock: IdClock,
}

/// One record, with its stamp and offset.
pub type Stored = (Stamp, u64, Bytes);

/// An entry that may have been saved, with the end that it was to follow and the answer that it stands for.
type Sent<T> = (End, Bytes, T);

/// The registry's tag.
pub trait Log: Send + Sync + 'static {
    /// Fails if the cluster may not have a registry yet.
    fn check_format(&self) -> Result<()>;

    /// It reflects all that was saved before the call.
    fn end(&self) -> impl Future<Output = Result<End, Failure>> + Send;

    fn read(
        &self,
        after: Stamp,
        through: Stamp,
    ) -> impl Future<Output = Result<Vec<Stored>, Failure>> + Send;

    /// Saves a record right after the one with this stamp, or is refused as [`Refusal::Replaced`].
    fn append(
        &self,
        after: Stamp,
        entry: Bytes,
    ) -> impl Future<Output = Result<(), Failure>> + Send;

    /// Runs a decision, which may take long if it parses schemas.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

pub struct Store<L> {
    pub log: L,
    copy: watch::Sender<Contents>,
    reading: Mutex<()>,
    /// A node's own changes take turns, so that only nodes race.
    writing: Mutex<()>,
}

impl<L: Log> Store<L> {
    pub fn new(log: L, copy: Contents) -> Self {
        let (reading, writing) = Default::default();
        Self { log, copy: watch::Sender::new(copy), reading, writing }
    }

    pub fn subscribe(&self) -> watch::Receiver<Contents> {
        self.copy.subscribe()
    }

    /// The node's copy, which may be old. It is right about any schema that it has, since none ever changes.
    pub fn copy(&self) -> Contents {
        self.copy.borrow().clone()
    }

    /// Contents with every change that was saved before the call.
    pub async fn confirmed(&self) -> Result<Contents> {
        self.confirmed_with_clock().await.map(|it| it.0)
    }

    /// The same, with the time at which they were confirmed.
    pub async fn confirmed_with_clock(&self) -> Result<(Contents, IdClock)> {
        let caught_up = timeout(READ_PATIENCE, self.catch_up()).await;
        caught_up.map_err(|_| Failure::Unknown)?.map(|(contents, end)| (contents, end.clock))
    }

    async fn catch_up(&self) -> Result<(Contents, End)> {
        let (end, copy) = (self.log.end().await?, self.copy());
        if end.stamp == copy.stamp {
            return Ok((copy, end));
        }
        // Only an end that is asked for after the copy has stopped moving shows whether the log has gone back.
        let _turn = self.reading.lock().await;
        let (end, mut copy) = (self.log.end().await?, self.copy());
        if !self.read_on(&mut copy, end.stamp).await? {
            copy = Contents::default();
            if !self.read_on(&mut copy, end.stamp).await? {
                return Err(Failure::Unknown.into());
            }
        }
        self.copy.send_if_modified(|it| std::mem::replace(it, copy.clone()).stamp != copy.stamp);
        Ok((copy, end))
    }

    /// Applies the records up to `end`. Says whether they lead there from the copy.
    async fn read_on(&self, copy: &mut Contents, end: Stamp) -> Result<bool> {
        if copy.stamp >= end {
            return Ok(copy.stamp == end);
        }
        for (stamp, offset, data) in self.log.read(copy.stamp, end).await? {
            let entry: Entry = format::decode(&data).map_err(|error| {
                RegistryError::Unavailable(format!(
                    "a record of the registry is unreadable: {error}"
                ))
            })?;
            if entry.previous != copy.stamp {
                return Ok(false);
            }
            let bytes = data.len() as u64 + ENTRY_OVERHEAD_BYTES;
            (copy.stamp, copy.bytes) = (stamp, copy.bytes + bytes);
            entry.user.into_iter().for_each(|it| *copy.user_bytes.entry(it).or_default() += bytes);
            if entry.offset == offset {
                entry.changes.into_iter().for_each(|it| copy.apply(it));
            }
        }
        Ok(copy.stamp == end)
    }

    /// Saves what `decide` asks for, and gives its answer. It is called again whenever the contents have changed.
    pub async fn change<T: Send + 'static>(
        &self,
        caller: &Caller,
        decide: impl Fn(&Contents, IdClock) -> Result<Decision<T>> + Send + Sync + 'static,
    ) -> Result<T> {
        self.log.check_format()?;
        let (decide, mut obstacle) = (Arc::new(decide), RegistryError::from(Failure::Unknown));
        let attempts = async {
            let (_turn, mut sent) = (self.writing.lock().await, Vec::new());
            loop {
                let began = Instant::now();
                let pause = match self.attempt(caller, Arc::clone(&decide), &mut sent).await {
                    Ok(Some(answer)) => return Ok(answer),
                    // Of the nodes that race, one gets a head start of more than an attempt takes.
                    Ok(None) => {
                        began.elapsed().min(RETRY_PAUSE).mul_f64(rand::random_range(0.0..4.0))
                    }
                    Err(error @ RegistryError::Unavailable(_)) => (obstacle = error, RETRY_PAUSE).1,
                    Err(error) => return Err(error),
                };
                sleep(pause).await;
            }
        };
        timeout(WRITE_PATIENCE, attempts).await.unwrap_or(Err(obstacle))
    }

    /// Gives nothing if another change came first.
    async fn attempt<T: Send + 'static>(
        &self,
        caller: &Caller,
        decide: Arc<impl Fn(&Contents, IdClock) -> Result<Decision<T>> + Send + Sync + 'static>,
        sent: &mut Vec<Sent<T>>,
    ) -> Result<Option<T>> {
        let (contents, end) = self.catch_up().await?;
        // A deletion that has been saved unheard would otherwise be refused for its own effect.
        if let saved @ Some(_) = self.take_saved(sent, end).await? {
            return Ok(saved);
        }
        let seen = contents.clone();
        let (answer, changes) = self.log.compute(move || decide(&seen, end.clock)).await?;
        if changes.is_empty() {
            return Ok(Some(answer));
        }
        let user = caller.quota_name().map(String::from);
        let entry = Entry { previous: end.stamp, offset: end.offset, user, changes };
        let data = Bytes::from(format::encode(&entry));
        check_room(&contents, entry.user.as_deref(), data.len() as u64)?;
        sent.push((end, data.clone(), answer));
        match self.log.append(end.stamp, data).await {
            Err(Failure::Refused(Refusal::Replaced)) => return Ok(None),
            outcome => outcome?,
        }
        let (_, now) = self.catch_up().await?;
        self.take_saved(sent, now).await
    }

    /// The answer of the entry that has been saved, if one has. It counts only if it came to the offset that it names.
    async fn take_saved<T>(&self, sent: &mut Vec<Sent<T>>, now: End) -> Result<Option<T>> {
        let Some(after) = sent.iter().map(|it| it.0.stamp).min().filter(|&it| it < now.stamp)
        else {
            return Ok(None);
        };
        let saved = self.log.read(after, now.stamp).await?;
        let is_saved =
            |(end, data, _): &Sent<T>| saved.iter().any(|it| (it.1, &it.2) == (end.offset, data));
        Ok(sent.iter().position(is_saved).map(|at| sent.swap_remove(at).2))
    }
}

fn check_room(contents: &Contents, user: Option<&str>, bytes: u64) -> Result<()> {
    let used = user.and_then(|it| contents.user_bytes.get(it)).copied().unwrap_or(0);
    let (whose, limit) = if contents.bytes + bytes > MAX_BYTES {
        ("the registry's", MAX_BYTES)
    } else if user.is_some() && used + bytes > MAX_USER_BYTES {
        ("your", MAX_USER_BYTES)
    } else {
        return Ok(());
    };
    let limit_mib = limit >> 20;
    Err(RegistryError::NotPermitted(format!("{whose} schemas are at the limit of {limit_mib} MiB")))
}
