//! The broker's threads, and which work runs on which.
//!
//! Waking a thread costs as much as serving a request, so a light load stays on one. Work goes
//! elsewhere only if it would hold up the rest: see [`Place`]. A connection or a queue moves between
//! threads while it runs, by what it has lately had to do.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, poll_fn};
use tagline_log::net::time_slice::ask_for_short_time_slice;
use tokio::runtime::{Builder, Handle, Runtime};

/// A thread takes this many producers before the next thread gets any.
const PRODUCERS_PER_THREAD: usize = 48;
/// The main thread takes fewer, since consumers wait for it.
const PRODUCERS_ON_MAIN: usize = 8;
/// Work counts as heavy until it has had this many light turns in a row.
const LIGHT_TURNS: u32 = 64;

/// A thread that has only producers wakes no more often than this on average, beyond a burst.
const ROUND: Duration = Duration::from_micros(900);
const BURST: Duration = Duration::from_millis(10);

/// Where a broker's work can run.
#[derive(Clone)]
pub struct Threads {
    log: Handle,
    bulk: Handle,
    /// The first is the main thread. Each of a thread's producers holds a clone of its token.
    connections: Arc<[(Handle, Arc<()>)]>,
}

/// Stops a broker's threads when it is dropped.
pub struct ThreadsGuard(Vec<Runtime>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// The thread that runs Raft. It takes only work that is both urgent and brief.
    Log,
    /// One of the threads for ordinary connections.
    Connections(usize),
    /// A pool for large requests and answers, and for merging many batches.
    Bulk,
}

impl Place {
    /// It has the tails, the groups and all connections that have no reason to be elsewhere.
    pub const MAIN: Self = Self::Connections(0);
}

impl Threads {
    /// Starts `count` threads for connections, and as many for bulk. `log` runs the node.
    pub fn start(count: usize, log: Handle) -> io::Result<(Self, ThreadsGuard)> {
        let mut guard = ThreadsGuard(Vec::new());
        let mut start = |name, threads, on_start: fn(), on_idle: fn()| {
            let mut builder = Builder::new_multi_thread();
            let runtime = builder
                .worker_threads(threads)
                .thread_name(name)
                .on_thread_start(on_start)
                .on_thread_park(on_idle)
                .enable_all()
                .build()?;
            let handle = runtime.handle().clone();
            guard.0.push(runtime);
            io::Result::Ok(handle)
        };
        let bulk = start("kafka-bulk", count, || {}, || {})?;
        let connections = (0..count).map(|index| {
            let on_idle = if index == 0 { || {} } else { wait_for_round as fn() };
            Ok((start("kafka", 1, ask_for_short_time_slice, on_idle)?, Arc::default()))
        });
        let connections = connections.collect::<io::Result<_>>()?;
        Ok((Self { log, bulk, connections }, guard))
    }

    /// The thread on which the broker must be opened.
    pub fn main(&self) -> &Handle {
        self.handle(Place::MAIN)
    }

    fn handle(&self, place: Place) -> &Handle {
        match place {
            Place::Log => &self.log,
            Place::Connections(index) => &self.connections[index].0,
            Place::Bulk => &self.bulk,
        }
    }

    /// The place for one more producer, which counts there for as long as it keeps the token.
    fn seat_producer(&self) -> (Place, Arc<()>) {
        let rank = |&index: &usize| {
            let producers = Arc::strong_count(&self.connections[index].1) - 1;
            producers / if index == 0 { PRODUCERS_ON_MAIN } else { PRODUCERS_PER_THREAD }
        };
        let index = (0..self.connections.len()).min_by_key(rank).expect("there is a thread");
        (Place::Connections(index), Arc::clone(&self.connections[index].1))
    }

