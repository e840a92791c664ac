"""A program whose job keeps a note for each key in its first stage, and says whether it had one. Version 1 marks its table `seldom_read`.

Version 2 has a plain table. The job's `answer` gives a note's length, and is not announced in `prefetch_answer`."""
import os
from collections import Counter
from typing import Any

from harness import eventually, no_scene
from job_versions import build_program

SOURCE = """
use tagline_stream::{Definition, Job, Out, Partitioner, Process, Sink, Source, Table};

type Note = (String, String);
struct Notes(Table<String, String>);

impl Process for Notes {
    type Key = String;
    type In = Note;
    type Out = bool;

    fn prefetch(&mut self, key: &String, _: &Note) {
        self.0.prefetch(key);
    }

    fn on_event(&mut self, key: &String, (_, text): Note, out: &mut Out<bool>) {
        out.emit(self.0.get(key).is_some());
        self.0.insert(key, text);
    }

    fn answer(&mut self, key: &String) -> Option<String> {
        self.0.get(key).map(|text| text.len().to_string())
    }
}

fn notes(job: &mut Job, is_seldom_read: bool) {
    job.read(Source::json("notes"))
        .key_by(|note: &Note| note.0.clone())
        .partitioned_by(Partitioner::Murmur2)
        .process(move |state| {
            state.answers("length");
            let table = state.table("notes");
            Notes(if is_seldom_read { table.seldom_read() } else { table })
        })
        .write(Sink::json("known"));
}

fn main() -> std::process::ExitCode {
    let all = [
        Definition::new("notes", |job: &mut Job| notes(job, true)).version(1),
        Definition::new("notes", |job: &mut Job| notes(job, false)).version(2),
    ];
    // A job starts with the newest version that is listed.
    let listed = std::env::var("VERSIONS").map_or(all.len(), |it| it.parse().unwrap());
    tagline_stream::main(&all[..listed])
}
"""
COUNT = 20_000
SAMPLE = [f"key-{number}" for number in range(0, COUNT, COUNT // 100)]


def start_notes(site: Any) -> Any:
    """Starts a worker with both versions, and the job with the first. Gives the program once each key has a note."""
    program = build_program("kept-notes", SOURCE)
    site.boot()
    site.hire(program, "w1")
    os.environ["VERSIONS"] = "1"
    site.start_job(program, "notes", "--partitions", 2, "--tasks", 2)
    del os.environ["VERSIONS"]
    if write_notes(site, 1)[False] != COUNT:
        no_scene("the notes were not taken")
    return program


def write_notes(site: Any, times: Any) -> Any:
    """Writes each key's note once more. Gives how often a key has been known and unknown."""
    site.put("notes", [(f"key-{number}", "x" * 200) for number in range(COUNT)])
    return eventually(lambda: Counter(site.read("known")), 30, lambda it: it.total() >= times * COUNT)


def must_ask(site: Any, program: Any, *args: Any) -> None:
    succeeded, said = site.ask(program, *args)
    succeeded or no_scene(said)
