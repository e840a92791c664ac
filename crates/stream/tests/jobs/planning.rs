//! Any numbers of tasks and partitions either give a sound plan or are refused with the reason.

use std::time::Duration;

use tagline_log::{NodeId, Placement, Session, ShardId, Topology};
use tagline_metadata::{
    Access, AssignedTask, AssignedTasks, Catalog, Change, Edit, Movable, Settings,
};
use tagline_stream::{
    Definition, Job, JobSpec, PlanError, Priority, RescaleSpec, Sink, Source, Worker,
};

const JOIN: Definition = Definition::new("join", join);

fn join(job: &mut Job) {
    job.param("limit", 1_u8);
    let mut read = |stream| job.read(Source::json(stream)).key_by(u32::clone).already_partitioned();
    let (near, far) = read("a").table_join("rows", read("b")).branch(|pair| pair.0);
    near.write(Sink::json("near"));
    far.key_by(u32::clone).shuffled().write(Sink::json("far"));
}

fn cluster(shards: u16, streams: &[(&str, u32)]) -> Catalog {
    let shards = (0..=shards).map(|it| (ShardId(it), Placement::new(vec![NodeId(1)]))).collect();
    let topology = Topology {
        shards,
        nodes: [(NodeId(1), String::new())].into(),
        version: 1,
        ..Topology::default()
    };
    let mut catalog = Catalog::founded("test", &topology, Settings::default());
    for &(name, partitions) in streams {
        let (name, partitions) = (name.into(), Some(partitions));
        edit(&mut catalog, Edit::CreateStream { name, partitions, limits: Vec::new() });
    }
    catalog
}

fn edit(catalog: &mut Catalog, edit: Edit) {
    catalog.judge(&edit).unwrap().iter().for_each(|change| catalog.apply(change));
}

fn spec(partitions: Option<u32>, tasks: Option<u32>) -> JobSpec {
    JobSpec { partitions, tasks, ..JobSpec::default() }
}

fn refusal(spec: &JobSpec, catalog: &Catalog) -> String {
    JOIN.plan(spec, catalog).unwrap_err().to_string()
}

#[test]
fn the_numbers_are_exact_and_every_output_partition_is_at_home_with_a_task_that_can_write_it() {
    let choices = [None, Some(2), Some(3), Some(8), Some(50), Some(400)];
    for (shards, partitions) in [1, 3, 8].into_iter().flat_map(|it| choices.map(|p| (it, p))) {
        for tasks in choices {
            let mut catalog = cluster(shards, &[]);
            let plan = JOIN.plan(&spec(partitions, tasks), &catalog).unwrap();
            assert!(tasks.is_none_or(|it| it as usize == plan.tasks.len()));
            for stream in &plan.streams {
                assert!(partitions.is_none_or(|it| it as usize == stream.homes.len()));
                let stage = if stream.name == "far" { "stage1" } else { "read" };
                let homes =
                    || plan.tasks.iter().filter(|it| it.name.starts_with(stage)).map(|it| it.home);
                assert!(stream.homes.iter().all(|&home| homes().any(|it| it == home)));
                assert!(homes().all(|home| stream.homes.contains(&home)));
            }
            edit(
                &mut catalog,
                Edit::StartJob {
                    plan: plan.clone(),
                    input_retention: None,
                    keeps_standbys: false,
                    reprocess: false,
                },
            );
            assert_eq!(JOIN.plan(&spec(None, None), &catalog), Ok(plan), "it resumes as it was");
        }
    }
}

#[test]
fn a_lone_task_is_at_home_with_the_outputs_of_every_stage() {
    for partitions in [None, Some(1), Some(8)] {
        let mut catalog = cluster(3, &[]);
        let plan = JOIN.plan(&spec(partitions, Some(1)), &catalog).unwrap();
        let [task] = &plan.tasks[..] else { panic!("{:?}", plan.tasks) };
        assert!(plan.streams.iter().flat_map(|it| &it.homes).all(|&home| home == task.home));
        edit(
            &mut catalog,
            Edit::StartJob {
                plan: plan.clone(),
                input_retention: None,
                keeps_standbys: false,
                reprocess: false,
            },
        );
        assert_eq!(JOIN.plan(&spec(None, None), &catalog), Ok(plan), "it resumes as it was");
    }
}

