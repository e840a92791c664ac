//! A new version is refused if what the old one stored would mean something else to it.

use std::time::Duration;

use tagline_stream::{Data, Definition, Job, Out, Params, Process, Sink, Source, Time};

#[test]
fn a_release_fits_unless_what_is_stored_would_mean_something_else() {
    fn counts<V: Data + Default>(job: &mut Job, name: &str, seconds: u64) {
        job.param("label", 1_u8);
        job.adjustable("label");
        job.param("scale", 1_u8);
        let windows = job.read(Source::json("a")).key_by(u32::clone);
        let windows = windows.tumbling(Duration::from_secs(seconds));
        windows.aggregate(name, |_: &mut V, _| {}, |_, _| {}).write(Sink::json("b"));
    }
    let release = |define, param: Option<&str>| {
        let params = param.into_iter().map(|name| (name.into(), "2".into())).collect();
        Definition::new("counts", define).release(&params).unwrap()
    };
    let usual: fn(&mut Job) = |job| counts::<(u8, String)>(job, "n", 60);
    let verdict = |define, param| release(usual, None).check_successor(&release(define, param));
    assert_eq!(verdict(|job| counts::<(u8, Box<str>)>(job, "n", 60), Some("label")), Ok(()));
    let cases = [
        (verdict(usual, Some("scale")), "parameter scale was 1 and would be 2"),
        (
            verdict(|job| counts::<(i8, String)>(job, "n", 60), None),
            "value.0 was u8 and would be i8",
        ),
        (
            verdict(|job| counts::<(u8, String)>(job, "m", 60), None),
            "state \"m panes\" would be new",
        ),
        (verdict(|job| counts::<(u8, String)>(job, "n", 30), None), "would be panes of 30000 ms"),
    ];
    for (verdict, reason) in cases {
        assert!(verdict.as_ref().is_err_and(|it| it.contains(reason)), "{verdict:?}");
    }
}

fn verdict(old: fn(&mut Job), new: fn(&mut Job)) -> Result<(), String> {
    let release = |define| Definition::new("job", define).release(&Params::new()).unwrap();
    release(old).check_successor(&release(new))
}

#[test]
fn an_interval_join_keeps_its_interval_since_that_says_where_its_events_lie() {
    fn join(job: &mut Job, most: Time) {
        let mut read = |stream| job.read(Source::json(stream)).key_by(u32::clone);
        read("a").interval_join("pairs", read("b"), 0..=most).write(Sink::json("c"));
    }
    let verdict = verdict(|job| join(job, 1_000), |job| join(job, 2_000));
    assert!(verdict.is_err_and(|it| it.contains("0..=1000 ms and would be within 0..=2000 ms")));
}

