//! Whatever is asked of it, the controller writes nothing that would not fit in a record.

use std::num::NonZero;

use tagline_controller::{Asker, Controller};
use tagline_log::MAX_RECORD_BYTES;
use tagline_metadata::*;

use crate::world::{World, millis, plan, release};

/// A stream that takes 100 kB of the catalog.
fn wide_stream(number: usize) -> Edit {
    let (name, partitions) = (format!("wide-{number}"), Some(MAX_PARTITIONS));
    Edit::CreateStream { name, partitions, limits: Vec::new() }
}

/// Makes an edit a round until one is refused, which must be for lack of room.
fn fill(world: &mut World, edit: impl Fn(usize) -> Edit) {
    let refusal = (0..200).find_map(|round| world.edit(edit(round)).err());
    assert_eq!(refusal, Some(Rejection::Full));
    assert_all_fits(world);
}

fn assert_all_fits(world: &mut World) {
    // A controller that is given no earlier snapshot starts with one.
    world.run(millis(100));
    world.controller = Controller::new(world.now, world.catalog.clone());
    world.run(millis(100));
    assert!(world.log.iter().all(|draft| draft.data.len() < MAX_RECORD_BYTES));
}

#[test]
fn a_full_catalog_has_room_as_soon_as_something_is_deleted() {
    let mut world = World::new(0);
    fill(&mut world, wide_stream);
    world.edit(Edit::DeleteStream("wide-0".into())).unwrap();
    world.edit(wide_stream(0)).unwrap();
}

#[test]
fn a_full_catalog_still_takes_workers() {
    let mut world = World::with_job(1, 1, 0);
    fill(&mut world, wide_stream);
    world.kill(0);
    world.add_worker();
    world.run(millis(3000));
    assert_eq!(world.loads(), [0, 1]);
}

#[test]
fn edits_that_come_all_at_once_do_not_overflow_a_record() {
    let mut world = World::new(0);
    world.edit(wide_stream(0)).unwrap();
    let changes = (0..100).map(|_| Edit::LimitStream("wide-0".into(), Vec::new()));
    for (token, edit) in (1 << 32..).zip((1..100).map(wide_stream).chain(changes)) {
        world.controller.handle_edit(world.now, Asker(token), token, &edit);
    }
    assert_all_fits(&mut world);
}

#[test]
fn grants_count_towards_the_limit() {
    let keys = |len| Verifier { stored_key: vec![0; len], server_key: vec![0; len] };
    let iterations = NonZero::new(4096).unwrap();
    let secret = Secret { salt: [0; 16], iterations, sha256: keys(32), sha512: keys(64) };
    let grant = |number| Grant { right: Right::Read, prefix: format!("{number:0240}") };
    let edit = |user, edit| Edit::User(format!("user-{user}"), edit);
    let mut world = World::new(0);
    for user in 0..200 {
        world.edit(edit(user, UserEdit::Add(secret.clone(), Vec::new()))).unwrap();
    }
    fill(&mut world, |user| edit(user, UserEdit::Grant((0..256).map(grant).collect())));
}

#[test]
fn releases_count_towards_the_limit() {
    let mut world = World::new(1);
    for job in 0..200 {
        world
            .start(Plan { name: format!("job-{job}"), streams: Vec::new(), ..plan(1, 0) })
            .unwrap();
    }
    let large = Release { params: [("list".into(), "x".repeat(500_000))].into(), ..release(1) };
    let catalog = world.catalog.clone();
    fill(&mut world, |job| {
        let name = format!("job-{job}");
        Edit::UpgradeJob { from: (catalog.job(&name).unwrap().id, 1), name, release: large.clone() }
    });
}

/// Setting a limit makes a stream's entry longer, by 21 bytes here.
#[test]
fn limits_on_streams_count_towards_the_limit() {
    const LETTERS: &[u8] = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-";
    let name = |number: usize| {
        String::from_iter([12, 6, 0].map(|shift| char::from(LETTERS[(number >> shift) % 64])))
    };
    // These are made as the controller would, but at once. They take less than the 5 MiB for edits.
    let (mut catalog, mut count) = (World::new(0).catalog, 0);
    while count % 4000 != 0 || protocol::encode(&catalog).len() < (5 << 20) - (256 << 10) {
        let (name, limits) = (name(count), vec![Limit::Ms(None)]);
        count += 1;
        let changes = catalog.judge(&Edit::CreateStream { name, partitions: Some(1), limits });
        changes.unwrap().iter().for_each(|change| catalog.apply(change));
    }
    assert!(protocol::encode(&catalog).len() < 5 << 20);

    let (now, most) = (millis(0), Some(i64::MAX as u64));
    let limits = [Limit::Ms(most), Limit::PartitionBytes(most), Limit::BatchBytes(Some(1 << 20))];
    let mut controller = Controller::new(now, catalog);
    for number in 0..count {
        let (token, edit) = (number as u64, Edit::LimitStream(name(number), limits.to_vec()));
        controller.handle_edit(now, Asker(token), token, &edit);
        while let Some(draft) = controller.poll_draft() {
            assert!(draft.data.len() < MAX_RECORD_BYTES, "a record of {} bytes", draft.data.len());
            controller.handle_saved();
        }
        while controller.poll_reply().is_some() {}
    }
    // A controller that is given no earlier snapshot starts with one.
    let mut controller = Controller::new(now, controller.catalog().clone());
    while let Some(draft) = controller.poll_draft() {
        assert!(draft.data.len() < MAX_RECORD_BYTES, "a snapshot of {} bytes", draft.data.len());
    }
}

#[test]
fn ten_thousand_dead_workers_keep_no_new_one_out_whether_or_not_they_still_have_tasks() {
    for has_tasks in [false, true] {
        let mut world = World::with_job(1, 10_000, 0);
        world.kill(0);
        let mut catalog = world.catalog.clone();
        for task in Vec::from_iter(catalog.assignments.keys().copied()) {
            let id = catalog.next_worker();
            let worker = Worker { name: format!("crashed-{id}"), ..Worker::default() };
            catalog.apply(&Change::Worker(id, worker.into()));
            if has_tasks {
                catalog.apply(&Change::Assign(task, id, Vec::new()));
            }
        }
        world.restore(&catalog);
        world.run(millis(10_000));
        world.add_worker();
        world.run(millis(1000));
        assert_eq!(world.loads(), [0, 10_000]);
        assert!(has_tasks || world.catalog.workers.len() <= 10_000);
    }
}
