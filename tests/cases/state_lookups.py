"""What the cases about lookups share: a program whose jobs count events by key, and a client that asks a node for a count."""
import http.client
import json
import sys
import urllib.parse
from typing import Any

from own_jobs import build

IS_CONTROL = sys.argv[1:] == ["control"]
COUNTING_JOBS = """
use tagline_stream::*;

fn shuffled(job: &mut Job) {
    job.read(Source::json("visits")).key_by(String::clone)
        .scan("counts", |count: &mut u64, key: String, out| { *count += 1; out.emit((key, *count)); })
        .write(Sink::json("counted"));
}

struct Counter(Table<String, u64>);

impl Process for Counter {
    type Key = String;
    type In = String;
    type Out = (String, u64);

    fn on_event(&mut self, key: &String, event: String, out: &mut Out<(String, u64)>) {
        let mut count = self.0.entry(key);
        *count += 1;
        out.emit((event, *count));
    }
}

impl Movable for Counter {
    type Entry = (String, u64);

    fn keys(&self) -> Keys<String> { self.0.keys() }
    fn take_entry(&mut self, key: &String) -> Option<(String, u64)> { Some((key.clone(), self.0.remove(key)?)) }
    fn on_entry(&mut self, (key, count): (String, u64), _: Time) { *self.0.entry(&key) += count; }
}

fn partitioned(job: &mut Job) {
    let partitioner = job.param("partitioner", Partitioner::Crc32);
    job.read(Source::json("visits")).key_by(String::clone).partitioned_by(partitioner)
        .process_movable(|state| Counter(state.table("counts")))
        .write(Sink::json("counted"));
}

fn by_address(job: &mut Job) {
    job.read(Source::json("requests")).key_by(|text: &String| text.parse::<std::net::IpAddr>().unwrap())
        .scan("counts", |count: &mut u64, key: String, out| { *count += 1; out.emit((key, *count)); })
        .write(Sink::json("requests-counted"));
}
"""


def counting_program() -> Any:
    return build("counting-jobs", COUNTING_JOBS, "shuffled", "partitioned", "by_address")


class Asker:
    """One connection to one node."""

    def __init__(self, address: Any, job: str, table: str = "counts") -> None:
        self.connection, self.path = http.client.HTTPConnection(address, timeout=20), f"/api/jobs/{job}/state/{table}/"

    def send(self, key: Any) -> None:
        self.connection.request("GET", self.path + urllib.parse.quote(key, safe=""))

    def receive(self) -> Any:
        answer = self.connection.getresponse()
        body = answer.read().decode()
        return answer.status, json.loads(body)["value"] if answer.status == 200 else body

    def get(self, key: Any) -> Any:
        """The status, with the value or what else the body says. The status is 0 if there is no answer."""
        try:
            self.send(key)
            return self.receive()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, str(error)
