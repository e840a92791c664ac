//! A job whose state does not fit on the disks, and which drops the oldest of it when it is told so.
//!
//! Its producer must get all payments in although nobody makes room, no payment that was dropped may seem new, and
//! every instance of a task must drop the same between the same payments.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_stream::{
    Expiring, Job, Novelty, Once, Out, Process, Shortage, State, Stream, Table, Time,
};

use super::Deployment;
use super::job::Payment;
use super::trial::{Manager, draw_setup};
use crate::check::{Verdict, require};
use crate::final_check::expect;
use crate::{Breach, Promise, Setup, Stop, World, ms};

const DISK_BYTES: u64 = 1 << 20;
/// What each payment adds to the state.
const HELD_BYTES: usize = 2000;
/// The state that unread payments turn into must fit in the room that is kept for markers.
const MAX_BACKLOG: usize = 8;
/// For how long payments are sure to be remembered.
const PROMISED: Duration = Duration::from_secs(20);

thread_local! {
    static SHEDDINGS: RefCell<Vec<Shedding>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, PartialEq)]
struct Shedding {
    partition: u32,
    /// It counts the partition's sheddings from 1.
    number: u64,
    /// How many payments came before it.
    seen: u64,
    floors: [Time; 2],
    /// One of those that now seems new.
    taken_for_new: Option<u64>,
}

struct Hoarder {
    held: Expiring<u64, String>,
    remembered: Once<u64>,
    /// The partition, and how often it has shed.
    history: Table<(), (u32, u64)>,
    times: Table<u64, Time>,
}

impl Hoarder {
    fn new(state: &mut State<u32>) -> Self {
        Self {
            held: state.expiring_once("hoard", Duration::ZERO),
            remembered: state.once("payments taken"),
            history: state.table("sheddings"),
            times: state.table("payments' times"),
        }
    }
}

impl Process for Hoarder {
    type Key = u32;
    type In = Payment;
    type Out = ();

    fn on_event(&mut self, &partition: &u32, payment: Payment, _: &mut Out<'_, ()>) {
        let Payment { number, time, .. } = payment;
        self.held.insert(&number, &"#".repeat(HELD_BYTES), time);
        self.remembered.insert(&number, time, time);
        self.history.entry(&()).0 = partition;
        self.times.insert(&number, time);
    }

    fn on_shortage(&mut self, shortage: &mut Shortage) {
        let has_shed = shortage.shed_beyond(PROMISED, &mut self.remembered)
            || shortage.is_full()
                && shortage.shed_oldest(&mut [&mut self.held, &mut self.remembered]);
        if !has_shed {
            return;
        }
        let (mut history, mut payments) = (self.history.entry(&()), Vec::new());
        history.1 += 1;
        self.times.for_each(|number, &time| payments.push((number, time)));
        let seems_new = |&&(number, time): &&(u64, Time)| {
            self.remembered.check(&number, time) == Novelty::New
                || self.held.get_held(&number).is_none() && time > self.held.floor()
        };
        let taken_for_new = payments.iter().find(seems_new).map(|it| it.0);
        let ((partition, number), seen) = (*history, payments.len() as u64);
        let floors = [self.held.floor(), self.remembered.floor()];
        SHEDDINGS.with_borrow_mut(|all| {
            all.push(Shedding { partition, number, seen, floors, taken_for_new });
        });
    }
}

/// Has the payments pile up state on the side, for longer than any run lasts.
pub(super) fn with_hoard(job: &mut Job, payments: Stream<Payment>) -> Stream<Payment> {
    job.grace(Duration::from_secs(3600));
    let (payments, copies) = payments.branch(Payment::clone);
    _ = copies.key_by(|payment| payment.partition).already_partitioned().process(Hoarder::new);
    payments
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    SHEDDINGS.take();
    world.nodes().for_each(|node| world.disk(node).set_capacity(DISK_BYTES));
    let setup = Setup { ballast_bytes: 0, ..draw_setup(world) };
    let deployment = Deployment::planned(world, setup, Some("hoarding"), |_| {});
    deployment.start_ticker(world);
    let (producer, mut manager) = (deployment.producer, Manager::new(world, deployment));

    let (end, mut paid) = (ms(world.rng.random_range(20_000..40_000)), 0);
    while world.now() < end {
        world.run_for(ms(10));
        manager.meddle(world);
        // No disk is lost, since a new replica would find no room.
        if world.rng.random_ratio(1, 1000) {
            let node = world.nodes().choose(&mut world.rng).expect("there are nodes");
            world.mark(node, "fault: power cut", "");
            world.stop(node, Stop::PowerCut);
            world.start(node).expect("it has room to start");
        }
        if paid < manager.deployment.progress(world).0 + MAX_BACKLOG {
            let partition = world.rng.random_range(0..setup.partitions);
            manager.deployment.pay(world, partition, 0);
            paid += 1;
        }
    }
    let deployment = manager.finish(world);
    deployment.duties.keys().for_each(|&worker| deployment.brief(world, worker));
    expect(world, "the job to make room for its producer", |world| {
        world.client(producer).oldest_unsaved().is_none()
    })?;
    // Followers that are full may have been left behind, and the final check reads from them.
    world.nodes().for_each(|node| world.disk(node).set_capacity(100 * DISK_BYTES));
    let mut breaches = deployment.finish(world);
    let sheddings = SHEDDINGS.take();
    world.trace.coverage.add("job: state shed for room", sheddings.len() as u64);
    breaches.extend(judge(&sheddings).err().map(|story| Breach { promise: Promise::Age, story }));
    Ok(breaches)
}

fn judge(sheddings: &[Shedding]) -> Verdict {
    let mut firsts = BTreeMap::new();
    for shedding in sheddings {
        require!(shedding.taken_for_new.is_none(), "{shedding:?} left a payment that seems new");
        let first = *firsts.entry((shedding.partition, shedding.number)).or_insert(shedding);
        require!(first == shedding, "a replay of {first:?} gave {shedding:?}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;
    use tagline_store::Disk;

    use super::*;
    use crate::Shape;

    /// Its markers all come before the leader can hear what they have done to its followers' room.
    #[test]
    fn a_waking_zombie_does_not_use_up_the_reserve_of_nearly_full_followers() {
        let world = &mut World::new(Shape { nodes: 3, shards: 2, replicas: 3 }, 1);
        let setup = Setup { partitions: 4, tasks: 8, is_ahead: true, ballast_bytes: 0 };
        let mut job = Deployment::planned(world, setup, Some("hoarding"), |_| {});
        let [zombie, _] = [true, false].map(|is_paused| {
            let worker = job.hire(world);
            job.tasks().into_iter().for_each(|task| job.assign(task, worker));
            job.brief(world, worker);
            world.run_for(ms(1000));
            if is_paused {
                world.pause(worker);
            }
            worker
        });
        for number in 0..200 {
            job.pay(world, number % setup.partitions, 0);
            world.run_for(ms(2));
        }
        world.run_for(ms(500));
        let leader = world.leader(ShardId(1));
        let followers = Vec::from_iter(world.nodes().filter(|&node| Some(node) != leader));
        for &node in &followers {
            world.disk(node).leave_free(100 << 10);
        }
        world.run_for(ms(200));
        world.resume(zombie);
        world.run_for(ms(10_000));
        let has_room = |&node: &_| world.disk(node).free_bytes().unwrap() > 16 << 10;
        assert!(followers.iter().any(has_room), "the zombie has used up the reserve");
    }
}
