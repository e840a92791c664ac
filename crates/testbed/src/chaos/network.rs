//! A network that can be partitioned, one way too, without root.
//!
//! Every connection to a log node passes through a proxy here. Across a cut, bytes are held and
//! not dropped, as TCP would keep retrying them: when it heals, old messages arrive after all.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::RwLock;

use super::socket_owner::FarEnd;
use crate::cluster::Process;

/// Each connection has two threads. Beyond this many, callers are turned away.
const MAX_LINKS: usize = 1_000;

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
    ports: Vec<u16>,
}

#[derive(Default)]
struct State {
    members: RwLock<BTreeMap<Member, Process>>,
    cuts: RwLock<Vec<Weak<Blocked>>>,
    has_cut: AtomicBool,
    has_held_back: AtomicBool,
    is_closed: AtomicBool,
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
        let probe = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let _caller = TcpStream::connect(probe.local_addr()?)?;
        FarEnd::of(&probe.accept()?.0).context("the network cannot be partitioned here")?;

        let network = Self { state: Arc::default(), ports: (front..front + count).collect() };
        for index in 0..count {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, front + index))?;
            let state = network.state.clone();
            thread::spawn(move || {
                let calls = listener.incoming().flatten();
                for caller in calls.take_while(|_| !state.is_closed.load(Ordering::Relaxed)) {
                    if Arc::strong_count(&state) < MAX_LINKS {
                        // If the node is down, the caller finds its connection closed.
                        drop(Link::open(&state, caller, index.into(), back + index));
                    }
                }
            });
        }
        Ok(network)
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

impl Drop for Network {
    fn drop(&mut self) {
        self.state.is_closed.store(true, Ordering::Relaxed);
        // A last call wakes each listener.
        for &port in &self.ports {
            drop(TcpStream::connect((Ipv4Addr::LOCALHOST, port)));
        }
    }
}

/// One connection through a proxy.
struct Link {
    state: Arc<State>,
    caller: TcpStream,
    node: TcpStream,
    callee: Member,
    far_end: FarEnd,
    /// The member that called, if any did. It is looked for when a cut first makes it matter.
    member: OnceLock<Option<Member>>,
}

impl Link {
    fn open(state: &Arc<State>, caller: TcpStream, callee: Member, port: u16) -> Result<()> {
        let node = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        caller.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let (state, far_end) = (state.clone(), FarEnd::of(&caller)?);
        let link = Arc::new(Self { state, caller, node, callee, far_end, member: OnceLock::new() });
        for to_node in [true, false] {
            let link = link.clone();
            thread::Builder::new().name("proxy".into()).spawn(move || link.carry(to_node))?;
        }
        Ok(())
    }

    fn carry(&self, to_node: bool) {
        let (mut from, mut to) =
            if to_node { (&self.caller, &self.node) } else { (&self.node, &self.caller) };
        let mut buffer = vec![0; 64 << 10];
        loop {
            let count = from.read(&mut buffer).unwrap_or(0);
            if self.meets(to_node, |fault| fault.loss.is_some_and(rand::random_bool)) {
                thread::sleep(RESEND_TIME);
            }
            while self.meets(to_node, |fault| fault.loss.is_none()) {
                self.state.has_held_back.store(true, Ordering::Relaxed);
                thread::sleep(Duration::from_millis(5));
            }
            if count == 0 {
                return drop(to.shutdown(Shutdown::Write));
            }
            if to.write_all(&buffer[..count]).is_err() {
                return drop(from.shutdown(Shutdown::Read));
            }
        }
    }

    /// Whether this direction has a fault that `strikes`.
    fn meets(&self, to_node: bool, strikes: impl Fn(&Blocked) -> bool) -> bool {
        let cuts: Vec<_> = self.state.cuts.read().iter().filter_map(Weak::upgrade).collect();
        let direction =
            |caller| if to_node { (caller, self.callee) } else { (self.callee, caller) };
        let caller = || self.member().unwrap_or(STRANGERS);
        cuts.iter().any(|cut| cut.directions.contains(&direction(caller())) && strikes(cut))
    }

    fn member(&self) -> Option<Member> {
        *self.member.get_or_init(|| {
            let members = self.state.members.read().clone();
            members
                .into_iter()
                .find(|&(_, it)| self.far_end.is_held_by(it))
                .map(|(member, _)| member)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::free_ports;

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
