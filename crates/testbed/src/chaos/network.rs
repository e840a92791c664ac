//! A network that can be partitioned, one way too, without root.
//!
//! Every connection to a log node passes through a proxy here. Across a cut, bytes are held and
//! not dropped, as TCP would keep retrying them: when it heals, old messages arrive after all.
//!
//! The proxy must add no faults of its own. So no call waits for another, and a call costs no thread.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use tagline_log::net::socket::listen;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::socket_owner::FarEnd;
use crate::cluster::Process;

const THREADS: usize = 4;

/// A process of the cluster, across its restarts. Log nodes come first, in the order of their
/// ports.
pub(super) type Member = usize;

/// Stands for every caller that is no member, such as a Kafka client.
pub(super) const STRANGERS: Member = Member::MAX;
/// How long TCP takes to send a lost packet again, if no other follows it.
const RESEND_TIME: Duration = Duration::from_millis(200);

/// What one fault does to the network.
struct Blocked {
    /// Each as from and to.
    directions: BTreeSet<(Member, Member)>,
    /// If set, only this share of what is sent is held back, and only until it would be sent again.
    loss: Option<f64>,
}

pub(super) struct Network {
    state: Arc<State>,
    /// Its end closes the ports and all connections.
    _proxies: Runtime,
}

#[derive(Default)]
struct State {
    members: RwLock<BTreeMap<Member, Process>>,
    cuts: RwLock<Vec<Weak<Blocked>>>,
    has_cut: AtomicBool,
    has_held_back: AtomicBool,
}

/// A partition, which heals when this is dropped.
#[must_use]
pub(super) struct Cut {
    _blocked: Arc<Blocked>,
}

impl Network {
    /// Passes `count` ports from `front` up on to as many from `back` up.
    pub fn start(front: u16, back: u16, count: u16) -> Result<Self> {
        // Partitions must not quietly do nothing.
        let probe = listen((Ipv4Addr::LOCALHOST, 0))?;
        let caller = std::net::TcpStream::connect(probe.local_addr()?)?;
        FarEnd::of(caller.local_addr()?, caller.peer_addr()?)
            .context("the network cannot be partitioned here")?;

        let mut builder = runtime::Builder::new_multi_thread();
        let proxies = builder.worker_threads(THREADS).thread_name("proxy").enable_all().build()?;
        let (state, _inside) = (Arc::<State>::default(), proxies.enter());
        for index in 0..count {
            let listener = listen((Ipv4Addr::LOCALHOST, front + index))?;
            listener.set_nonblocking(true)?;
            let listener = TcpListener::from_std(listener)?;
            tokio::spawn(pass_calls(listener, state.clone(), index.into(), back + index));
        }
        Ok(Self { state, _proxies: proxies })
    }

    /// Says whose calls `process` makes. All others are those of [`STRANGERS`].
    pub fn introduce(&self, process: Process, member: Member) {
        self.state.members.write().insert(member, process);
    }

    /// The same for a process that `start` makes. No call is looked up meanwhile, so its first ones
    /// cannot be taken for a stranger's, and escape their cuts for good.
    pub fn start_member(
        &self,
        member: Member,
        start: impl FnOnce() -> Result<Process>,
    ) -> Result<Process> {
        let mut members = self.state.members.write();
        let process = start()?;
        members.insert(member, process);
        Ok(process)
    }

    /// Holds back what is sent in these directions.
    pub fn cut(&self, directions: impl IntoIterator<Item = (Member, Member)>) -> Cut {
        self.impose(Blocked { directions: directions.into_iter().collect(), loss: None })
    }

    /// Delays this share of what is sent in these directions, as if it had been lost once.
    pub fn lose(&self, directions: impl IntoIterator<Item = (Member, Member)>, share: f64) -> Cut {
        self.impose(Blocked { directions: directions.into_iter().collect(), loss: Some(share) })
    }

    fn impose(&self, blocked: Blocked) -> Cut {
        let blocked = Arc::new(blocked);
        let mut cuts = self.state.cuts.write();
        cuts.retain(|cut| cut.strong_count() > 0);
        cuts.push(Arc::downgrade(&blocked));
        self.state.has_cut.fetch_or(blocked.loss.is_none(), Ordering::Relaxed);
        Cut { _blocked: blocked }
    }

    /// Whether there were cuts, and none of them held anything back.
    pub fn has_cut_in_vain(&self) -> bool {
        self.state.has_cut.load(Ordering::Relaxed)
            && !self.state.has_held_back.load(Ordering::Relaxed)
    }
}

async fn pass_calls(listener: TcpListener, state: Arc<State>, callee: Member, port: u16) {
    loop {
        match listener.accept().await {
            // If the node is down, the caller finds its connection closed.
            Ok((caller, _)) => drop(tokio::spawn(Link::serve(state.clone(), caller, callee, port))),
            Err(error) => {
                eprintln!("The proxy of port {port} cannot take a call: {error}");
                sleep(RESEND_TIME).await;
            }
        }
    }
}

