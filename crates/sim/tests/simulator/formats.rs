//! Builds of two formats in one group, and the switch from one to the next.

use std::collections::BTreeMap;

use tagline_log::store::{Disk, FileName, OpenError};
use tagline_log::{FORMAT, NodeId, Serial, StartError};
use tagline_sim::{ClientId, Fate, Shape, Stop, User, World, ms};

use crate::stage::{HOME, NODES, ORDERS, Stage};

const OLD: u32 = FORMAT - 1;

impl Stage {
    /// A group that was created by the old build, and a producer that has written to it.
    fn of_old_builds() -> (Self, ClientId<User>) {
        let shape = Shape { nodes: 3, shards: 1, replicas: 3 };
        let mut stage = Self::of(World::in_format(shape, 1, OLD));
        let producer = stage.user();
        stage.publish(producer);
        (stage, producer)
    }

    fn publish(&mut self, producer: ClientId<User>) {
        let source = self.history.borrow().records.len() as u64;
        let serial = Some(Serial { source, epoch: 0, first: 0 });
        let record = self.client(producer).publish(&[((ORDERS, 1, 200), serial)])[0];
        assert!(matches!(self.outcome(record), Fate::Published(_)));
    }

    fn restart_with(&mut self, node: NodeId, format: u32) {
        self.install(node, format);
        self.restart(node, |_| {});
        self.wait_for("the group", |it| {
            it.operator.is_content(it) && it.leader(HOME) == Some(NODES[0])
        });
    }

    fn files(&self, node: NodeId) -> BTreeMap<FileName, Vec<u8>> {
        let read = |(file, len)| {
            let mut bytes = vec![0; len as usize];
            self.disk(node).read(file, 0, &mut bytes).unwrap();
            (file, bytes)
        };
        self.disk(node).list().unwrap().into_iter().map(read).collect()
    }

    fn has_switched(&self, node: NodeId) -> bool {
        self.replica(node, HOME).is_some_and(|replica| replica.format == FORMAT)
    }
}

#[test]
fn every_node_can_go_back_to_the_old_build_until_the_format_is_raised() {
    let (mut stage, producer) = Stage::of_old_builds();
    for format in [FORMAT, OLD] {
        for node in &NODES[..3] {
            stage.restart_with(*node, format);
            stage.publish(producer);
        }
    }
    assert_eq!(stage.coverage().count("has stopped serving"), 0);
    stage.finish();
}

#[test]
fn an_old_build_that_was_missed_stops_as_soon_as_it_hears_of_the_format_and_the_rest_switch() {
    let (mut stage, producer) = Stage::of_old_builds();
    NODES[..2].iter().for_each(|&node| stage.restart_with(node, FORMAT));
    stage.offer_format(NODES[1], FORMAT);
    stage.wait_for("the switch", |it| it.has_switched(NODES[0]) && it.node(NODES[2]).is_none());
    stage.publish(producer);
    assert_eq!(stage.coverage().count("its build is too old"), 1);

    stage.install(NODES[2], FORMAT);
    stage.start(NODES[2]).unwrap();
    stage.wait_for("the last replica", |it| it.has_switched(NODES[2]));
    stage.finish();
}

/// The old build either refuses its folder unchanged, or finds nothing in it that it cannot read.
#[test]
fn a_power_cut_at_any_step_of_the_switch_leaves_no_folder_that_could_mislead_an_old_build() {
    let (mut refusals, mut starts) = (0, 0);
    for steps in (0..).step_by(2) {
        let (mut stage, producer) = Stage::of_old_builds();
        NODES[..3].iter().for_each(|&node| stage.restart_with(node, FORMAT));
        stage.offer_format(NODES[0], FORMAT);
        for step in 0..steps {
            if step % 8 == 0 {
                stage.client(producer).publish(&[((ORDERS, 1, 200), None)]);
            }
            stage.step();
        }
        let is_over = NODES[..3].iter().all(|&node| stage.has_switched(node));
        NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));

        for &node in &NODES[..3] {
            let before = stage.files(node);
            stage.install(node, OLD);
            match stage.start(node) {
                Ok(()) => starts += 1,
                Err(StartError::Store(OpenError::OtherFormat { version: FORMAT, .. })) => {
                    assert!(stage.files(node) == before, "after {steps} steps");
                    refusals += 1;
                }
                Err(error) => panic!("after {steps} steps: {error}"),
            }
        }
        stage.run_for(ms(500));
        for &node in &NODES[..3] {
            stage.stop(node, Stop::Kill);
            stage.install(node, FORMAT);
            stage.start(node).unwrap();
        }
        stage.offer_format(NODES[2], FORMAT);
        stage.wait_for("the switch", |it| NODES[..3].iter().all(|&node| it.has_switched(node)));
        assert_eq!(stage.coverage().count("has stopped serving"), 0, "after {steps} steps");
        stage.finish();
        if is_over {
            break;
        }
    }
    assert!(refusals > 10 && starts > 10, "{refusals} refusals and {starts} starts");
}
