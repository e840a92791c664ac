//! Top-N and deduplication.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::de::DeserializeOwned;
use tagline_stream::{Definition, Job, Keyed, Scheduler, Sink, Source, Time};

use crate::rehearse;

/// A key, a time and a score.
type Event = (u32, Time, u32);

fn events(job: &mut Job) -> Keyed<u32, Event> {
    job.read(Source::json("in").timed_by(|event: &Event| event.1)).key_by(|event| event.0)
}

/// Random events, and what the job makes of them while its tasks crash and are rescaled.
fn stir<T: DeserializeOwned>(define: fn(&mut Job), seed: u64) -> (Vec<Event>, Vec<T>) {
    let mut cluster = Scheduler::new(rehearse(define, 3, 5), seed, 50);
    let (mut rng, mut sent) = (SmallRng::seed_from_u64(seed), Vec::new());
    for time in 0..600 {
        let event: Event = (rng.random_range(0..6), time, rng.random_range(0..30));
        cluster.job().send("in", &event.0.to_string(), &event);
        sent.push(event);
        cluster.run(40);
        if time % 11 == 0 {
            _ = cluster.job().rescale(1 + time as u32 % 9);
        }
    }
    (0..3).for_each(|it| cluster.job().send_batch("in", it, [(None, Some(&b"[9,9999,0]"[..]))]));
    (sent, cluster.drained().take("out"))
}

#[test]
fn each_change_of_a_keys_first_events_comes_out_and_earlier_events_win_ties() {
    fn define(job: &mut Job) {
        let lists = events(job).top_n("best", 50, |one, other| other.2.cmp(&one.2));
        lists.write(Sink::json("out").keyed_by(|list: &(u32, _)| list.0));
    }
    let (sent, mut lists) = stir::<(u32, Vec<Event>)>(define, 1);
    let (mut model, mut expected) = (BTreeMap::<u32, Vec<Event>>::new(), Vec::new());
    for event in sent {
        let list = model.entry(event.0).or_default();
        list.push(event);
        list.sort_by_key(|it| std::cmp::Reverse(it.2));
        list.truncate(50);
        expected.extend(list.contains(&event).then(|| (event.0, list.clone())));
    }
    lists.retain(|it| it.0 != 9);
    [&mut lists, &mut expected].into_iter().for_each(|all| all.sort_by_key(|it| it.0));
    assert_eq!(lists, expected);
}

#[test]
fn duplicates_are_dropped_for_ever_or_within_a_period() {
    fn for_ever(job: &mut Job) {
        events(job).deduplicate("seen").write(Sink::json("out"));
    }
    fn for_a_period(job: &mut Job) {
        events(job).deduplicate_within("seen", Duration::from_millis(20)).write(Sink::json("out"));
    }
    for (define, period) in [(for_ever as fn(&mut Job), 1_000), (for_a_period, 20)] {
        let (mut sent, mut passed) = stir::<Event>(define, 2);
        let mut last = [None; 6];
        sent.retain(|&(key, time, _)| {
            let last = &mut last[key as usize];
            last.take_if(|it| time > *it + period);
            *last.get_or_insert(time) == time
        });
        passed.retain(|it| it.0 != 9);
        passed.sort_by_key(|it| it.1);
        assert_eq!(passed, sent);
    }
}

#[test]
fn an_upgrade_can_add_a_top_n_and_drop_it_but_not_change_its_size() {
    fn define(job: &mut Job, n: Option<usize>) {
        let firsts = events(job).deduplicate("seen");
        match n {
            Some(n) => {
                let keyed = firsts.key_by(|it| it.0).still_partitioned();
                keyed.top_n("best", n, Event::cmp).map(|it| it.1[0]).write(Sink::json("out"));
            }
            None => firsts.write(Sink::json("out")),
        }
    }
    let version = |number, define| Definition::new("test", define).version(number);
    let mut job = rehearse(|job| define(job, None), 1, 2);
    let changes = job.upgrade(version(2, |job| define(job, Some(2)))).unwrap();
    assert_eq!(changes, [r#"state "best" is added"#]);
    job.finalize().unwrap();
    job.send("in", "", &(1, 2, 3));
    assert_eq!(job.take::<Event>("out"), [(1, 2, 3)]);
    let refusal = job.upgrade(version(3, |job| define(job, Some(3)))).unwrap_err().to_string();
    assert!(refusal.contains("was cut for the old size"), "{refusal}");
    let without = |job: &mut Job| {
        job.drop_state("best");
        define(job, None);
    };
    assert_eq!(job.upgrade(version(3, without)).unwrap(), [r#"state "best" is dropped"#]);
}
