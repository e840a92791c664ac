//! A job whose sources follow the log's clock, and one of whose partitions moves while it is quiet.

use std::time::Duration;

use tagline_log::{Answer, Command, Move, Query, ShardId, Stamp, Tick};
use tagline_metadata::TickNote;
use tagline_metadata::ticker::Reading;
use tagline_sim::ms;
use tagline_stream::{Definition, Job, Sink, Source, Time};

use crate::job_scene::Scene;

/// The second stream stays where it is, so the task goes on getting the old shard's ticks.
fn count(job: &mut Job, source: fn(&str) -> Source<Time>) {
    let (punctual, late) = job.read(source("events")).split_late();
    late.write(Sink::json("late"));
    let windows = punctual.key_by(|_| 0).tumbling(Duration::from_secs(1));
    windows.count("counts").map(|it| it.value).write(Sink::json("counts"));
    job.read(source("others")).write(Sink::json("copies"));
}

const JOBS: [Definition; 2] = [
    Definition::new("idle", |job| count(job, |it| Source::json(it).idle_timeout(Duration::ZERO))),
    Definition::new("following", |job| count(job, |it| Source::json(it).following_log_clock())),
];

fn tick(scene: &mut Scene, shard: ShardId, passed_ms: u64) -> Stamp {
    let data = Reading { passed_ms, bound_ms: passed_ms }.encode(&TickNote::default());
    let (space, inputs, input_spaces) = (scene.job.ticks().space(), Vec::new(), Vec::new());
    let tick = Tick { space, after: Stamp::ZERO, time_ms: passed_ms, data, inputs, input_spaces };
    let Answer::Ticked(ticked) = scene.call_on(shard, Command::Tick(tick)) else { panic!() };
    ticked.stamp
}

fn rows(scene: &mut Scene, stream: &str) -> u64 {
    scene.stage.run_for(ms(2000));
    let Answer::Tags(infos) = scene.call(stream, Query::Describe(vec![scene.tag(stream)])) else {
        panic!("no description");
    };
    infos[0].end_offset()
}

/// The task has read one event on the old shard. Gives the old shard and the new one too.
fn moved(definition: Definition) -> (Scene, ShardId, ShardId) {
    let mut scene = Scene::unassigned(definition, false);
    let tag = scene.tag("events");
    let (from, to) = (tag.anchor(), ShardId(tag.anchor().0 % 2 + 1));
    assert_eq!(scene.tag("others").anchor(), from);
    scene.assign();
    scene.send(0);
    let what = Move { number: 1, from, to, writers: Vec::new(), tags: vec![tag] };
    scene.call_on(to, Command::Expect(what.clone()));
    let Answer::Sealed(state) = scene.call_on(from, Command::Seal(what)) else { panic!() };
    scene.call_on(to, Command::Adopt(state));
    (scene, from, to)
}

#[test]
fn the_old_shards_tick_makes_no_record_late_that_the_new_shard_has_stamped_ahead() {
    for definition in JOBS {
        let (mut scene, from, to) = moved(definition);
        scene.stage.run_for(ms(3000));
        // A live reader would push the old shard's stamps beyond the record at once.
        scene.replace_worker();
        let now = tick(&mut scene, to, 0);
        scene.call_on(to, Command::Advance(now.plus(1_500_000_000)));
        scene.send_on(to, 0);
        scene.stage.run_for(ms(500));
        tick(&mut scene, from, 1000);
        scene.assign();
        assert_eq!(rows(&mut scene, "late"), 0);
        tick(&mut scene, to, 2000);
        assert_eq!(rows(&mut scene, "counts"), 2);
    }
}

#[test]
fn the_new_shards_ticks_close_a_quiet_partitions_windows_before_it_has_a_record_there() {
    for definition in JOBS {
        let (mut scene, _, to) = moved(definition);
        scene.stage.run_for(ms(2000));
        tick(&mut scene, to, 2000);
        assert_eq!(rows(&mut scene, "counts"), 1);
    }
}
