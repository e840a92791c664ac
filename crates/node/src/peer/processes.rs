//! Which process is each peer.
//!
//! Two processes that vote and acknowledge as one node can form two majorities. So a node believes
//! one process for each id: the last that answered at the address that the topology lists. A process
//! that another has followed there is never believed again, even if the address leads back to it,
//! since it has missed what the other acknowledged. It must restart, and rejoin like any old disk.
//!
//! A new process can rejoin without every peer's answer. So nodes tell each other which processes
//! they have found, and one that hears of a process that it does not know checks the address again.
//! That is also how a node that has restarted learns which processes were replaced.
//!
//! All peers may have forgotten a replaced process, by restarting together. They still know its
//! successor, and name it. Only a clock could tell a successor from a predecessor, so a node that
//! hears of any other process with its own id polls its peers again, as it would after a restart.
//! The exception is those that its directory lists: they ran on it, or were named to one that did. This process has all that they
//! stored, or else the poll at its start has made up for that. A peer may name one of them months later.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tagline_log::{NodeId, ProcessId};

/// How many of a peer's other processes are remembered.
const MAX_PROCESSES: usize = 64;
/// How many of this node's other processes are remembered. Each peer may know different ones.
const MAX_OWN_PROCESSES: usize = 64 * MAX_PROCESSES;

/// A process that has been found at a node's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifiedProcess {
    node: NodeId,
    process: ProcessId,
    /// Whether another has been found there since.
    is_replaced: bool,
}

/// What one node knows of its peers' processes.
pub struct PeerProcesses {
    me: NodeId,
    process: ProcessId,
    /// The earlier processes of this directory, and the others that peers have found at this node's address.
    other_selves: BTreeSet<ProcessId>,
    /// Those of them of which the node has yet to be told.
    new_selves: Vec<ProcessId>,
    peers: BTreeMap<NodeId, ProcessHistory>,
    version: u64,
}

#[derive(Default)]
struct ProcessHistory {
    current: Option<ProcessId>,
    /// The oldest first.
    replaced: VecDeque<ProcessId>,
    /// Others that some node has found. While there are any, `current` is not believed.
    reported: Vec<ProcessId>,
}

/// A call to a peer's listed address, which has yet to be answered.
pub struct AddressCheck {
    peer: NodeId,
    current: Option<ProcessId>,
    reported: Vec<ProcessId>,
}

impl PeerProcesses {
    /// What a node knows when `process` starts.
    pub fn new(me: NodeId, process: ProcessId) -> Self {
        let (other_selves, new_selves, peers) = Default::default();
        Self { me, process, other_selves, new_selves, peers, version: 0 }
    }

    /// The same, if these processes have run on its directory before.
    pub(crate) fn after(self, earlier: Vec<ProcessId>) -> Self {
        Self { other_selves: earlier.into_iter().collect(), ..self }
    }

    /// The further processes of this node that peers have named since the last call. If there are any, call
    /// [`Node::handle_other_processes`](crate::Node::handle_other_processes) before the next envelope.
    pub fn take_news_of_self(&mut self) -> Vec<ProcessId> {
        std::mem::take(&mut self.new_selves)
    }

    /// Whether messages from `process` count as `peer`'s, without a further check of its address.
    pub fn believes(&self, peer: NodeId, process: ProcessId) -> bool {
        let is_it = |it: &ProcessHistory| it.current == Some(process) && it.reported.is_empty();
        self.peers.get(&peer).is_some_and(is_it)
    }

