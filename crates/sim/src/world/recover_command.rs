//! What `tagline recover` does, a step at a time, so that anything can happen between two steps.

use std::collections::{BTreeMap, VecDeque};

use tagline_log::recovery::{Order, Plan, Progress, Recovery};
use tagline_log::{Command, NodeId, ShardId, SliceRange};

use super::World;
use crate::{RecordingClient, SharedHistory, ms};

/// A run of the command whose plan has been confirmed. To drop it is to kill the command.
pub struct RecoverCommand {
    steps: VecDeque<(NodeId, Order)>,
}

impl RecoverCommand {
    /// It has taken no step yet.
    pub fn confirmed(plan: &Plan) -> Self {
        let holds = plan.shards.iter().flat_map(|shard| shard.holds());
        Self { steps: holds.chain(plan.rewrites()).collect() }
    }

    /// Sends the next order. Gives the command's outcome, or [`Progress::Pending`] if it goes on.
    pub fn advance(&mut self, world: &mut World) -> Progress {
        let Some((node, order)) = self.steps.front().cloned() else { return Progress::Done };
        match world.send_order(node, order) {
            Progress::Outdated => return Progress::Outdated,
            Progress::Done => drop(self.steps.pop_front()),
            Progress::Pending => {}
        }
        Progress::Pending
    }
}

impl World {
    /// The plan that an operator is shown who reaches every running node.
    pub fn plan_recovery(&self) -> Plan {
        self.plan_recovery_without(&[])
    }

    /// The plan that an operator is shown who cannot reach these nodes.
    pub fn plan_recovery_without(&self, unreachable: &[NodeId]) -> Plan {
        let answers =
            |node: &NodeId| !unreachable.contains(node) && !self.paused.contains(&(*node).into());
        let nodes = self.nodes().filter(answers).filter_map(|node| self.node(node));
        let mut plan = Plan::new(&Vec::from_iter(nodes.map(|node| node.survey())));
        plan.consult_clock((super::EPOCH + self.now).as_millis() as u64);
        plan
    }

    /// Confirms `plan`, and lets time pass until the command has ended. False if it has failed.
    #[must_use]
    pub fn confirm(&mut self, plan: &Plan) -> bool {
        if plan.clocks_ahead_ms((super::EPOCH + self.now).as_millis() as u64).is_some() {
            // The command refuses, and the operator does as it says.
            Vec::from_iter(self.nodes()).into_iter().for_each(|node| self.set_clock(node, 0));
            return false;
        }
        if !self.call_shards(plan.warnings().collect()) {
            return false;
        }
        let (mut command, deadline) = (RecoverCommand::confirmed(plan), self.now + ms(8000));
        loop {
            match command.advance(self) {
                Progress::Pending if self.now < deadline => self.run_for(ms(1)),
                Progress::Done => break,
                _ => return false,
            }
        }
        let is_given_up = self.give_up(plan.damage());
        let (mut later, deadline) = (plan.clone(), self.now + ms(30_000));
        while plan.is_salvaging(&later) && self.now < deadline {
            self.run_for(ms(100));
            later = self.plan_recovery();
            self.give_up(plan.proven_losses(&later));
        }
        is_given_up && !plan.is_salvaging(&later)
    }

    fn give_up(&mut self, losses: BTreeMap<ShardId, Vec<SliceRange>>) -> bool {
        let calls = losses.into_iter().map(|(shard, it)| (shard, Command::AcceptLoss(it)));
        self.call_shards(calls.collect())
    }

    fn call_shards(&mut self, calls: Vec<(ShardId, Command)>) -> bool {
        if calls.is_empty() {
            return true;
        }
        let history = SharedHistory::default();
        let user = self.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
        calls.into_iter().for_each(|(shard, call)| _ = self.client(user).call(shard, call));
        let is_done = self.run_until(ms(8000), |world| world.client(user).is_settled());
        self.kill(user);
        is_done
    }

    /// Lets time pass in which no node reaches a controller.
    pub fn run_without_controller(&mut self, time: std::time::Duration) {
        let end = self.now + time;
        while self.now < end {
            self.run_for(tagline_log::TICK);
            for node in self.nodes() {
                self.process(node).into_iter().for_each(|it| it.node.introduce_itself());
                self.wake(node.into());
            }
        }
    }

    /// Every recovery that a node has been told to store, whether or not it has.
    pub fn recoveries(&self) -> &[Recovery] {
        &self.recoveries
    }

    /// Whether a node's last process exited because a recovery had given up its disk.
    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.hosts[&node].is_given_up
    }

    fn send_order(&mut self, node: NodeId, order: Order) -> Progress {
        if self.paused.contains(&node.into()) {
            return Progress::Pending;
        }
        if let Order::Rewrite(recovery, _) = &order
            && !self.recoveries.contains(recovery)
        {
            self.recoveries.push(Recovery::clone(recovery));
        }
        let progress = self.process(node).map(|it| it.node.handle_recovery_order(order));
        self.trace.collect(self.now, node.into());
        self.wake(node.into());
        progress.unwrap_or(Progress::Outdated)
    }
}
