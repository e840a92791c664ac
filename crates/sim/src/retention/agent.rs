//! What runs beside a node: it follows the catalog, and has a real [`Trimmer`] for each shard that
//! the node leads.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tagline_controller::retention::{Cluster, Sizes, Trimmer};
use tagline_log::protocol::{self as log, Response};
use tagline_log::{
    Answer, CallId, Event, Failure, NodeId, Operation, Query, ReadKey, ReadSpec, ReplicaStatus,
    Session, ShardId, Tag, TagInfo, Topology,
};
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{CATALOG_TAG, Catalog};
use tagline_node::ConnectionId;

use crate::{ClientContext, Program, ms};

/// Shorter than the real one, so that a run has many.
const ROUND: Duration = ms(200);

pub(crate) struct Agent {
    /// The node's replicas that lead.
    pub led: Vec<ReplicaStatus>,
    /// Until then it keeps the catalog that it has.
    pub deaf_until: Duration,
    session: Session,
    pub catalog: Catalog,
    read: ReadKey,
    next_round: Duration,
    resting: BTreeMap<ShardId, Trimmer>,
    running: BTreeMap<ShardId, Pin<Box<dyn Future<Output = Trimmer>>>>,
    mailbox: Mailbox,
    calls: BTreeMap<CallId, Slot>,
    sizes: Sizes,
    replies: VecDeque<(ConnectionId, Response)>,
}

/// What the trimmers want of the session.
#[derive(Clone, Default)]
struct Mailbox(Rc<RefCell<Vec<(Errand, Slot)>>>);
type Errand = Box<dyn FnOnce(&mut Session) -> CallId>;
/// Where the event that ends a call is put.
type Slot = Rc<RefCell<Option<Event>>>;

impl Mailbox {
    async fn run(&self, errand: impl FnOnce(&mut Session) -> CallId + 'static) -> Event {
        let slot = Slot::default();
        self.0.borrow_mut().push((Box::new(errand), slot.clone()));
        poll_fn(|_| slot.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl Cluster for Mailbox {
    async fn call(&self, shard: ShardId, operation: Operation) -> Result<Answer, Failure> {
        match self.run(move |session| session.call(shard, operation)).await {
            Event::Answered { result, .. } => result,
            other => unreachable!("{other:?} ended a call"),
        }
    }

    async fn survey(&self, moved: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        let mut wholes = Vec::new();
        for &tag in moved {
            let (mut home, mut trail) = (Some(tag.anchor()), Vec::new());
            while let Some(shard) = home {
                let answer = self.call(shard, Query::Describe(vec![tag]).into()).await?;
                let Answer::Tags(infos) = answer else { return Err(Failure::Unknown) };
                home = infos[0].moved_to;
                trail.extend(infos);
            }
            let whole = trail.into_iter().reduce(TagInfo::followed_by);
            wholes.extend(whole.map(|it| TagInfo { trimmed: it.gone_through(), ..it }));
        }
        Ok(wholes)
    }

    async fn ask(&self, node: NodeId, request: &Request) -> Option<Reply> {
        let question = encode(request);
        match self.run(move |session| session.ask(node, question)).await {
            Event::Told { reply: Some(log::Reply::Owner(Some(reply))), .. } => decode(&reply),
            _ => None,
        }
    }
}

impl Agent {
    pub fn new(topology: Topology, seed: u64) -> Self {
        let mut session = Session::new(topology, seed);
        Self {
            led: Vec::new(),
            deaf_until: Duration::ZERO,
            read: session.read(ReadSpec::new([CATALOG_TAG])),
            session,
            catalog: Catalog::default(),
            next_round: Duration::ZERO,
            resting: BTreeMap::new(),
            running: BTreeMap::new(),
            mailbox: Mailbox::default(),
            calls: BTreeMap::new(),
            sizes: Sizes::default(),
            replies: VecDeque::new(),
        }
    }

    fn begin_rounds(&mut self, now: Duration) {
        self.resting.retain(|&shard, _| self.led.iter().any(|it| it.shard == shard));
        let data_shards = self.catalog.data_shards();
        for replica in self.led.iter().filter(|it| data_shards.contains(&it.shard)).cloned() {
            let (mailbox, catalog) = (self.mailbox.clone(), self.catalog.clone());
            let mut trimmer = self.resting.remove(&replica.shard).unwrap_or_default();
            self.running.entry(replica.shard).or_insert(Box::pin(async move {
                if let Err(failure) = trimmer.round(now, &mailbox, &catalog, &replica).await {
                    tracing::info!(%failure, "a round of retention was refused");
                }
                trimmer
            }));
        }
    }
}

impl Program for Agent {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, .. } | Event::Told { call, .. } = &event {
                self.calls.remove(call).expect("a trimmer made it").replace(Some(event));
            }
        }
        if now >= self.deaf_until {
            let news = self.session.take(self.read).expect("nobody trims the catalog");
            for slice in news.unwrap_or_default().slices {
                self.catalog.follow(decode(&slice.data).expect("the controller wrote it"));
            }
        }
        if now >= self.next_round {
            self.next_round = now + ROUND;
            self.begin_rounds(now);
        }
        self.running.retain(|&shard, round| {
            let polled = round.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            polled.map(|trimmer| self.resting.insert(shard, trimmer)).is_pending()
        });
        for (errand, slot) in self.mailbox.0.take() {
            self.calls.insert(errand(&mut self.session), slot);
        }
        false
    }

    fn receive(&mut self, now: Duration, visit: ClientContext) {
        if let ClientContext::Question(connection, id, body) = visit
            && let Some(Request::Sizes(report)) = decode(&body)
        {
            let reply = encode(&Reply::Budgets(self.sizes.handle_report(now, report)));
            self.replies
                .push_back((connection, Response::Reply(id, log::Reply::Owner(Some(reply)))));
        }
    }

    fn poll_reply(&mut self) -> Option<(ConnectionId, Response)> {
        self.replies.pop_front()
    }
}