/// One connection through a proxy.
struct Link {
    state: Arc<State>,
    callee: Member,
    far_end: FarEnd,
    /// The member that called. It is looked for when a cut first makes it matter.
    caller: OnceCell<Member>,
}

impl Link {
    async fn serve(
        state: Arc<State>,
        mut caller: TcpStream,
        callee: Member,
        port: u16,
    ) -> Result<()> {
        let far_end = FarEnd::of(caller.peer_addr()?, caller.local_addr()?)?;
        let mut node = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
        caller.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let link = Self { state, callee, far_end, caller: OnceCell::new() };
        let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
        tokio::join!(
            link.carry(from_caller, to_node, true),
            link.carry(from_node, to_caller, false)
        );
        Ok(())
    }

    async fn carry(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, to_node: bool) {
        let mut buffer = Vec::with_capacity(64 << 10);
        loop {
            buffer.clear();
            let count = from.read_buf(&mut buffer).await.unwrap_or(0);
            if self.meets(to_node, |fault| fault.loss.is_some_and(rand::random_bool)).await {
                sleep(RESEND_TIME).await;
            }
            while self.meets(to_node, |fault| fault.loss.is_none()).await {
                self.state.has_held_back.store(true, Ordering::Relaxed);
                sleep(Duration::from_millis(5)).await;
            }
            if count == 0 {
                return drop(to.shutdown().await);
            }
            if to.write_all(&buffer).await.is_err() {
                return;
            }
        }
    }

    /// Whether this direction has a fault that `strikes`.
    async fn meets(&self, to_node: bool, strikes: impl Fn(&Blocked) -> bool) -> bool {
        if self.state.cuts.read().iter().all(|cut| cut.strong_count() == 0) {
            return false;
        }
        let caller = *self.caller.get_or_init(|| self.find_caller()).await;
        let direction = if to_node { (caller, self.callee) } else { (self.callee, caller) };
        let cuts = self.state.cuts.read();
        let mut cuts = cuts.iter().filter_map(Weak::upgrade);
        cuts.any(|cut| cut.directions.contains(&direction) && strikes(&cut))
    }

    /// It reads the open files of every member, and waits while one starts.
    async fn find_caller(&self) -> Member {
        let (state, far_end) = (self.state.clone(), self.far_end.clone());
        let search = tokio::task::spawn_blocking(move || {
            let members = state.members.read().clone();
            members.into_iter().find(|&(_, it)| far_end.is_held_by(it)).map(|(member, _)| member)
        });
        search.await.ok().flatten().unwrap_or(STRANGERS)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::cluster::free_ports;

    #[test]
    fn a_node_that_accepts_nothing_does_not_stop_its_proxy() {
        let port = free_ports(2).unwrap();
        let _paused = TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        let _network = Network::start(port, port + 1, 1).unwrap();
        // These are more than the node's queue and a default one for the proxy hold together.
        for _ in 0..300 {
            let address = (Ipv4Addr::LOCALHOST, port).into();
            TcpStream::connect_timeout(&address, Duration::from_secs(10)).unwrap();
        }
    }

    #[test]
    fn a_one_way_cut_holds_one_direction_until_it_heals() {
        let port = free_ports(2).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        let network = Network::start(port, port + 1, 1).unwrap();
        network.introduce(Process::this(), 7);
        let mut caller = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let (mut node, _) = listener.accept().unwrap();
        let mut byte = [0];

        let cut = network.cut([(7, 0)]);
        caller.write_all(b"a").unwrap();
        node.write_all(b"b").unwrap();
        caller.read_exact(&mut byte).unwrap();
        node.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        assert!(node.read(&mut byte).is_err());

        drop(cut);
        node.set_read_timeout(None).unwrap();
        node.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"a");
    }

    #[test]
    fn a_call_that_a_member_makes_as_it_starts_is_cut_like_its_others() {
        let port = free_ports(2).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port + 1)).unwrap();
        let network = Network::start(port, port + 1, 1).unwrap();
        let _cut = network.cut([(7, 0)]);
        let mut ends = None;
        let is_silent = |node: &mut TcpStream| node.read(&mut [0]).is_err();

        let start = || {
            let mut caller = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
            caller.write_all(b"a")?;
            let (mut node, _) = listener.accept()?;
            node.set_read_timeout(Some(Duration::from_millis(100)))?;
            assert!(is_silent(&mut node));
            ends = Some((caller, node));
            Ok(Process::this())
        };
        network.start_member(7, start).unwrap();
        assert!(is_silent(&mut ends.as_mut().unwrap().1));
    }
}