    /// Whether another process has been `peer` since this one was.
    pub fn is_replaced(&self, peer: NodeId, process: ProcessId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.replaced.contains(&process))
    }

    /// Notes that `peer`'s listed address is about to be called.
    pub fn begin_check(&mut self, peer: NodeId) -> AddressCheck {
        let known = self.peers.entry(peer).or_default();
        AddressCheck { peer, current: known.current, reported: known.reported.clone() }
    }

    /// Notes which process answered. It has replaced all that were known when the check began. An
    /// answer that another has overtaken counts for nothing, since its sender may have died since.
    pub fn finish_check(&mut self, check: AddressCheck, process: ProcessId) {
        let peer = self.peers.entry(check.peer).or_default();
        let is_news = peer.current != Some(process) || !peer.reported.is_empty();
        if !is_news || peer.current != check.current || peer.replaced.contains(&process) {
            return;
        }
        peer.current = Some(process);
        peer.reported.retain(|it| *it != process && !check.reported.contains(it));
        let known = check.reported.into_iter().chain(check.current);
        peer.note_replaced(known.filter(|&it| it != process));
        self.version += 1;
    }

    /// What a peer must be told before it is sent anything else.
    pub fn sightings(&self) -> Vec<VerifiedProcess> {
        let mut all = Vec::new();
        for (&node, it) in &self.peers {
            let found = it.current.iter().chain(&it.reported).map(|process| (process, false));
            let each = it.replaced.iter().map(|process| (process, true)).chain(found);
            all.extend(each.map(|(&process, is_replaced)| VerifiedProcess {
                node,
                process,
                is_replaced,
            }));
        }
        all
    }

    /// Rises whenever peers that have had the [sightings](Self::sightings) need them again.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Takes in a peer's sightings. Those of nodes that this one has never called do not matter.
    pub fn hear(&mut self, sightings: &[VerifiedProcess]) {
        for &VerifiedProcess { node, process, is_replaced } in sightings {
            if node == self.me && process != self.process && self.other_selves.insert(process) {
                self.new_selves.push(process);
                if self.other_selves.len() > MAX_OWN_PROCESSES {
                    self.other_selves.pop_first();
                }
            }
            let Some(peer) = self.peers.get_mut(&node) else { continue };
            let is_open = peer.current == Some(process) || peer.reported.contains(&process);
            match (is_replaced, is_open) {
                _ if peer.replaced.contains(&process) => {}
                (true, true) => {
                    peer.current.take_if(|it| *it == process);
                    peer.reported.retain(|it| *it != process);
                    peer.note_replaced([process]);
                    self.version += 1;
                }
                // Old news never pushes out what this node has seen itself.
                (true, false) if peer.replaced.len() < MAX_PROCESSES => {
                    peer.replaced.push_front(process);
                    self.version += 1;
                }
                (false, false) if peer.reported.len() < MAX_PROCESSES => {
                    peer.reported.push(process);
                    self.version += 1;
                }
                _ => {}
            }
        }
    }
}

impl ProcessHistory {
    fn note_replaced(&mut self, processes: impl IntoIterator<Item = ProcessId>) {
        self.replaced.extend(processes);
        self.replaced.drain(..self.replaced.len().saturating_sub(MAX_PROCESSES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(3);
    const OLD: ProcessId = ProcessId(1);
    const NEW: ProcessId = ProcessId(2);

    fn found(process: ProcessId) -> VerifiedProcess {
        VerifiedProcess { node: PEER, process, is_replaced: false }
    }

    fn find(processes: &mut PeerProcesses, process: ProcessId) {
        let check = processes.begin_check(PEER);
        processes.finish_check(check, process);
    }

    #[test]
    fn each_other_process_with_this_nodes_id_is_news_once() {
        let mut processes = PeerProcesses::new(PEER, NEW);
        let heard = [NEW, OLD, OLD, ProcessId(3)].map(|process| {
            processes.hear(&[found(process)]);
            !processes.take_news_of_self().is_empty()
        });
        assert_eq!(heard, [false, true, false, true]);
    }

    #[test]
    fn a_process_is_told_of_one_that_others_take_for_its_predecessor() {
        let mut processes = PeerProcesses::new(NodeId(1), OLD);
        find(&mut processes, OLD);
        let told_version = processes.version();
        processes.hear(&[VerifiedProcess { is_replaced: true, ..found(NEW) }]);
        assert!(processes.version() > told_version);
    }

    #[test]
    fn a_process_that_was_replaced_is_not_believed_when_the_address_leads_back_to_it() {
        let mut processes = PeerProcesses::new(NodeId(1), OLD);
        [OLD, NEW, OLD].into_iter().for_each(|process| find(&mut processes, process));
        assert!(processes.believes(PEER, NEW) && processes.is_replaced(PEER, OLD));
    }

    #[test]
    fn the_late_answer_of_a_dead_process_does_not_replace_its_successor() {
        let mut processes = PeerProcesses::new(NodeId(1), OLD);
        let slow = processes.begin_check(PEER);
        find(&mut processes, NEW);
        processes.finish_check(slow, OLD);
        assert!(processes.believes(PEER, NEW));
    }

    #[test]
    fn word_of_another_process_is_settled_only_by_a_check_that_began_after_it() {
        let mut processes = PeerProcesses::new(NodeId(1), OLD);
        find(&mut processes, OLD);
        let slow = processes.begin_check(PEER);
        processes.hear(&[found(NEW)]);
        processes.finish_check(slow, OLD);
        assert!(!processes.believes(PEER, OLD));
        find(&mut processes, NEW);
        assert!(processes.believes(PEER, NEW));
    }

    #[test]
    fn word_of_a_dead_process_costs_one_check_and_is_not_passed_on_after_it() {
        let mut processes = PeerProcesses::new(NodeId(1), OLD);
        for _ in 0..2 {
            find(&mut processes, NEW);
            processes.hear(&[found(OLD)]);
        }
        assert!(processes.believes(PEER, NEW));
        assert!(!processes.sightings().contains(&found(OLD)));
    }
}