#[test]
fn inputs_that_exist_stay_where_they_are_and_set_the_number_of_partitions() {
    let catalog = cluster(3, &[("a", 2), ("b", 2)]);
    let plan = JOIN.plan(&spec(None, None), &catalog).unwrap();
    assert!(plan.streams.iter().all(|stream| stream.homes.len() == 2));
    for input in plan.streams.iter().filter(|it| it.access == Access::Read) {
        assert_eq!(input.homes, catalog.stream(&input.name).unwrap().homes);
    }
}

/// Makes only the first of the edits each time, like a start that is cut short again and again.
fn fit(spec: &JobSpec, catalog: &mut Catalog) -> Result<(), PlanError> {
    while let Some(first) = JOIN.fitting(spec, catalog)?.into_iter().next() {
        edit(catalog, first);
        let begun = catalog.moves().next().map(|(number, _)| number);
        begun.into_iter().for_each(|number| catalog.apply(&Change::MoveEnded(number, true)));
    }
    Ok(())
}

#[test]
fn a_job_starts_and_resumes_whatever_streams_clients_have_made_and_no_partition_is_replaced() {
    let (numbers, widths) = ([None, Some(1), Some(2), Some(7)], [1, 2, 5]);
    let tags = |catalog: &Catalog| Vec::from_iter(catalog.stream("far").unwrap().tags());
    for (partitions, tasks) in numbers.into_iter().flat_map(|it| numbers.map(|t| (it, t))) {
        for (input, output) in widths.into_iter().flat_map(|it| widths.map(|o| (it, o))) {
            let mut catalog = cluster(3, &[("b", input), ("near", 1), ("far", output)]);
            let (spec, before) = (spec(partitions, tasks), tags(&catalog));
            let fitted = fit(&spec, &mut catalog);
            assert!(tags(&catalog).starts_with(&before));
            if partitions.is_some_and(|it| it < output) {
                assert!(fitted.unwrap_err().to_string().contains("is to have only"));
                continue;
            }
            let plan = fitted.and_then(|()| JOIN.plan(&spec, &catalog)).unwrap();
            for it in &plan.streams {
                let is_input = it.access == Access::Read;
                let wanted = if is_input { input } else { partitions.unwrap_or(output) };
                assert_eq!(it.homes.len() as u32, wanted);
            }
            edit(
                &mut catalog,
                Edit::StartJob {
                    plan: plan.clone(),
                    input_retention: None,
                    keeps_standbys: false,
                    reprocess: false,
                },
            );
            assert_eq!(JOIN.plan(&JobSpec::default(), &catalog), Ok(plan), "it resumes as it was");
        }
    }
}

#[test]
fn what_cannot_work_is_refused_with_the_reason() {
    let (empty, any) = (cluster(3, &[]), spec(None, None));
    let with = |name: &str, value: &str| JobSpec {
        params: [(name.into(), value.into())].into(),
        ..any.clone()
    };
    let cases = [
        (refusal(&with("limt", "1"), &empty), "no parameter limt; it has limit"),
        (refusal(&with("limit", "x"), &empty), "\"x\" is not a value for limit"),
        (refusal(&spec(None, Some(0)), &empty), "needs one task, or from 2"),
        (
            refusal(&spec(None, Some(1)), &cluster(3, &[("near", 1), ("far", 1)])),
            "on different shards",
        ),
        (refusal(&spec(Some(0), None), &empty), "1 to 100000 partitions"),
        (
            refusal(&any, &cluster(3, &[("a", 2), ("b", 3)])),
            "a and b are joined partition by partition",
        ),
        (
            refusal(&spec(Some(4), None), &cluster(3, &[("far", 2)])),
            "far is in use with 2 partitions",
        ),
        (refusal(&spec(None, Some(2)), &cluster(3, &[("far", 3)])), "far is on more shards"),
    ];
    for (refusal, reason) in cases {
        assert!(refusal.contains(reason), "{refusal}");
    }
}

fn relocate(catalog: &mut Catalog, what: Movable, to: ShardId) {
    edit(catalog, Edit::Move(what, to));
    catalog.apply(&Change::MoveEnded(catalog.version, true));
}

