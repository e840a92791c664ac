//! A simulated process that runs async code against a [`Log`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::stream::{iter, try_unfold};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use tagline_compaction::{Error, Log};
use tagline_log::{
    Answer, Batch, CallId, Event, Failure, Operation, ReadError, ReadKey, ReadSpec, Session,
    ShardId, Slice, Stamp, Tag, Topology,
};

use crate::{ClientId, Program, World};

/// A process that runs one task. See [`World::spawn`].
pub struct AsyncClient {
    session: Session,
    link: Link,
    task: Option<Pin<Box<dyn Future<Output = ()>>>>,
}

/// The task's way to its session.
#[derive(Clone, Default)]
pub struct Link(Rc<RefCell<Shared>>);

/// It is repeated until it says that it is done.
type Errand = Box<dyn FnMut(&mut Session) -> bool>;

#[derive(Default)]
struct Shared {
    now: Duration,
    errands: Vec<Errand>,
    /// They all look again in the next turn.
    waiting: Vec<Waker>,
    answers: BTreeMap<CallId, Result<Answer, Failure>>,
}

/// An open read, which is closed when it is dropped.
pub(crate) struct Read(Link, ReadKey);

impl Link {
    async fn until<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        let poll = |context: &mut Context| {
            let found = look();
            self.0.borrow_mut().waiting.extend(found.is_none().then(|| context.waker().clone()));
            found.map_or(Poll::Pending, Poll::Ready)
        };
        poll_fn(poll).await
    }

    /// The world's time.
    pub fn now(&self) -> Duration {
        self.0.borrow().now
    }

    /// Lets at least this much of it pass.
    pub async fn sleep(&self, time: Duration) {
        let end = self.now() + time;
        self.until(|| (self.now() >= end).then_some(())).await;
    }

    pub(crate) async fn open(&self, spec: ReadSpec) -> Read {
        Read(self.clone(), self.with(move |session| Some(session.read(spec.clone()))).await)
    }

    async fn with<T: 'static>(
        &self,
        mut errand: impl FnMut(&mut Session) -> Option<T> + 'static,
    ) -> T {
        let slot = Rc::new(RefCell::new(None));
        let outcome = slot.clone();
        let errand =
            move |session: &mut Session| errand(session).map(|it| slot.replace(Some(it))).is_some();
        self.0.borrow_mut().errands.push(Box::new(errand));
        self.until(|| outcome.take()).await
    }
}

impl Read {
    pub async fn next(&self) -> Result<Batch, ReadError> {
        let key = self.1;
        self.0.with(move |session| session.take(key).transpose()).await
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        let key = self.1;
        self.0.0.borrow_mut().errands.push(Box::new(move |session| {
            session.close_read(key);
            true
        }));
    }
}

impl Log for Link {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        let call = self.with(move |session| Some(session.call(shard, operation.clone()))).await;
        self.until(|| self.0.borrow_mut().answers.remove(&call)).await
    }

    fn read(
        &self,
        tag: Tag,
        after: Stamp,
        through: Stamp,
    ) -> impl Stream<Item = Result<Slice, Error>> + Unpin {
        let batches = try_unfold((None, false), move |(read, has_ended)| async move {
            let (tag_starts, through) = ([(tag, after)].into(), Some(through));
            let read = match read {
                _ if has_ended => return Ok::<_, Error>(None),
                Some(read) => read,
                None => self.open(ReadSpec { tag_starts, through, ..ReadSpec::new([tag]) }).await,
            };
            let batch = read.next().await?;
            Ok(Some((iter(batch.slices).map(Ok), (Some(read), batch.ended))))
        });
        batches.try_flatten().boxed_local()
    }
}

impl AsyncClient {
    pub(crate) fn new<F: Future<Output = ()> + 'static>(
        topology: Topology,
        seed: u64,
        task: impl FnOnce(Link) -> F,
    ) -> Self {
        let link = Link::default();
        Self {
            session: Session::new(topology, seed),
            task: Some(Box::pin(task(link.clone()))),
            link,
        }
    }

    /// Whether its task has ended.
    pub fn is_done(&self) -> bool {
        self.task.is_none()
    }
}

impl Program for AsyncClient {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        self.link.0.borrow_mut().now = now;
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, result } = event {
                self.link.0.borrow_mut().answers.insert(call, result);
            }
        }
        let waiting = std::mem::take(&mut self.link.0.borrow_mut().waiting);
        waiting.into_iter().for_each(Waker::wake);
        self.task
            .take_if(|it| it.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready());
        let errands = &mut self.link.0.borrow_mut().errands;
        errands.extract_if(.., |errand| errand(&mut self.session)).count() > 0
    }
}

impl World {
    /// Starts a process that runs `task`, which is given its way to the log and a seed.
    pub fn spawn<F: Future<Output = ()> + 'static>(
        &mut self,
        task: impl FnOnce(Link, u64) -> F,
    ) -> ClientId<AsyncClient> {
        self.launch(|topology, seed| AsyncClient::new(topology, seed, |link| task(link, seed)))
    }

    /// The same for a task that has a result. That is put in the cell once it has ended.
    pub fn spawn_for<T: 'static, F: Future<Output = T> + 'static>(
        &mut self,
        task: impl FnOnce(Link) -> F,
    ) -> (ClientId<AsyncClient>, Rc<RefCell<Option<T>>>) {
        let result = Rc::new(RefCell::new(None));
        let cell = result.clone();
        (self.spawn(|link, _| task(link).map(move |it| drop(cell.replace(Some(it))))), result)
    }
}
