//! A replay needs the versions that a table had in its period.

use std::time::{Duration, UNIX_EPOCH};

use super::Rehearsal;
use crate::replay::tests::compacted_through_50_ms;
use crate::{AsOf, Definition, Job, JobSpec, Replay, Sink, Source, TableSource};

#[test]
fn a_replay_is_refused_once_compaction_of_a_table_has_passed_its_start() {
    fn define(job: &mut Job) {
        let prices = job.read_table(TableSource::<u32, u32>::json("prices"));
        let orders = job.read(Source::<u32>::json("orders")).key_by(u32::clone);
        orders.join_as_of("priced", prices, AsOf::EventTime).write(Sink::json("priced"));
    }
    for (from_ms, is_whole) in [(40, false), (51, true)] {
        let from = Some(UNIX_EPOCH + Duration::from_millis(from_ms));
        let params = Replay { from, ..Replay::default() }.params();
        let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
        let job = Rehearsal::with(Definition::new("pricing", define), &spec).unwrap();
        let prices = compacted_through_50_ms(job.planned.job.tag("prices", 0).unwrap());
        assert_eq!(job.tasks.iter().all(|it| it.task.check_period(&prices).is_ok()), is_whole);
    }
}
