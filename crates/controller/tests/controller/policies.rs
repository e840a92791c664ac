//! An edit that makes an older catalog harmful is confirmed only once its shards go by it.

use tagline_log::ShardId;
use tagline_metadata::{Edit, Limit, Rejection};

use crate::world::{World, millis, plan};

const HOME: ShardId = ShardId(1);

/// As wide as the cluster, so that it has a partition on [`HOME`].
fn create(name: &str) -> Edit {
    Edit::CreateStream { name: name.into(), partitions: Some(11), limits: Vec::new() }
}

fn keep(ms: Option<u64>) -> Edit {
    Edit::LimitStream("orders".into(), vec![Limit::Ms(ms)])
}

/// Makes an edit while [`HOME`] is down, and again under another controller, and then once more.
fn confirm_after_an_outage(world: &mut World, edit: Edit) -> u64 {
    world.dead_shard = Some(HOME);
    for _ in 0..2 {
        assert_eq!(world.edit_with_token(1 << 40, edit.clone()), None, "confirmed too soon");
        world.run(millis(3000));
        world.replace_controller();
    }
    let version = world.catalog.version;
    world.dead_shard = None;
    world.edit_with_token(1 << 40, edit).expect("an answer").unwrap();
    version
}

#[test]
fn a_longer_retention_is_in_the_shards_before_it_is_confirmed() {
    let mut world = World::new(0);
    world.edit(create("orders")).unwrap();
    let version = confirm_after_an_outage(&mut world, keep(None));
    assert!(world.policies[&HOME].version >= version);
}

#[test]
fn a_new_jobs_input_is_safe_from_retention_and_its_output_from_clients_before_it_is_confirmed() {
    let mut world = World::new(1);
    let (plan, input_retention) = (plan(1, 0), None);
    let start = Edit::StartJob { plan, input_retention, keeps_standbys: false, reprocess: false };
    confirm_after_an_outage(&mut world, start);
    assert!(world.policies[&HOME].closed.contains(world.catalog.stream("out").unwrap().space));
}

#[test]
fn a_new_jobs_tasks_wait_until_clients_are_shut_out_of_its_outputs() {
    let mut world = World::new(1);
    let (plan, input_retention) = (plan(1, 0), None);
    let start = Edit::StartJob { plan, input_retention, keeps_standbys: false, reprocess: false };
    world.dead_shard = Some(HOME);
    assert_eq!(world.edit_with_token(1 << 40, start), None);
    world.run(millis(3000));
    assert!(world.catalog.assignments.is_empty());
    world.dead_shard = None;
    world.run(millis(3000));
    assert_eq!(world.catalog.assignments.len(), 1);
}

#[test]
fn a_jobs_tasks_are_fenced_before_its_removal_is_confirmed() {
    let mut world = World::with_job(1, 2, 0);
    let (task, _) = world.catalog.job("count").unwrap().tasks().next().unwrap();
    confirm_after_an_outage(&mut world, Edit::RemoveJob("count".into()));
    assert!(world.policies[&HOME].retired_writers.contains(task.writer().space()));
    assert_eq!(world.policies[&HOME].closed.ranges(), []);
}

#[test]
fn nothing_is_said_of_a_name_while_a_shard_still_takes_writes_for_its_deleted_stream() {
    let mut world = World::new(0);
    world.edit(create("orders")).unwrap();
    let (space, delete) =
        (world.catalog.stream("orders").unwrap().space, Edit::DeleteStream("orders".into()));
    world.dead_shard = Some(HOME);
    for (token, edit) in (1 << 40..).zip([delete.clone(), delete, create("orders")]) {
        assert_eq!(world.edit_with_token(token, edit), None);
    }
    world.dead_shard = None;
    world.run(millis(100));
    // The asker was told to ask again with the same token.
    assert!(matches!(world.edit_with_token((1 << 40) + 2, create("orders")), Some(Ok(_))));
    assert_eq!(world.edit(create("orders")), Err(Rejection::StreamExists("orders".into())));
    assert!(world.policies[&HOME].retired.contains(space));
}

/// Clients would find the new stream, while that shard tells old catalogs that the deleted one is alive.
#[test]
fn a_name_is_not_given_out_again_while_a_shard_has_yet_to_retire_its_deleted_stream() {
    let mut world = World::new(0);
    world.edit(create("orders")).unwrap();
    world.dead_shard = Some(HOME);
    for (token, edit) in (1 << 40..).zip([Edit::DeleteStream("orders".into()), create("orders")]) {
        assert_eq!(world.edit_with_token(token, edit), None);
    }
    world.run(millis(5000));
    assert!(world.catalog.stream("orders").is_none(), "the name has a new stream already");
    world.edit(create("others")).unwrap();
    world.dead_shard = None;
    world.run(millis(100));
    world.edit(create("orders")).unwrap();
}

#[test]
fn a_dead_shard_holds_up_neither_a_new_stream_nor_a_shorter_retention() {
    let mut world = World::new(0);
    world.dead_shard = Some(HOME);
    world.edit(create("orders")).unwrap();
    world.edit(keep(Some(1000))).unwrap();
}

#[test]
fn a_restored_catalog_gets_ahead_of_the_version_that_a_shard_has_seen() {
    let mut world = World::new(0);
    world.edit(create("orders")).unwrap();
    let backup = world.catalog.clone();
    for days in 8..30 {
        world.edit(keep(Some(days * 86_400_000))).unwrap();
    }
    let seen = world.policies[&HOME].version;
    world.restore(&backup);
    world.run(millis(100));
    assert!(world.catalog.version > seen);
    assert!(world.policies[&HOME].version > seen);
}

#[test]
fn a_job_that_waits_for_the_name_of_a_deleted_stream_starts_under_a_later_controller() {
    let mut world = World::new(1);
    world.edit(create("out")).unwrap();
    world.dead_shard = Some(HOME);
    assert_eq!(world.edit_with_token(1 << 41, Edit::DeleteStream("out".into())), None);
    let (plan, input_retention) = (plan(1, 0), None);
    let start = Edit::StartJob { plan, input_retention, keeps_standbys: false, reprocess: false };
    for _ in 0..2 {
        assert_eq!(world.edit_with_token(1 << 40, start.clone()), None);
        world.run(millis(3000));
        assert!(world.catalog.stream("out").is_none() && world.catalog.jobs.is_empty());
        world.replace_controller();
    }
    world.dead_shard = None;
    world.run(millis(100));
    world.edit_with_token(1 << 40, start).expect("an answer").unwrap();
    assert!(world.catalog.stream("out").is_some());
}

#[test]
fn a_name_is_free_as_soon_as_its_deletion_is_confirmed() {
    let mut world = World::new(0);
    for _ in 0..3 {
        world.edit(create("orders")).unwrap();
        world.edit(Edit::DeleteStream("orders".into())).unwrap();
    }
}
