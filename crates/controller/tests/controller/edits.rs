//! Edits of the catalog: each is made once, or refused for a reason, whoever is the controller.

use tagline_metadata::protocol::decode;
use tagline_metadata::{Catalog, Edit, Limit, MAX_TASKS, Plan, Rejection};

use crate::world::{World, plan};

fn create(name: &str, partitions: u32) -> Edit {
    let (name, partitions) = (name.into(), Some(partitions));
    Edit::CreateStream { name, partitions, limits: Vec::new() }
}

#[test]
fn a_retried_edit_is_made_once_even_by_the_next_controller() {
    let mut world = World::new(0);
    assert!(world.edit_with_token(7, create("a", 1)).unwrap().is_ok());
    world.edit(Edit::DeleteStream("a".into())).unwrap();
    world.replace_controller();
    assert!(world.edit_with_token(7, create("a", 1)).unwrap().is_ok());
    assert!(world.catalog.streams.is_empty());
}

#[test]
fn a_deletion_that_names_a_space_spares_a_newer_stream_of_that_name() {
    let mut world = World::new(0);
    world.edit(create("a", 1)).unwrap();
    let deletion =
        Edit::DeleteStreamInSpace(("a".into(), world.catalog.stream("a").unwrap().space));
    world.edit(deletion.clone()).unwrap();
    world.edit(create("a", 1)).unwrap();
    assert_eq!(world.edit(deletion), Err(Rejection::UnknownStream("a".into())));
}

#[test]
fn not_even_a_refusal_is_given_without_the_log() {
    let mut world = World::new(0);
    world.log_is_up = false;
    assert_eq!(world.edit_with_token(1, Edit::DeleteStream("a".into())), None);
}

#[test]
fn tags_of_the_raw_log_which_are_never_deleted_leave_room_for_streams() {
    let name = |count: usize, width: usize| {
        Edit::NameTags((0..count).map(|number| format!("{number:0width$}")).collect())
    };
    let mut world = World::new(0);
    assert_eq!(world.edit(name(100_001, 6)), Err(Rejection::TooManyNamedTags));
    world.edit(name(10_000, 200)).unwrap();
    assert_eq!(world.edit(name(1_000, 100)), Err(Rejection::TooManyNamedTags));
    world.edit(create("a", 1)).unwrap();
}

#[test]
fn bad_names_sizes_and_repeats_are_refused() {
    let mut world = World::new(0);
    world.edit(create("a", 2)).unwrap();
    assert_eq!(world.edit(create("a", 2)), Err(Rejection::StreamExists("a".into())));
    assert!(matches!(world.edit(create("a b", 1)), Err(Rejection::InvalidName(_))));
    assert!(matches!(world.edit(create("b", 0)), Err(Rejection::InvalidPartitions(_))));
    let shrink = Edit::GrowStream { name: "a".into(), partitions: 1 };
    assert!(matches!(world.edit(shrink), Err(Rejection::InvalidPartitions(_))));
}

#[test]
fn a_running_jobs_streams_can_be_neither_deleted_nor_grown_nor_written_by_another_job() {
    let mut world = World::with_job(1, 1, 0);
    let grow = Edit::GrowStream { name: "in".into(), partitions: 9 };
    for edit in [grow, Edit::DeleteStream("in".into()), Edit::DeleteStream("out".into())] {
        assert!(matches!(world.edit(edit), Err(Rejection::StreamInUse { .. })));
    }
    let rival = world.start(Plan { name: "rival".into(), ..plan(1, 0) });
    assert!(rival.unwrap_err().to_string().contains("out is written by job count"));
}

#[test]
fn a_stopped_job_resumes_only_in_its_old_shape() {
    let mut world = World::with_job(1, 2, 0);
    let first = world.catalog.job("count").unwrap().clone();
    world.edit(Edit::StopJob("count".into())).unwrap();
    assert!(world.start(plan(3, 0)).is_err());
    world.start(plan(2, 1)).unwrap();
    assert_eq!(world.catalog.jobs[&first.id].spaces(), first.spaces());
}

#[test]
fn a_stopped_jobs_streams_can_be_neither_deleted_nor_grown_so_it_can_always_resume() {
    let mut world = World::with_job(1, 2, 0);
    world.edit(Edit::StopJob("count".into())).unwrap();
    let grow = Edit::GrowStream { name: "in".into(), partitions: 9 };
    for edit in [grow, Edit::DeleteStream("in".into()), Edit::DeleteStream("out".into())] {
        assert!(matches!(world.edit(edit), Err(Rejection::StreamInUse { .. })));
    }
    world.start(plan(2, 0)).unwrap();
}