#[test]
fn after_a_rebalance_a_job_resumes_as_it_was_and_a_new_one_starts_where_its_outputs_are() {
    for (partitions, tasks) in [(8, 16), (24, 12), (4, 20), (6, 1)] {
        let mut catalog = cluster(2, &[("idle", 10)]);
        let plan = JOIN.plan(&spec(Some(partitions), Some(tasks)), &catalog).unwrap();
        edit(
            &mut catalog,
            Edit::StartJob {
                plan: plan.clone(),
                input_retention: None,
                keeps_standbys: false,
                reprocess: false,
            },
        );
        (0..2).for_each(|_| edit(&mut catalog, Edit::AddShard(vec![NodeId(1)])));
        catalog.rebalancing().into_iter().for_each(|it| relocate(&mut catalog, it.0, it.2));
        assert_eq!(catalog.rebalancing(), []);
        assert_eq!(JOIN.plan(&spec(None, None), &catalog).as_ref(), Ok(&plan));
        let idle = catalog.stream("idle").unwrap().tags().map(|tag| catalog.home(tag).0);
        let shares = idle.fold([0; 5], |mut shares, shard| {
            shares[usize::from(shard)] += 1;
            shares
        });
        assert!(shares[1..].iter().all(|share| (2..=3).contains(share)), "{shares:?}");

        edit(&mut catalog, Edit::RemoveJob(plan.name));
        let plan = JOIN.plan(&spec(None, Some(tasks)), &catalog).unwrap();
        edit(
            &mut catalog,
            Edit::StartJob {
                plan: plan.clone(),
                input_retention: None,
                keeps_standbys: false,
                reprocess: true,
            },
        );
        assert_eq!(JOIN.plan(&spec(None, None), &catalog), Ok(plan));
        let job = catalog.job("join").unwrap();
        for (task, plan) in job.tasks() {
            assert!(job.partitions(task, Access::Write).all(|it| catalog.home(it) == plan.home));
        }
    }
}

#[test]
fn an_output_partition_takes_along_every_task_that_writes_it_and_no_other() {
    let mut catalog = cluster(2, &[]);
    let plan = JOIN.plan(&spec(Some(2), Some(8)), &catalog).unwrap();
    edit(
        &mut catalog,
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false },
    );
    relocate(&mut catalog, Movable::Partition { stream: "far".into(), partition: 0 }, ShardId(2));

    let job = catalog.job("join").unwrap();
    let moved = job.tasks().filter(|(it, plan)| catalog.home(job.changelog(it.index)) != plan.home);
    let names = Vec::from_iter(moved.map(|(_, plan)| plan.name.as_str()));
    assert_eq!(names, ["stage1-0", "stage1-2", "stage1-4"]);
}

#[test]
fn a_plan_that_a_move_has_overtaken_is_refused() {
    let mut catalog = cluster(3, &[("near", 2)]);
    let plan = JOIN.plan(&spec(None, None), &catalog).unwrap();
    let homes = &catalog.stream("near").unwrap().homes;
    let spare = (1..=3).map(ShardId).find(|it| !homes.contains(it)).unwrap();
    relocate(&mut catalog, Movable::Partition { stream: "near".into(), partition: 0 }, spare);
    let verdict = catalog.judge(&Edit::StartJob {
        plan,
        input_retention: None,
        keeps_standbys: false,
        reprocess: false,
    });
    assert!(verdict.unwrap_err().to_string().contains("has just been moved"));
}

#[test]
fn a_worker_that_lacks_a_plans_release_does_not_report_that_as_a_failure_of_the_release() {
    let mut catalog = cluster(1, &[]);
    let plan = JOIN.plan(&spec(None, Some(1)), &catalog).unwrap();
    edit(
        &mut catalog,
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false },
    );
    let job = catalog.jobs.values().next().unwrap();
    let tasks = job.tasks().map(|(task, _)| (task, AssignedTask::Run { claim: 1 })).collect();

    let (mut worker, mut session) = (Worker::new(&[]), Session::new(catalog.topology(), 0));
    worker.assign(
        &mut session,
        &AssignedTasks { tasks, jobs: [(job.id, job.clone())].into(), ..AssignedTasks::default() },
    );
    worker.work(Default::default(), &mut session);
    let (_, report) = worker.poll_report().unwrap();
    assert!(report.error.is_some() && report.revision != job.revision, "{report:?}");
}

#[test]
fn a_cancelled_rescale_keeps_the_standbys_that_were_set_meanwhile() {
    let mut catalog = cluster(1, &[]);
    let start = |plan| Edit::StartJob {
        plan,
        input_retention: None,
        keeps_standbys: false,
        reprocess: false,
    };
    let plan = JOIN.plan(&spec(Some(4), Some(2)), &catalog).unwrap();
    edit(&mut catalog, start(plan));
    let rescaling = JOIN.rescale(catalog.job("join").unwrap(), &RescaleSpec::tasks(4), &catalog);
    edit(&mut catalog, rescaling.unwrap().edit.unwrap());
    let mut plan = catalog.job("join").unwrap().plan.clone();
    plan.standbys = 1;
    edit(&mut catalog, start(plan));
    edit(&mut catalog, Edit::CancelRescale("join".into()));
    let plan = &catalog.job("join").unwrap().plan;
    assert_eq!((plan.tasks.len(), plan.standbys), (2, 1));
}

