//! A second machine for a node, on which a process can run under the same id.
//!
//! Only one of the two has the node's address, and only that one is called by clients or by a peer
//! that has no connection yet. Each process judges who its peers are as the real driver does.

use rand::RngExt;
use tagline_log::{NodeId, ProcessId};
use tagline_node::{PeerProcesses, VerifiedProcess};

use super::hosts::{Host, Input, Process};
use super::{Endpoint, Stop, World};

/// The machine without the address is named by this plus its node's id.
const TWIN_IDS: u32 = 1_000_000;
/// The share of refusals that make a process stop. Safety must not wait for one.
const HEEDED_REFUSALS: f64 = 0.02;

/// What a connection tells the receiver about the sender of an envelope.
#[derive(Clone)]
pub(super) struct Sender {
    node: NodeId,
    process: ProcessId,
    sightings: Vec<VerifiedProcess>,
}

/// The node that a machine is for.
pub(super) fn node_on(machine: NodeId) -> NodeId {
    NodeId(machine.0 % TWIN_IDS)
}

/// The machine with the address of this one's node, and the one without.
pub(super) fn both_machines(machine: NodeId) -> [NodeId; 2] {
    [node_on(machine), NodeId(node_on(machine).0 + TWIN_IDS)]
}

impl World {
    /// The machine of `node` that does not have its address. It begins empty and switched off, and
    /// can be started, stopped, paused and cut off under this name.
    pub fn twin(&mut self, node: NodeId) -> NodeId {
        let [_, twin] = both_machines(node);
        if !self.has_twin(node) {
            self.hosts.insert(twin, Host::twin(self.rng.random()));
            self.begin_ticking(twin.into());
        }
        twin
    }

    /// Gives a node's address to its other machine, so that the two swap names. Whatever runs on
    /// them goes on, with the connections that it has to peers.
    pub fn move_address(&mut self, node: NodeId) {
        let names = [node, self.twin(node)];
        self.mark(node, "fault: address given to another machine", "");
        let mut were_paused =
            names.map(|name| self.paused.remove(&name.into()) && self.node(name).is_some());
        let mut hosts = names.map(|name| self.hosts.remove(&name).expect("both exist"));
        hosts[1].life = hosts[0].life.max(hosts[1].life) + 1;
        // The catalog lists a node's disk, whichever machine has its address.
        hosts[1].settled_disk_id = hosts[0].listed_disk_id();
        hosts.reverse();
        self.hosts.extend(names.into_iter().zip(hosts));
        were_paused.reverse();
        let paused = names.into_iter().zip(were_paused).filter(|&(_, was_paused)| was_paused);
        self.paused.extend(paused.map(|(name, _)| Endpoint::Node(name)));
    }

    /// Puts a node's machine back, with its memory, to how it is in `earlier`: a world that had the
    /// same seed and the same calls, and was run no further.
    pub fn restore_with_memory(&mut self, node: NodeId, mut earlier: Self) {
        self.mark(node, "fault: restored with its memory", "");
        self.hosts.extend(earlier.hosts.remove_entry(&node));
        self.resume_jobs(node);
    }

    /// The same, and its monotonic clock goes on from where it was then, as most hypervisors have it.
    pub fn restore_with_memory_and_clock(&mut self, node: NodeId, earlier: Self) {
        let undone = self.now - earlier.now;
        self.restore_with_memory(node, earlier);
        self.process(node).expect("it ran when it was saved").started += undone;
    }

    /// Notes it if the process that has just started on `machine` is its node's second.
    pub(super) fn note_twins(&mut self, machine: NodeId) {
        let machines = both_machines(machine);
        if machines.iter().all(|&it| self.process_on(it).is_some()) {
            for machine in machines {
                self.process(machine).expect("it runs").has_had_twin = true;
            }
        }
    }

    fn has_twin(&self, node: NodeId) -> bool {
        self.hosts.contains_key(&both_machines(node)[1])
    }

    fn process_on(&self, machine: NodeId) -> Option<ProcessId> {
        Some(self.hosts.get(&machine)?.process.as_ref()?.id)
    }

    /// The machine to which the process on `from` sends what is meant for node `to`.
    pub(super) fn route(&mut self, from: NodeId, to: NodeId) -> (NodeId, Sender) {
        let [_, twin] = both_machines(to);
        let other = self.process_on(twin);
        let sender = self.process(from).expect("it has just sent");
        let is_connected = other.is_some_and(|it| sender.peers.believes(to, it));
        // To dial is to check the address, though here the answer comes with the first envelope back.
        sender.peers.begin_check(to);
        let sightings = sender.peers.sightings();
        let sender = Sender { node: node_on(from), process: sender.id, sightings };
        (if is_connected { twin } else { to }, sender)
    }

    /// The node as whose the process on `to` takes an envelope, if it takes it.
    pub(super) fn admit(&mut self, sender: &Sender, to: NodeId) -> Option<NodeId> {
        let &Sender { node, process, .. } = sender;
        let mut machines = both_machines(node).into_iter();
        let from = machines.find(|&machine| self.process_on(machine) == Some(process));
        let has_twin = self.has_twin(node);
        let is_cut = has_twin && (self.is_cut(to, node) || self.is_cut(node, to));
        let mut found = self.process_on(node).filter(|_| !is_cut && from.is_some());
        let believes_anyone = self.saboteur.believes_any_caller();
        let Process { id, peers, .. } = self.process(to)?;
        peers.hear(&sender.sightings);
        let new_selves = peers.take_news_of_self();
        if !peers.believes(node, process) {
            if believes_anyone {
                (*peers, found) = (PeerProcesses::new(node_on(to), *id), Some(process));
            }
            let check = peers.begin_check(node);
            if let Some(found) = found {
                peers.finish_check(check, found);
            }
        }
        let (is_believed, is_replaced) =
            (peers.believes(node, process), peers.is_replaced(node, process));
        if !new_selves.is_empty() && !believes_anyone {
            self.tell_node(to, Input::OtherProcesses(new_selves));
        }
        // These are the two answers on which a real process exits.
        if is_replaced || !is_believed && found.is_some() {
            let is_alone = from.and_then(|it| self.process(it)).is_some_and(|it| !it.has_had_twin);
            assert!(
                !is_alone,
                "node {node} is told to exit, but no other process has run beside it"
            );
        }
        // The core must also cope with what was still on its way from a process that has died.
        if is_believed || !has_twin {
            return Some(node);
        }
        if let Some(from) = from.filter(|_| found.is_some())
            && self.rng.random_bool(HEEDED_REFUSALS)
        {
            self.mark(from, "exited because another process is its node", "");
            self.stop(from, Stop::Kill);
        }
        None
    }
}
