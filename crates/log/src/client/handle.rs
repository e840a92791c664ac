//! The async face of the client: cheap handles to one background task.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, Sleep, timeout_at};

use super::driver::{ClientDriver, DriverCommand, Receipt};
use super::{Batch, ReadError, ReadKey, ReadSpec, Session, WriterKey, WriterSpec};
use crate::protocol::{NodeQuery, Reply};
use crate::transaction::Stage;
use crate::validation::MAX_OPERATION_TAGS;
use crate::{
    Answer, ClusterIdentity, Command, ConnectError, Contact, Failure, Fence, HolderId, Leader,
    MAX_RECORD_BYTES, NodeId, NodeStatus, Operation, Position, PublishItem, Published, Query,
    Record, RecordError, Refusal, Seek, ShardId, Slice, SliceMeta, Stamp, Tag, TagInfo, Topology,
    Transport,
};

/// How much a [`Writer`] may have unsaved before `append` waits.
const UNSAVED_BYTES: usize = 2 * MAX_RECORD_BYTES;

/// A connection to a cluster. Clones share it.
///
/// It follows leader changes by itself. An operation that gets no answer within the client's
/// patience, 10 seconds unless changed, ends as [`Failure::Unknown`].
///
/// ```no_run
/// # use tagline_log::*;
/// # async fn example() -> Result<(), Box<dyn std::error::Error>> {
/// let client = Client::connect("127.0.0.1:9092").await?;
/// let home = ShardId(1);
/// let greetings = Tag::shared(home, 100, 0);
///
/// let spec = WriterSpec { id: WriterId(7), home, claim: 0, reserved: false };
/// let writer = client.writer(spec).await?;
/// let pending = writer.append(Record::new().with(greetings, "hello")).await?;
/// let position = pending.await?;
///
/// let mut reader = client.reader(ReadSpec::new([greetings]));
/// let batch = reader.next().await?.expect("a read without an end");
/// assert_eq!(batch.slices[0].position(), position);
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Client {
    errands: mpsc::UnboundedSender<DriverCommand>,
    patience: Duration,
    is_lingering: bool,
    cluster: Arc<ClusterIdentity>,
}

impl Client {
    /// Connects through any node's `HOST:PORT`, or the first that answers of several with commas.
    pub async fn connect(contact: impl Into<Contact>) -> Result<Self, ConnectError> {
        let (transport, session) = Transport::connect(contact).await?;
        Ok(Self::spawn(transport, session))
    }

    /// Runs a session as a task of the current runtime.
    pub fn spawn(transport: Transport, session: Session) -> Self {
        let (errands, inbox) = mpsc::unbounded_channel();
        let cluster = Arc::new(transport.cluster().clone());
        tokio::spawn(ClientDriver::run(transport, session, inbox));
        Self { errands, patience: Duration::from_secs(10), is_lingering: false, cluster }
    }

    /// The cluster that it first reached. It talks to no other.
    pub fn cluster(&self) -> &ClusterIdentity {
        &self.cluster
    }

    /// The same connection, giving up after `patience`.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// The same connection, whose questions to nodes [linger](Session::linger): they do not fail
    /// just because a node is silent for a moment. [Probe](Client::probe) one that never answered.
    pub fn lingering(&self) -> Self {
        Self { is_lingering: true, ..self.clone() }
    }

    /// Has the connection to `node` closed, with all that lingers on it, unless it answers soon.
    pub fn probe(&self, node: NodeId) {
        self.run(move |task| _ = task.session.inquire(node, NodeQuery::Status));
    }

    /// Has `shard`'s leader carry out an operation. It starts now, not when it is awaited.
    pub fn call<O: Into<Operation>>(
        &self,
        shard: ShardId,
        operation: O,
    ) -> impl Future<Output = Result<Answer, Failure>> + use<O> {
        let operation = operation.into();
        let answer = self.request(move |task, caller| {
            task.calls.insert(task.session.call(shard, operation), caller);
        });
        async { answer.await? }
    }

    /// Offers one record without a writer to `node`, once. It starts now, not when it is awaited,
    /// and publishes to one node take effect in the order in which they start.
    pub fn publish(
        &self,
        node: NodeId,
        shard: ShardId,
        items: Vec<PublishItem>,
    ) -> impl Future<Output = Result<Vec<Result<Published, Refusal>>, Failure>> + use<> {
        self.offer(node, shard, Command::Publish(items))
    }