#[test]
fn a_cancelled_replacement_leaves_a_new_output_marked_with_a_removed_jobs_results() {
    const COPY: Definition = Definition::new("copy", |job| {
        let to = job.param("to", String::new());
        job.read(Source::<u32>::json("a")).write(Sink::json(&to));
    });
    let to = |stream: &str| JobSpec {
        params: [("to".into(), stream.into())].into(),
        ..spec(Some(1), None)
    };
    let start = |stream, catalog: &Catalog| Edit::StartJob {
        plan: COPY.plan(&to(stream), catalog).unwrap(),
        input_retention: None,
        keeps_standbys: false,
        reprocess: false,
    };
    let mut catalog = cluster(1, &[]);
    catalog.apply(&Change::Format(tagline_log::format::FORMAT));
    for (stream, end) in [("old", Edit::RemoveJob as fn(_) -> _), ("new", Edit::StopJob)] {
        let start = start(stream, &catalog);
        edit(&mut catalog, start);
        edit(&mut catalog, end("copy".into()));
    }
    let spec = tagline_stream::ReplacementSpec { job: to("old"), reprocesses: true };
    let job = catalog.job("copy").unwrap();
    let replacement =
        tagline_stream::Replacement::plan(job, &COPY, &spec, &[COPY], &catalog).unwrap();
    edit(&mut catalog, replacement.edit);
    edit(&mut catalog, Edit::CancelRescale("copy".into()));
    assert!(catalog.check_no_old_results(["old"].into_iter()).is_err());
}

fn mixed(job: &mut Job) {
    let is_relaxed = job.param("relaxed", false);
    job.adjustable("relaxed");
    let counted = job.read(Source::<u32>::json("counted"));
    let source = Source::<u32>::json("passed");
    let passed = job.read(if is_relaxed { source.priority(Priority::Normal) } else { source });
    job.rejects().write(Sink::json("rejects"));
    let (passed, copies) = passed.branch(u32::clone);
    passed.key_by(u32::clone).shuffled().write(Sink::json("copies"));
    let windows = counted.merge(copies).key_by(u32::clone).tumbling(Duration::from_secs(1));
    windows.count("counts").write(Sink::json("counts"));
}

#[test]
fn an_input_that_only_feeds_windows_is_bulk_and_any_other_is_urgent_unless_the_job_says_otherwise()
{
    let definition = Definition::new("mixed", mixed);
    let start = |relaxed: bool| {
        let mut catalog = cluster(1, &[]);
        let params = [("relaxed".into(), relaxed.to_string())].into();
        let plan = definition.plan(&JobSpec { params, ..JobSpec::default() }, &catalog).unwrap();
        let release = plan.release.clone();
        let (input_retention, keeps_standbys, reprocess) = (None, false, false);
        edit(&mut catalog, Edit::StartJob { plan, input_retention, keeps_standbys, reprocess });
        let streams = ["counted", "passed", "counts"];
        (streams.map(|name| catalog.priority(catalog.stream(name).unwrap())), release)
    };
    let ((derived, first), (stated, second)) = (start(false), start(true));
    assert_eq!(derived, [Priority::Bulk, Priority::Urgent, Priority::Urgent]);
    assert_eq!(stated, [Priority::Bulk, Priority::Normal, Priority::Urgent]);
    assert_eq!(first.check_successor(&second), Ok(()));
}

#[test]
fn no_input_of_a_join_is_bulk() {
    fn define(job: &mut Job) {
        let left = job.read(Source::<u32>::json("left").priority(Priority::Bulk));
        let right = job.read(Source::<u32>::json("right")).key_by(u32::clone);
        let second = Duration::from_secs(1);
        let pairs = left.key_by(u32::clone).interval_join("pairs", right, 0..=1_000);
        pairs.key_by(|_| 0).tumbling(second).count("counts").write(Sink::json("counts"));
    }
    let graph = Definition::new("joined", define).build(&Default::default()).unwrap();
    assert!(graph.inlets.iter().all(|inlet| inlet.priority() == Priority::Normal));
}

