//! A node's part in [recoveries](tagline_log::recovery): answering the operator, telling its peers, and
//! exiting if its disk has been given up.

use std::collections::BTreeSet;

use tagline_log::recovery::{Order, Progress, Recovery, Survey};
use tagline_log::{NodeId, Route, ShardId};

use super::{Node, Output};
use crate::peer::envelope::{Contents, Envelope};

/// How often the nodes that were given up are told so. They may be running, and send nothing here.
const REMINDER_TICKS: u64 = 100;

impl Node {
    /// Describes the node for a [`Plan`](tagline_log::recovery::Plan).
    pub fn survey(&self) -> Survey {
        let cx = &self.context;
        let stored = self.replicas.values().flat_map(|replica| replica.saved_recoveries(cx));
        Survey {
            status: self.status(),
            topology: self.newest_known_topology().clone(),
            wall_ms: cx.wall_ns() / 1_000_000,
            was_rewound: self.was_rewound,
            logs: self.replicas.values().map(|replica| replica.survey(cx)).collect(),
            recoveries: stored.cloned().chain(cx.recoveries.list()).collect(),
        }
    }

    /// Takes one step of a confirmed plan.
    pub fn handle_recovery_order(&mut self, order: Order) -> Progress {
        let cx = &mut self.context;
        let progress = match order {
            _ if !cx.begin_writing() => None,
            Order::Hold(shard, survivor) => {
                self.replicas.get_mut(&shard).map(|replica| replica.hold(survivor, cx))
            }
            Order::Rewrite(it, _)
                if cx.recoveries.of(it.shard).is_some_and(|last| last.plan == it.plan) =>
            {
                Some(Progress::Done)
            }
            Order::Rewrite(recovery, moves) => {
                self.replicas.get_mut(&recovery.shard).map(|it| it.rewrite(*recovery, moves, cx))
            }
        };
        progress.unwrap_or(Progress::Outdated)
    }

    /// Learns of the recoveries that its own replicas have on disk, and tells every node of new ones.
    pub(super) fn announce_saved_recoveries(&mut self) {
        let cx = &self.context;
        let saved =
            self.replicas.values().filter_map(|replica| replica.saved_recoveries(cx).last());
        let is_news =
            |it: &&Recovery| cx.recoveries.of(it.shard).map(Recovery::rank) < Some(it.rank());
        let news = Vec::from_iter(saved.filter(is_news).cloned());
        if !news.is_empty() {
            self.learn_of(news);
            self.tell_of_recoveries(self.context.topology.nodes.keys().copied().collect());
        }
    }

    pub(super) fn tick_recoveries(&mut self) {
        self.announce_saved_recoveries();
        let cx = &self.context;
        if cx.ticks.is_multiple_of(REMINDER_TICKS) {
            let mut lost = cx.recoveries.lost_nodes();
            lost.retain(|it| {
                cx.topology.nodes.contains_key(it) && cx.silence_ticks(*it) > REMINDER_TICKS
            });
            self.tell_of_recoveries(lost);
        }
    }

    /// Whether the sender knows of the same recoveries. If not, it may be of a history that was given
    /// up, or this node may be, so the two exchange those and nothing else.
    pub(super) fn agrees_on_recoveries(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        if let Contents::Recoveries(recoveries) = &envelope.contents {
            self.learn_of(recoveries.clone());
        }
        let cx = &mut self.context;
        let agrees = envelope.recoveries == cx.recoveries.digest();
        if !agrees && cx.recoveries.should_answer(from, cx.ticks) {
            self.tell_of_recoveries([from].into());
        }
        agrees && !self.is_given_up
    }

    fn tell_of_recoveries(&mut self, mut nodes: BTreeSet<NodeId>) {
        let cx = &mut self.context;
        nodes.remove(&cx.me);
        for node in nodes {
            cx.send_contents(node, Route::Live, Contents::Recoveries(cx.recoveries.list()));
        }
    }

    fn learn_of(&mut self, recoveries: Vec<Recovery>) {
        let cx = &mut self.context;
        let changed = cx.recoveries.merge(recoveries);
        if changed.is_empty() {
            return;
        }
        let gives_up_replica = |shard: &ShardId| {
            cx.recoveries
                .of(*shard)
                .filter(|it| self.replicas.get(shard).is_some_and(|own| own.is_given_up_by(it, cx)))
        };
        let ban = cx.recoveries.ban_of(cx.me, cx.store.disk_id());
        if let Some(Recovery { shard, plan, .. }) =
            ban.or_else(|| changed.iter().find_map(gives_up_replica))
        {
            self.is_given_up = true;
            return cx.outputs.push_front(Output::Failed(format!(
                "this node's disk was given up: `tagline recover` has restarted shard {shard} without \
                 it, by plan {plan}. The cluster has none of what only this disk holds. Move the data \
                 folder aside, and start the node on an empty one"
            )));
        }
        for (_, replica) in self.replicas.iter_mut().filter(|(shard, _)| changed.contains(shard)) {
            replica.follow_recovery(cx);
        }
    }
}
