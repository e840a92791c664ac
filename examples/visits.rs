//! Groups each user's page views into visits, and counts the views of each page by the minute.
//!
//! ```text
//! visits worker &
//! visits start visits --param gap=30s
//! tagline stream write views '{"user":"ada","page":"/","ts":1000}'
//! tagline stream read visits --follow
//! ```

use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{Definition, Job, Sink, Source, Time, Window};

/// The job.
pub const VISITS: Definition = Definition::new("visits", visits);

#[derive(Serialize, Deserialize)]
struct View {
    user: String,
    page: String,
    ts: Time,
}

fn visits(job: &mut Job) {
    let gap = job.duration("gap", Duration::from_secs(30 * 60));
    job.adjustable("gap");
    let source = Source::json("views").timed_by(|view: &View| view.ts);
    let (views, late) = job.read(source.lateness(Duration::from_secs(5))).split_late();
    late.write(Sink::json("late-views"));
    job.rejects().write(Sink::json("bad-views"));

    let (views, pages) = views.branch(|view| view.page.clone());
    views
        .key_by(|view| view.user.clone())
        .sessions(gap)
        .count("visits")
        .write(Sink::json("visits").keyed_by(|visit: &Window<String, _>| visit.key.clone()));
    pages
        .key_by(String::clone)
        .tumbling(Duration::from_secs(60))
        .count("page counts")
        .write(Sink::json("page-counts"));
}

fn main() -> ExitCode {
    tagline_stream::main(&[VISITS])
}

#[test]
fn a_visit_ends_after_half_an_hour_without_a_view() {
    let mut job = tagline_stream::Rehearsal::new(VISITS);
    for (user, minute) in [("ada", 0), ("ada", 29), ("ada", 60), ("bob", 200)] {
        job.send("views", user, &View { user: user.into(), page: "/".into(), ts: minute * 60_000 });
    }
    let visits: Vec<Window<String, u64>> = job.take("visits");
    let visits: Vec<_> = visits.iter().map(|it| (it.start / 60_000, it.value)).collect();
    assert_eq!(visits, [(0, 2), (60, 1)]);
}