    /// The same for a transaction's batches.
    pub fn stage(
        &self,
        node: NodeId,
        shard: ShardId,
        stage: Stage,
    ) -> impl Future<Output = Result<Vec<Result<Published, Refusal>>, Failure>> + use<> {
        self.offer(node, shard, Command::Stage(stage))
    }

    /// Offers an operation to `node`, once. It is refused unless that node leads the shard.
    pub fn call_once(
        &self,
        node: NodeId,
        shard: ShardId,
        operation: Operation,
    ) -> impl Future<Output = Result<Answer, Failure>> + use<> {
        let answer = self.request(move |task, caller| {
            task.calls.insert(task.session.call_once(node, shard, operation), caller);
        });
        async { answer.await? }
    }

    fn offer(
        &self,
        node: NodeId,
        shard: ShardId,
        command: Command,
    ) -> impl Future<Output = Result<Vec<Result<Published, Refusal>>, Failure>> + use<> {
        let answer = self.call_once(node, shard, command.into());
        async {
            match answer.await? {
                Answer::Published(fates) => Ok(fates),
                _ => Err(Failure::Unknown),
            }
        }
    }

    /// See [`Session::pause_age`].
    pub fn pause_age(&self, spaces: Vec<u32>) {
        self.run(move |task| task.session.pause_age(&spaces));
    }

    /// The state of `tags` on `shard`, in order.
    pub async fn describe(&self, shard: ShardId, tags: Vec<Tag>) -> Result<Vec<TagInfo>, Failure> {
        self.tags(shard, Query::Describe(tags)).await
    }

    /// Every tag of which `shard` has slices that are not trimmed.
    pub async fn list(&self, shard: ShardId) -> Result<Vec<TagInfo>, Failure> {
        self.tags(shard, Query::List).await
    }

    async fn tags(&self, shard: ShardId, query: Query) -> Result<Vec<TagInfo>, Failure> {
        match self.call(shard, query).await? {
            Answer::Tags(tags) => Ok(tags),
            _ => Err(Failure::Unknown),
        }
    }

    /// The time by `shard`'s clock, in milliseconds since the Unix epoch.
    pub async fn time_ms(&self, shard: ShardId) -> Result<u64, Failure> {
        match self.call(shard, Query::Time).await? {
            Answer::Time(time_ms) => Ok(time_ms),
            _ => Err(Failure::Unknown),
        }
    }

    /// A stamp at and below which all records of `shard` are [this old](Query::OlderThan).
    pub async fn older_than(&self, shard: ShardId, age_ms: u64) -> Result<Stamp, Failure> {
        match self.call(shard, Query::OlderThan(age_ms)).await? {
            Answer::Aged(stamp) => Ok(stamp),
            _ => Err(Failure::Unknown),
        }
    }

    /// The shards that may have slices of `tag`, its anchor first.
    pub async fn shards_of(&self, tag: Tag) -> Result<Vec<ShardId>, Failure> {
        let homes = self.trace(&[tag]).await?.into_iter().flatten();
        Ok(homes.flat_map(|(shard, info)| [shard].into_iter().chain(info.guests)).collect())
    }

    /// The first retained slice of `tag` that meets a condition, on `shard` or where it went next.
    pub async fn seek(
        &self,
        shard: ShardId,
        tag: Tag,
        seek: Seek,
    ) -> Result<Option<SliceMeta>, Failure> {
        match self.call(shard, Query::Seek(tag, seek)).await? {
            Answer::Found(mark) => Ok(mark),
            _ => Err(Failure::Unknown),
        }
    }

    /// The retained slice of `tag` with the highest position, on any shard.
    pub async fn last(&self, tag: Tag) -> Result<Option<Slice>, Failure> {
        let mut candidates = Vec::new();
        for answer in self.on_each_shard(tag, Query::Last(tag).into()).await? {
            if let Answer::Last(slice) = answer {
                candidates.extend(slice);
            }
        }
        Ok(candidates.into_iter().max_by_key(Slice::position))
    }

    /// The stamp of the last slice of `tag` on any shard, even if that was trimmed. Zero if it has had none.
    pub async fn last_stamp(&self, tag: Tag) -> Result<Stamp, Failure> {
        let mut last = Stamp::ZERO;
        for answer in self.on_each_shard(tag, Query::Describe(vec![tag]).into()).await? {
            let Answer::Tags(infos) = answer else { return Err(Failure::Unknown) };
            last = infos.iter().filter_map(|it| Some(it.last?.stamp)).fold(last, Stamp::max);
        }
        Ok(last)
    }