#[test]
fn holding_back_a_bulk_input_stops_age_if_the_job_joins_it_to_itself_or_does_not_say() {
    fn define(job: &mut Job) {
        let (left, right) = job.read(Source::<u32>::json("both")).branch(u32::clone);
        let pairs = left.key_by(u32::clone).interval_join("pairs", right.key_by(u32::clone), 0..=9);
        let all = pairs.map(|_| 0).merge(job.read(Source::<u32>::json("counted")));
        let windows = all.key_by(|_| 0).tumbling(Duration::from_secs(1));
        windows.count("counts").write(Sink::json("counts"));
    }
    for (has_roles, expected) in [(true, [true, false]), (false, [true, true])] {
        let mut catalog = cluster(1, &[]);
        let mut plan =
            Definition::new("joined", define).plan(&JobSpec::default(), &catalog).unwrap();
        plan.release.input_roles.take_if(|_| !has_roles);
        let (input_retention, keeps_standbys, reprocess) = (None, false, false);
        edit(&mut catalog, Edit::StartJob { plan, input_retention, keeps_standbys, reprocess });
        let may_join =
            |name| catalog.job("joined").unwrap().may_join(catalog.stream(name).unwrap().space);
        assert_eq!(["both", "counted"].map(may_join), expected);
    }
}

/// How many shards have tasks of the first stage, of the second, and of both.
fn shards_of_stages(spec: &JobSpec, catalog: &mut Catalog) -> [usize; 3] {
    let plan = JOIN.plan(spec, catalog).unwrap();
    let [first, second] = ["read", "stage1"].map(|stage| {
        let tasks = plan.tasks.iter().filter(|task| task.name.starts_with(stage));
        std::collections::BTreeSet::from_iter(tasks.map(|task| task.home))
    });
    let (input_retention, keeps_standbys, reprocess) = (None, false, false);
    edit(
        catalog,
        Edit::StartJob { plan: plan.clone(), input_retention, keeps_standbys, reprocess },
    );
    assert_eq!(JOIN.plan(&JobSpec::default(), catalog), Ok(plan), "it resumes as it was");
    [first.len(), second.len(), first.intersection(&second).count()]
}

#[test]
fn in_a_large_cluster_later_stages_have_a_quarter_of_the_shards_to_themselves() {
    assert_eq!(shards_of_stages(&spec(None, None), &mut cluster(12, &[])), [12, 11, 11]);
    assert_eq!(shards_of_stages(&spec(None, None), &mut cluster(72, &[])), [54, 18, 0]);
    assert_eq!(shards_of_stages(&spec(None, Some(400)), &mut cluster(72, &[])), [54, 18, 0]);
    assert_eq!(shards_of_stages(&spec(None, Some(8)), &mut cluster(72, &[])), [4, 4, 0]);
}

#[test]
fn inputs_that_are_already_on_every_shard_keep_their_tasks_beside_them() {
    let mut catalog = cluster(72, &[("a", 72), ("b", 72)]);
    assert_eq!(shards_of_stages(&spec(None, None), &mut catalog), [72, 71, 71]);
}

#[test]
fn a_job_that_is_put_together_at_run_time_runs_across_a_crash() {
    let (output, factors) = (String::from("scaled"), Vec::from_iter(2..=3_u64));
    let definition = Definition::from_closure(format!("times-{}", 6), move |job| {
        let mut numbers = job.read(Source::<u64>::json("numbers"));
        for factor in factors.clone() {
            numbers = numbers.map(move |number| number * factor);
        }
        numbers.write(Sink::json(&output));
    });
    assert_eq!(definition.code().kind, "times-6");
    let mut job = tagline_stream::Rehearsal::with(definition, &JobSpec::default()).unwrap();
    for number in [1, 7] {
        job.send("numbers", "key", &number);
        assert_eq!(job.take::<u64>("scaled"), [6 * number]);
        job.crash();
    }
}

#[test]
fn on_several_machines_a_shard_gets_a_task_for_each_thread_that_it_has_to_itself_up_to_four() {
    let first_stage_tasks = |machines: u32, threads| {
        let mut catalog = cluster(6, &[]);
        for id in 0..6 {
            let host = (id % machines).to_string();
            let worker = tagline_metadata::Worker { host, threads, ..Default::default() };
            catalog.workers.insert(tagline_metadata::WorkerId(id), worker.into());
        }
        let plan = JOIN.plan(&spec(None, None), &catalog).unwrap();
        plan.tasks.iter().filter(|task| task.name.starts_with("read")).count()
    };
    let shapes = [(1, 4), (6, 0), (6, 1), (3, 2), (6, 4), (6, 16)];
    assert_eq!(
        shapes.map(|(machines, threads)| first_stage_tasks(machines, threads)),
        [6, 6, 6, 12, 24, 24]
    );
}
