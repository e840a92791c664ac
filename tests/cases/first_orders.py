"""A program whose job says of each order whether it is new. Versions 1 and 3 use `state.once`, and version 2 `state.archived_once`."""
import os
from collections import Counter
from typing import Any

from harness import eventually, no_scene
from job_versions import build_program

SOURCE = """
use std::time::Duration;
use tagline_stream::{Definition, Job, Novelty, Once, Out, Process, Sink, Source, Time};

type Order = (String, Time);
struct FirstOrders { seen: Once<String>, tolerance: u64 }

impl Process for FirstOrders {
    type Key = String;
    type In = Order;
    type Out = (String, String);

    fn prefetch(&mut self, id: &String, _: &Order) {
        self.seen.prefetch(id);
    }

    fn prefetch_archived(&mut self, id: &String, _: &Order, time: Time) {
        self.seen.prefetch_archived(id, time, self.tolerance);
    }

    fn on_event(&mut self, id: &String, (_, time): Order, out: &mut Out<Self::Out>) {
        let novelty = self.seen.check_within(id, time, self.tolerance);
        if novelty == Novelty::New {
            self.seen.insert(id, time, time);
        }
        out.emit((id.clone(), format!("{novelty:?}")));
    }
}

fn orders(job: &mut Job, is_archived: bool) {
    let (horizon, tolerance) = (job.duration("horizon", Duration::from_secs(30 * 86_400)), job.param("tolerance", 0));
    job.horizon(horizon);
    job.read(Source::json("orders").timed_by(|order: &Order| order.1))
        .key_by(|order| order.0.clone())
        .process(move |state| FirstOrders { seen: if is_archived { state.archived_once("seen") } else { state.once("seen") }, tolerance })
        .write(Sink::json("verdicts"));
}

fn main() -> std::process::ExitCode {
    let all = [
        Definition::new("orders", |job: &mut Job| orders(job, false)).version(1),
        Definition::new("orders", |job: &mut Job| orders(job, true)).version(2),
        Definition::new("orders", |job: &mut Job| orders(job, false)).version(3),
    ];
    // A job starts with the newest version that is listed.
    let listed = std::env::var("VERSIONS").map_or(all.len(), |it| it.parse().unwrap());
    tagline_stream::main(&all[..listed])
}
"""


def start_orders(site: Any, version: int, *options: Any) -> Any:
    """Starts a worker with all versions, and the job with one of them. Gives the program."""
    program = build_program("first-orders", SOURCE)
    site.boot()
    site.hire(program, "w1")
    os.environ["VERSIONS"] = str(version)
    site.start_job(program, "orders", "--partitions", 1, *options)
    del os.environ["VERSIONS"]
    return program


def verdicts(site: Any, label: str, count: int) -> Any:
    """How often each verdict was given on the orders with this label, once there are `count`."""
    seen = eventually(lambda: Counter(it for id, it in site.read("verdicts") if id.startswith(label)), 30, lambda it: it.total() >= count)
    if seen.total() != count:
        no_scene(f"{seen.total()} verdicts on {count} orders")
    return seen