    /// Drops the slices of `tag` at or below `through` on every shard, as far as holds allow.
    pub async fn trim(&self, tag: Tag, through: Stamp) -> Result<(), Failure> {
        self.on_each_shard(tag, Command::Trim(vec![(tag, through)]).into()).await.map(drop)
    }

    /// Has `shard` carry out a [`Command::Trim`] of any number of tags, a part at a time.
    pub async fn trim_on(&self, shard: ShardId, trims: &[(Tag, Stamp)]) -> Result<(), Failure> {
        for part in trims.chunks(MAX_OPERATION_TAGS) {
            self.call(shard, Command::Trim(part.to_vec())).await?;
        }
        Ok(())
    }

    /// Has `shard` carry out a [`Command::Release`] of any number of holds, a part at a time.
    pub async fn release(&self, shard: ShardId, holds: &[(HolderId, Tag)]) -> Result<(), Failure> {
        for part in holds.chunks(MAX_OPERATION_TAGS) {
            self.call(shard, Command::Release(part.to_vec())).await?;
        }
        Ok(())
    }

    async fn on_each_shard(&self, tag: Tag, operation: Operation) -> Result<Vec<Answer>, Failure> {
        let shards = self.shards_of(tag).await?.into_iter();
        let calls: Vec<_> = shards.map(|shard| self.call(shard, operation.clone())).collect();
        let mut answers = Vec::new();
        for call in calls {
            answers.push(call.await?);
        }
        Ok(answers)
    }

    /// Starts a new instance of a writer, which ends all earlier ones.
    pub async fn writer(&self, spec: WriterSpec) -> Result<Writer, Failure> {
        let opened = self.request(move |task, opener| {
            task.opening.insert(task.session.open_writer(spec), opener);
        });
        let (key, fence) = opened.await??;
        Ok(Writer {
            client: self.clone(),
            key,
            fence,
            room: Arc::new(Semaphore::new(UNSAVED_BYTES)),
        })
    }

    /// Starts a read.
    pub fn reader(&self, spec: ReadSpec) -> Reader {
        let key = Arc::new(OnceLock::new());
        let slot = Arc::clone(&key);
        self.run(move |task| _ = slot.set(task.session.read(spec)));
        Reader { client: self.clone(), key, pending: None, over: None }
    }

    /// Puts a question to one node, once.
    pub async fn inquire(&self, node: NodeId, inquiry: NodeQuery) -> Result<Reply, Failure> {
        let put = if self.is_lingering { Session::linger } else { Session::inquire };
        let reply = self.request(move |task, caller| {
            task.inquiries.insert(put(&mut task.session, node, inquiry), caller);
        });
        reply.await?.ok_or(Failure::Unknown)
    }

    /// Puts a question to the program that embeds `node`, once.
    pub async fn ask(&self, node: NodeId, question: Bytes) -> Result<Bytes, Failure> {
        match self.inquire(node, NodeQuery::Owner(question)).await? {
            Reply::Owner(Some(answer)) => Ok(answer),
            _ => Err(Failure::Unknown),
        }
    }

    /// What `node` says about itself.
    pub async fn status(&self, node: NodeId) -> Result<NodeStatus, Failure> {
        match self.inquire(node, NodeQuery::Status).await? {
            Reply::Status(status) => Ok(status),
            _ => Err(Failure::Unknown),
        }
    }

    /// The newest topology that the client has seen.
    pub async fn topology(&self) -> Topology {
        let topology =
            self.request(|task, caller| drop(caller.send(task.session.topology().clone())));
        topology.await.unwrap_or_default()
    }

    /// See [`Session::leader`]. It asks nobody.
    pub async fn presumed_leader(&self, shard: ShardId) -> Option<NodeId> {
        let leader = self.request(move |task, caller| _ = caller.send(task.session.leader(shard)));
        leader.await.unwrap_or_default()
    }

    /// Takes `topology` if it is newer.
    pub fn learn(&self, topology: Topology) {
        self.run(move |task| task.session.learn(&topology));
    }

    /// The node that leads `shard`, as proved by a commit just now.
    pub async fn leader(&self, shard: ShardId) -> Result<NodeId, Failure> {
        Ok(self.leadership(shard, None).await?.node)
    }

