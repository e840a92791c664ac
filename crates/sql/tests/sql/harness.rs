//! Runs statements on records.

use std::collections::BTreeMap;

use tagline_sql::{Action, SQL, Session};
use tagline_stream::{Budget, CacheFile, JobSpec, Memory, Rehearsal, Sizes, Written};

/// The final rows of a `SELECT`, sorted, and its rejects. A record is a stream, one of three partitions and a value.
pub fn select_with_rejects(
    sql: &str,
    records: &[(&str, u32, impl AsRef<str>)],
) -> (Vec<String>, Vec<String>) {
    let sql = format!("SET 'execution.runtime-mode' = 'batch'; {sql}");
    let mut actions = Session::default().prepare(&sql).unwrap_or_else(|error| panic!("{error}"));
    let Some(Action::Select(select)) = actions.pop() else { panic!("it must end in a SELECT") };
    let streams = select.streams();
    let mut run = select.start(&Vec::from_iter(streams.iter().map(|&it| (it, 3)))).unwrap();
    for (stream, partition, value) in records.iter().filter(|it| streams.contains(it.0)) {
        run.feed(
            (stream, *partition),
            1_800_000_000_000,
            [(None, Some(value.as_ref().as_bytes()))],
        );
    }
    run.end();
    let mut rows = Vec::from_iter(run.take_rows().iter().map(|it| it.values.join("|")));
    rows.sort();
    (rows, run.take_rejects())
}

#[track_caller]
pub fn select(sql: &str, records: &[(&str, u32, impl AsRef<str>)]) -> Vec<String> {
    let (rows, rejects) = select_with_rejects(sql, records);
    assert_eq!(rejects, [""; 0], "{sql}");
    rows
}

/// Why statements are refused, if they are.
pub fn refusal(sql: &str) -> Option<String> {
    Session::default().prepare(sql).err().map(|it| it.to_string())
}

pub fn spec(sql: &str) -> JobSpec {
    spec_in(Session::default(), sql)
}

/// The job that a release of format 22 has started, even if it would now be refused.
pub fn third_version_job(sql: &str) -> Rehearsal {
    Rehearsal::with(SQL, &third_version_spec(sql)).unwrap_or_else(|error| panic!("{error}: {sql}"))
}

pub fn third_version_spec(sql: &str) -> JobSpec {
    let [session, _] = Session::of_earlier_releases();
    spec_in(session, sql)
}

fn spec_in(mut session: Session, sql: &str) -> JobSpec {
    let mut actions = session.prepare(sql).unwrap_or_else(|error| panic!("{error}"));
    let Some(Action::Insert(insert)) = actions.pop() else { panic!("it must end in an INSERT") };
    JobSpec { partitions: insert.spec.partitions.or(Some(1)), ..insert.spec }
}

pub fn job(sql: &str) -> Rehearsal {
    Rehearsal::with(SQL, &spec(sql)).unwrap_or_else(|error| panic!("{error}: {sql}"))
}

/// The same with next to no memory, so that its events wait for their state after a crash.
pub fn cramped_job(sql: &str) -> Rehearsal {
    cramped(job(sql))
}

pub fn cramped(job: Rehearsal) -> Rehearsal {
    job.with_memory(Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7))
}

/// The same with small blocks, and keys that do not collide.
pub fn job_with_many_blocks(sql: &str) -> Rehearsal {
    let sizes = Sizes { block_bytes: 256, decoded_bytes: 1_000, ..Sizes::USUAL };
    job(sql).with_memory(Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7))
}

/// Logs a tick at this time, as a cluster does every second.
pub fn pass_log_time(job: &mut Rehearsal, time: i64) {
    job.set_log_time(time);
    job.pass_age(std::time::Duration::from_secs(1));
}

#[derive(Default)]
struct Pages(BTreeMap<u64, Vec<u8>>);

impl CacheFile for Pages {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.insert(offset, bytes.to_vec());
        Ok(())
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        bytes.copy_from_slice(&self.0[&offset][..bytes.len()]);
        Ok(())
    }
}

/// What a stream has after these records: each value, or with keys the last of each that is not deleted.
pub fn contents(records: Vec<Written>) -> Vec<String> {
    let (keyed, appended): (Vec<_>, Vec<_>) = records.into_iter().partition(|it| it.key.is_some());
    let latest =
        BTreeMap::from_iter(keyed.into_iter().map(|it| ((it.partition, it.key.clone()), it)));
    let live = latest.into_values().filter(|it| !it.is_deletion).chain(appended);
    let mut values = Vec::from_iter(live.map(|it| String::from_utf8(it.value).unwrap()));
    values.sort();
    values
}