#[test]
fn a_removed_jobs_outputs_are_written_again_only_on_request_whatever_the_name_or_the_inputs() {
    let mut world = World::with_job(1, 2, 0);
    let refusal = Rejection::WouldReprocess { job: "count".into(), streams: vec!["out".into()] };
    for _ in 0..2 {
        world.edit(Edit::RemoveJob("count".into())).unwrap();
        assert_eq!(world.start(plan(2, 0)), Err(refusal.clone()));
        world.edit(Edit::DeleteStream("in".into())).unwrap();
        assert_eq!(world.start(Plan { name: "other".into(), ..plan(2, 0) }), Err(refusal.clone()));

        let (input_retention, keeps_standbys) = (None, false);
        let start =
            Edit::StartJob { plan: plan(2, 0), input_retention, keeps_standbys, reprocess: true };
        world.edit(start).unwrap();
        world.edit(Edit::StopJob("count".into())).unwrap();
        world.start(plan(2, 0)).unwrap();
    }
}

#[test]
fn no_more_tasks_are_started_than_the_catalog_has_room_to_assign() {
    let mut world = World::new(0);
    let job = |name: &str, tasks| Plan { name: name.into(), streams: Vec::new(), ..plan(tasks, 0) };
    ["a", "b"].into_iter().for_each(|name| world.start(job(name, MAX_TASKS)).map(drop).unwrap());
    assert!(world.start(job("c", 1)).unwrap_err().to_string().contains("stop another job"));
    world.start(job("a", MAX_TASKS)).unwrap();
    world.edit(Edit::StopJob("a".into())).unwrap();
    world.start(job("c", 1)).unwrap();
}

#[test]
fn a_removed_job_gives_up_its_spaces_and_its_outputs() {
    let mut world = World::with_job(1, 2, 0);
    let job = world.catalog.job("count").unwrap().clone();
    world.edit(Edit::RemoveJob("count".into())).unwrap();
    assert!(job.spaces().all(|space| world.catalog.is_dead_space(space)));
    assert!(!world.catalog.is_dead_space(job.spaces().end));
    let dead = world.catalog.dead_spaces();
    let is_listed = |space| dead.ranges().iter().any(|range| range.contains(&space));
    assert!((0..200).all(|space| is_listed(space) == world.catalog.is_dead_space(space)));
    assert_eq!(world.catalog.stream("out").unwrap().owner, None);
    world.edit(Edit::DeleteStream("out".into())).unwrap();
    world.start(plan(3, 0)).unwrap();
    assert!(world.catalog.is_removed(job.id));
    assert!(world.catalog.job("count").unwrap().first_space >= job.spaces().end);
}

#[test]
fn a_reader_that_starts_anywhere_before_the_last_snapshot_gets_the_same_catalog() {
    let mut world = World::new(0);
    for round in 0..5000 {
        world.edit(create(&format!("stream-{round}"), 3)).unwrap();
        world.edit(Edit::DeleteStream(format!("stream-{round}"))).unwrap();
    }
    let last = world.log.iter().rposition(|draft| draft.is_snapshot).unwrap();
    assert!(world.log[last..].iter().map(|draft| draft.data.len()).sum::<usize>() < 128 << 10);
    for start in [0, 1, last - 1, last] {
        let mut catalog = Catalog::default();
        for draft in &world.log[start..] {
            catalog.follow(decode(&draft.data).unwrap());
        }
        assert!(catalog == *world.controller.catalog());
    }
}

#[test]
fn the_default_size_of_an_input_gives_way_to_any_retention_that_is_asked_for() {
    let size = |world: &World| world.catalog.stream("in").unwrap().retention.stream_bytes;
    let limit = |limit| Edit::LimitStream("in".into(), vec![limit]);
    let start = Edit::StartJob {
        plan: plan(2, 0),
        input_retention: Some(std::time::Duration::from_secs(7 * 86_400)),
        keeps_standbys: false,
        reprocess: false,
    };
    for ask in [start, limit(Limit::Ms(None)), limit(Limit::PartitionBytes(Some(1 << 40)))] {
        let mut world = World::with_job(1, 2, 0);
        world.edit(limit(Limit::BatchBytes(Some(100_000)))).unwrap();
        assert_eq!(size(&world), Some(1 << 30));
        world.edit(ask.clone()).unwrap();
        assert_eq!(size(&world), None);

        world.edit(limit(Limit::StreamBytes(Some(1 << 30)))).unwrap();
        world.edit(ask).unwrap();
        assert_eq!(size(&world), Some(1 << 30), "this time the size was asked for too");
    }
}
