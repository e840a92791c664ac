"""Two jobs that keep each advertiser's number of clicks, and what those cost, in two tables of the task that reads the clicks."""
from typing import Any

from harness import eventually, no_scene, now_ms
from own_jobs import build

SOURCE = """
use tagline_stream::*;
type Click = (String, Time);

fn clicks(job: &mut Job) -> Keyed<String, Click> {
    FIRST_LINE
    job.read(Source::json("clicks").timed_by(|click: &Click| click.1)TIMEOUT).key_by(|click| click.0.clone())
}

fn add_up(clicks: Keyed<String, Click>, output: &str) {
    clicks.scan("counts", |count: &mut u64, click, out| { *count += 1; out.emit((click.0, *count)); })
        .key_by(|row| row.0.clone()).still_partitioned()
        .scan("costs", |cost: &mut u64, row, out| { *cost += 1000; out.emit((row.0, row.1, *cost)); })
        .write(Sink::json(output));
}

fn single(job: &mut Job) { add_up(clicks(job), "single-spent") }
fn partitioned(job: &mut Job) { add_up(clicks(job).partitioned_by(Partitioner::Crc32), "partitioned-spent") }
"""
TASKS = {"single": 1, "partitioned": 2}
ADVERTISERS = [f"a{n}" for n in range(8)]


def spending_program(name: Any, has_timeout: Any, first_line: str = "", version: int = 1) -> Any:
    source = SOURCE.replace("TIMEOUT", ".idle_timeout(std::time::Duration::from_secs(30))" if has_timeout else "")
    return build(name, source.replace("FIRST_LINE", first_line), *TASKS, version=version)


def click(site: Any, times: int, times_in_all: int) -> Any:
    """Sends clicks for each advertiser. Gives each job's last count and cost for each of them."""
    site.produce(("clicks", name, [name, now_ms()]) for name in times * ADVERTISERS)
    rows = {job: eventually(lambda job=job: site.read(f"{job}-spent"), 25, lambda it: len(it) >= times_in_all * len(ADVERTISERS)) for job in TASKS}
    return {job: {name: (count, cost) for name, count, cost in rows[job]} for job in TASKS}


def start_with_four_clicks(site: Any, program: Any) -> None:
    site.start(*site.nodes)
    site.hire(program, "w1")
    site.settle()
    for job, tasks in TASKS.items():
        site.start_job(program, job, "--partitions", 2, "--tasks", tasks)
    if click(site, 4, 4) != dict.fromkeys(TASKS, dict.fromkeys(ADVERTISERS, (4, 4000))):
        no_scene("the clicks were not counted")