#[test]
fn queues_keep_the_type_of_their_own_keys() {
    struct Idle;
    impl Process for Idle {
        type Key = u32;
        type In = u32;
        type Out = u32;

        fn on_event(&mut self, _: &u32, _: u32, _: &mut Out<'_, u32>) {}
    }
    fn queue<Q: Data + Clone>(job: &mut Job) {
        let idle = job.read(Source::json("a")).key_by(u32::clone).process(|state| {
            state.queues::<Q, u8>("waiting");
            Idle
        });
        idle.write(Sink::json("b"));
    }
    let verdict = verdict(queue::<u64>, queue::<i64>);
    assert!(verdict.is_err_and(|it| it.contains("key was u64 and would be i64")));
}

/// The error of a job that a bad record has stopped advises this very change.
#[test]
fn an_upgrade_can_begin_to_write_rejects_and_cannot_drop_an_output() {
    fn copy(job: &mut Job) {
        job.read(Source::<u32>::json("a")).write(Sink::json("b"));
    }
    fn copy_or_reject(job: &mut Job) {
        copy(job);
        job.rejects().write(Sink::json("bad"));
    }
    assert_eq!(verdict(copy, copy_or_reject), Ok(()), "the upgrade is refused");
    assert_eq!(verdict(copy_or_reject, copy), Err("output bad would be gone".into()));
}

/// A job that was started can be resumed, whatever was accepted in between.
mod resuming {
    use tagline_controller::{InitialNode, genesis};
    use tagline_log::NodeId;
    use tagline_metadata::{
        Access, Catalog, Change, Edit, Movable, Plan, Settings, Stream, TaskId,
    };
    use tagline_stream::JobSpec;

    use super::*;

    fn counts(job: &mut Job, stages: [&str; 2]) {
        job.name_stages(stages);
        let windows =
            job.read(Source::json("a")).key_by(u32::clone).tumbling(Duration::from_secs(1));
        windows.aggregate("n", |_: &mut u8, _| {}, |_, _| {}).write(Sink::json("b"));
    }

    const FIRST: Definition = Definition::new("counts", |job| counts(job, ["read", "count"]));
    const SECOND: Definition =
        Definition::new("counts", |job| counts(job, ["read", "sum"])).version(2);
    const REJECTING: Definition = Definition::new("counts", |job| {
        counts(job, ["read", "count"]);
        job.rejects().write(Sink::json("bad"));
    });

    fn cluster() -> Catalog {
        let founders: [InitialNode; 3] =
            [1, 2, 3].map(|id| format!("{id}=host:{id}").parse().unwrap());
        Catalog::founded("test", &genesis(&founders, 2, 3).unwrap(), Settings::default())
    }

    fn make(catalog: &mut Catalog, edit: Edit) -> Result<(), String> {
        let changes = catalog.judge(&edit).map_err(|it| it.to_string())?;
        changes.iter().for_each(|change| catalog.apply(change));
        Ok(())
    }

    fn start(plan: Plan) -> Edit {
        Edit::StartJob { plan, input_retention: None, keeps_standbys: true, reprocess: false }
    }

    fn resume(catalog: &mut Catalog, definition: Definition) -> Result<(), String> {
        let plan = definition.plan(&JobSpec::default(), catalog).map_err(|it| it.to_string())?;
        make(catalog, start(plan))
    }

    #[test]
    fn a_job_resumes_after_an_upgrade_that_renamed_a_stage() {
        let catalog = &mut cluster();
        resume(catalog, FIRST).unwrap();
        make(catalog, Edit::StopJob("counts".into())).unwrap();
        let (job, release) =
            (catalog.job("counts").unwrap(), SECOND.release(&Params::new()).unwrap());
        let upgrade =
            Edit::UpgradeJob { name: "counts".into(), from: (job.id, job.revision), release };
        let definition = if make(catalog, upgrade).is_ok() { SECOND } else { FIRST };
        assert_eq!(resume(catalog, definition), Ok(()));
    }

    #[test]
    fn a_new_output_goes_where_its_tasks_are_and_the_job_can_be_rolled_back_and_resumed() {
        let catalog = &mut cluster();
        resume(catalog, FIRST).unwrap();
        make(catalog, Edit::StopJob("counts".into())).unwrap();
        let (name, id) = (String::from("counts"), catalog.job("counts").unwrap().id);
        let release = REJECTING.release(&Params::new()).unwrap();
        let upgrade = Edit::UpgradeJob { name: name.clone(), from: (id, 1), release };

        let task = Movable::Task { job: name.clone(), task: "read-0".into() };
        let to = catalog.job("counts").unwrap().plan.tasks[1].home;
        make(catalog, Edit::Move(task, to)).unwrap();
        assert!(make(catalog, upgrade.clone()).is_err_and(|it| it.contains("is being moved")));
        let number = catalog.moves().next().unwrap().0;
        catalog.apply(&Change::MoveEnded(number, true));
        make(catalog, upgrade).unwrap();

        let job = catalog.job("counts").unwrap();
        let is_beside = |(task, _): (TaskId, _)| {
            let home = catalog.home(job.changelog(task.index));
            job.partitions(task, Access::Write).all(|tag| catalog.home(tag) == home)
        };
        assert!(job.tasks().all(is_beside));
        assert_eq!(catalog.stream("bad").unwrap().owner, Some(id));
        assert_eq!(resume(&mut catalog.clone(), REJECTING), Ok(()));
        make(catalog, Edit::RollBackJob { name, from: (id, 2) }).unwrap();
        assert_eq!(resume(catalog, FIRST), Ok(()));
    }

    #[test]
    fn a_new_output_takes_a_stream_that_exists_only_if_it_is_unused_and_beside_its_tasks() {
        let mut before = cluster();
        resume(&mut before, FIRST).unwrap();
        make(&mut before, Edit::StopJob("counts".into())).unwrap();
        let (id, release) = (before.job("counts").unwrap().id, REJECTING.release(&Params::new()));
        let upgrade =
            Edit::UpgradeJob { name: "counts".into(), from: (id, 1), release: release.unwrap() };
        let mut after = before.clone();
        make(&mut after, upgrade.clone()).unwrap();
        let free = Stream { owner: None, ..Stream::clone(after.stream("bad").unwrap()) };
        let with = |stream: Stream| {
            let mut catalog = before.clone();
            catalog.apply(&stream.into());
            catalog
        };

        let mut moving = with(free.clone());
        let partition = Movable::Partition { stream: "bad".into(), partition: 0 };
        make(&mut moving, Edit::Move(partition, free.homes[1])).unwrap();
        let unsuited = [
            moving,
            with(Stream { former_owner: Some("gone".into()), ..free.clone() }),
            with(Stream { homes: free.homes[1..].into(), ..free.clone() }),
            with(Stream { homes: free.homes.iter().rev().copied().collect(), ..free.clone() }),
        ];
        for mut catalog in unsuited {
            let verdict = make(&mut catalog, upgrade.clone());
            assert!(verdict.as_ref().is_err_and(|it| it.contains("does not suit")), "{verdict:?}");
        }

        let catalog = &mut with(free.clone());
        make(catalog, upgrade).unwrap();
        assert_eq!(catalog.stream("bad").unwrap().owner, Some(id));
        assert_eq!(catalog.job("counts").unwrap().tag("bad", 0), free.tag(0));
        assert_eq!(resume(catalog, REJECTING), Ok(()));
    }

    #[test]
    fn a_job_resumes_although_a_shard_was_added_while_it_was_being_planned() {
        let catalog = &mut cluster();
        let plan = FIRST.plan(&JobSpec::default(), catalog).unwrap();
        make(catalog, Edit::AddShard([1, 2, 3].map(NodeId).into())).unwrap();
        if make(catalog, start(plan)).is_ok() {
            make(catalog, Edit::StopJob("counts".into())).unwrap();
            assert_eq!(resume(catalog, FIRST), Ok(()));
        }
    }
}