    /// Starts a task on the main thread, from which it may [move](Self::move_to).
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        run_on(self.main(), Box::pin(task));
    }

    /// Goes on at another place. The task must have been started by [`Self::spawn`].
    pub(crate) async fn move_to(&self, place: Place) {
        let mut destination = Some(self.handle(place).clone());
        poll_fn(|_| match destination.take() {
            Some(destination) => {
                DESTINATION.set(Some(destination));
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
        .await
    }
}

thread_local! {
    /// Set by the task that is being polled, if it wants to move.
    static DESTINATION: Cell<Option<Handle>> = const { Cell::new(None) };
    /// When this thread's wake-ups so far are paid for.
    static PAID_UNTIL: Cell<Instant> = Cell::new(Instant::now());
}

/// Lets requests gather while a thread would be woken for each. Nobody pays to wake it from this sleep.
fn wait_for_round() {
    let now = Instant::now();
    PAID_UNTIL.set(PAID_UNTIL.get().max(now) + ROUND);
    std::thread::sleep(PAID_UNTIL.get().saturating_duration_since(now + BURST));
}

fn run_on(thread: &Handle, mut task: BoxFuture<'static, ()>) {
    thread.spawn(async move {
        let stay = poll_fn(|context| match task.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => DESTINATION.take().map_or(Poll::Pending, |it| Poll::Ready(Some(it))),
        });
        if let Some(destination) = stay.await {
            run_on(&destination, task);
        }
    });
}

impl Drop for ThreadsGuard {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Whether some work has lately been heavy.
#[derive(Default)]
pub(crate) struct Weight {
    light_turns_left: u32,
}

impl Weight {
    pub fn note_turn(&mut self, is_heavy: bool) {
        self.light_turns_left =
            if is_heavy { LIGHT_TURNS } else { self.light_turns_left.saturating_sub(1) };
    }

    pub fn is_heavy(&self) -> bool {
        self.light_turns_left > 0
    }
}

/// Decides where one connection runs.
pub(crate) struct Seat {
    place: Place,
    as_producer: Option<(Place, Arc<()>)>,
    weight: Weight,
}

impl Seat {
    /// A request or an answer of this size takes a few hundred microseconds.
    const HEAVY_BYTES: usize = 128 << 10;

    pub fn new() -> Self {
        Self { place: Place::MAIN, as_producer: None, weight: Weight::default() }
    }

    pub fn note_producer(&mut self, threads: &Threads) {
        self.as_producer.get_or_insert_with(|| threads.seat_producer());
    }

    /// Notes the size of its next request or answer, and says where it must first move, if anywhere.
    pub fn next_turn(&mut self, bytes: usize) -> Option<Place> {
        self.weight.note_turn(bytes >= Self::HEAVY_BYTES);
        let usual = self.as_producer.as_ref().map_or(Place::MAIN, |it| it.0);
        let place = if self.weight.is_heavy() { Place::Bulk } else { usual };
        (std::mem::replace(&mut self.place, place) != place).then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_task_goes_on_where_it_moves_to_and_is_still_woken_there() {
        let (threads, _guard) = Threads::start(1, Handle::current()).unwrap();
        let (moving, (done, names)) = (threads.clone(), oneshot::channel());
        threads.spawn(async move {
            let mut names = Vec::new();
            for place in [Place::Bulk, Place::MAIN] {
                moving.move_to(place).await;
                tokio::task::yield_now().await;
                names.push(std::thread::current().name().unwrap().to_owned());
            }
            done.send(names).unwrap();
        });
        assert_eq!(names.await.unwrap(), ["kafka-bulk", "kafka"]);
    }

    #[tokio::test]
    async fn a_few_producers_share_the_main_thread_and_many_are_spread() {
        let (threads, _guard) = Threads::start(3, Handle::current()).unwrap();
        let mut seats = Vec::from_iter((0..200).map(|_| threads.seat_producer()));
        let count = |index| seats.iter().filter(|it| it.0 == Place::Connections(index)).count();
        assert_eq!([0, 1, 2].map(count), [16, 96, 88]);
        assert!(seats[..8].iter().all(|it| it.0 == Place::MAIN));
        seats.clear();
        assert_eq!(threads.seat_producer().0, Place::MAIN);
    }

    #[test]
    fn a_connection_leaves_at_its_first_large_turn_and_returns_after_many_small_ones() {
        let (mut coordinator_handle, sizes) = (Seat::new(), [100, 1 << 20, 100, 1 << 20]);
        assert_eq!(
            sizes.map(|bytes| coordinator_handle.next_turn(bytes)),
            [None, Some(Place::Bulk), None, None]
        );
        assert_eq!(
            Vec::from_iter((0..200).filter_map(|_| coordinator_handle.next_turn(100))),
            [Place::MAIN]
        );
    }
}
