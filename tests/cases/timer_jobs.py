"""Jobs with timers and joins, for the cases about a worker's memory."""
from typing import Any

from own_jobs import build

SOURCE = """
use tagline_stream::*;

type Event = (String, Time);

/// Says when a device has been silent for a minute. Each device has one timer at most.
struct Silence {
    last: Table<String, Time>,
    checks: Timers<String>,
}

impl Process for Silence {
    type Key = String;
    type In = Event;
    type Out = String;

    fn on_event(&mut self, device: &String, (_, time): Event, out: &mut Out<String>) {
        if self.last.get(device).is_none() {
            self.checks.set(device, time + 60_000);
        }
        self.last.insert(device, time);
        if device == "last" {
            out.emit("saw the last".into());
        }
    }

    fn on_timer(&mut self, device: &String, out: &mut Out<String>) {
        let due = self.last.get(device).map_or(0, |it| *it) + 60_000;
        if due > out.time() + 1 {
            return self.checks.set(device, due);
        }
        self.last.remove(device);
        out.emit(format!("{device} is silent"));
    }
}

fn silence(job: &mut Job) {
    job.read(Source::json("pings").timed_by(|it: &Event| it.1))
        .key_by(|it| it.0.clone())
        .process(|state| Silence { last: state.table("last"), checks: state.timers("checks") })
        .write(Sink::json("alarms"));
}

/// Gives a row for each second of a rental, from its start to its end.
struct Meter {
    ends: Table<String, Time>,
    ticks: Timers<String>,
}

impl Process for Meter {
    type Key = String;
    type In = (String, Time, Time);
    type Out = String;

    fn on_event(&mut self, rental: &String, (_, start, end): Self::In, _: &mut Out<String>) {
        self.ends.insert(rental, end);
        self.ticks.set(rental, start + 1000);
    }

    fn on_timer(&mut self, rental: &String, out: &mut Out<String>) {
        let now = out.time() + 1;
        if self.ends.get(rental).is_some_and(|end| now < *end) {
            self.ticks.set(rental, now + 1000);
            out.emit(format!("{rental} was in use during the second before {now}"));
        } else {
            out.emit(format!("{rental} has ended"));
        }
    }
}

fn meter(job: &mut Job) {
    job.read(Source::json("rentals").timed_by(|it: &(String, Time, Time)| it.1))
        .key_by(|it| it.0.clone())
        .process(|state| Meter { ends: state.table("ends"), ticks: state.timers("ticks") })
        .write(Sink::json("seconds"));
}
"""


def timer_program() -> Any:
    return build("timer-jobs", SOURCE, "silence", "meter")