    /// The same with its term. It asks only `node`, and only once, if one is given.
    pub async fn leadership(
        &self,
        shard: ShardId,
        node: Option<NodeId>,
    ) -> Result<Leader, Failure> {
        let answer = self.request(move |task, caller| {
            let call = match node {
                Some(node) => task.session.call_once(node, shard, Query::Leader.into()),
                None => task.session.call(shard, Query::Leader),
            };
            task.calls.insert(call, caller);
        });
        match answer.await?? {
            Answer::Leader(leader) => Ok(leader),
            _ => Err(Failure::Unknown),
        }
    }

    fn run(&self, errand: impl FnOnce(&mut ClientDriver) + Send + 'static) {
        // The task outlives its handles unless the runtime is shutting down.
        drop(self.errands.send(Box::new(errand)));
    }

    pub(super) fn request<T, F>(
        &self,
        errand: F,
    ) -> impl Future<Output = Result<T, Failure>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut ClientDriver, oneshot::Sender<T>) + Send + 'static,
    {
        let (sender, outcome) = oneshot::channel();
        self.run(|task| errand(task, sender));
        let deadline = Instant::now() + self.patience;
        async move {
            timeout_at(deadline, outcome).await.ok().and_then(Result::ok).ok_or(Failure::Unknown)
        }
    }
}

/// One instance of a writer. What it saves is always a prefix of what it appended, in order and
/// with nothing doubled. After a refusal, all later appends are refused too.
pub struct Writer {
    client: Client,
    key: WriterKey,
    fence: Fence,
    room: Arc<Semaphore>,
}

impl Writer {
    /// This instance, and where the earlier ones stopped.
    pub fn fence(&self) -> Fence {
        self.fence
    }

    /// Queues a record, waiting only if much is unsaved already. Await the result for its fate.
    pub async fn append(&self, mut record: Record) -> Result<Appended, RecordError> {
        record.prepare()?;
        let room = Arc::clone(&self.room).acquire_many_owned(record.packed_len() as u32).await;
        let (sender, outcome) = oneshot::channel();
        let receipt = Receipt { outcome: sender, _room: room.expect("never closed") };
        let key = self.key;
        self.client.run(move |task| task.append(key, record, receipt));
        Ok(Appended { outcome, patience: self.client.patience, deadline: None })
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let key = self.key;
        self.client.run(move |task| {
            task.session.close_writer(key);
            task.writers.remove(&key);
        });
    }
}

/// The fate of an append: saved at a position, refused, or unknown.
///
/// After [`Failure::Unknown`] the writer goes on resending the record; if a later one is saved,
/// so was this.
pub struct Appended {
    outcome: oneshot::Receiver<Result<Position, Failure>>,
    patience: Duration,
    /// Set by the first poll that has to wait, which most do not when appends are pipelined.
    deadline: Option<Pin<Box<Sleep>>>,
}

impl Future for Appended {
    type Output = Result<Position, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if let Poll::Ready(outcome) = Pin::new(&mut self.outcome).poll(context) {
            return Poll::Ready(outcome.unwrap_or(Err(Failure::Unknown)));
        }
        let patience = self.patience;
        let deadline = self.deadline.get_or_insert_with(|| Box::pin(tokio::time::sleep(patience)));
        deadline.as_mut().poll(context).map(|()| Err(Failure::Unknown))
    }
}

/// One read. It waits out any outage, and never skips or repeats a slice.
pub struct Reader {
    client: Client,
    /// Filled by the task before it runs any other errand of this reader.
    key: Arc<OnceLock<ReadKey>>,
    pending: Option<oneshot::Receiver<Result<Batch, ReadError>>>,
    over: Option<Result<(), ReadError>>,
}

impl Reader {
    /// The next slices, or none once the read has passed its `through`. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Batch>, ReadError> {
        if let Some(over) = self.over {
            return over.map(|()| None);
        }
        let pending = self.pending.get_or_insert_with(|| {
            let ((taker, pending), key) = (oneshot::channel(), Arc::clone(&self.key));
            self.client.run(move |task| {
                task.takers.insert(*key.wait(), taker);
                task.serve(*key.wait());
            });
            pending
        });
        let Ok(taken) = pending.await else { return std::future::pending().await };
        self.pending = None;
        self.over = match &taken {
            Ok(batch) => batch.ended.then_some(Ok(())),
            Err(error) => Some(Err(*error)),
        };
        taken.map(Some)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let key = Arc::clone(&self.key);
        self.client.run(move |task| {
            task.session.close_read(*key.wait());
            task.takers.remove(key.wait());
        });
    }
}
