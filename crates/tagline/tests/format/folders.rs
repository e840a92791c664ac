//! A data folder of each released format is kept, and this build must still open it and go on billing.
//!
//! The folders are opened long after they were made. So they are made with the
//! clocks set back a year, and the events carry a time long past: every run takes the same path.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tagline_batch::Producer;
use tagline_log::FORMAT;
use tagline_store::StoreConfig;
use tagline_testbed::cluster::Cli;

use crate::harness::PATIENCE;
use crate::wire::{Outcome, Wire, batch, lost, offset_commit};
use crate::{is_freezing, path_of, released_formats};

pub const TAGLINE: &str = env!("CARGO_BIN_EXE_tagline");
/// A folder has its nodes' addresses in it. No other test uses ports this low.
const PORT: u16 = 7318;
const TS: u64 = 1_700_000_000_000;
/// With less, the cluster would refuse producers for clocks that are plausibly right, and far ahead.
const YEAR_S: i64 = 366 * 86_400;
const PRODUCER: Producer = Producer { id: 7, epoch: 0, sequence: 0 };

/// `tagline up` on a folder. Its processes end with it, as in a crash.
pub struct Up {
    process: Child,
    cli: Cli,
    /// Keeps another run of this test off the ports.
    _reservation: TcpListener,
}

impl Up {
    pub fn start(dir: &Path, mut command: Command) -> Self {
        let reservation =
            eventually("the ports", || TcpListener::bind(("127.0.0.1", PORT - 1)).ok());
        command.args(["up", "--workers", "1", "--shards", "2", "--disk-quota", "256MiB"]);
        command.args(["--port", &PORT.to_string(), "--dir"]).arg(dir).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let up = Self {
            process,
            cli: Cli::new(command.get_program(), format!("127.0.0.1:{PORT}")),
            _reservation: reservation,
        };
        assert!(lines.next().expect("the cluster starts").unwrap().starts_with("ready"));
        up
    }

    pub fn run(&self, line: &str) -> String {
        self.cli.run(&Vec::from_iter(line.split(' '))).unwrap()
    }

    pub fn stop_cleanly(mut self) {
        succeed(Command::new("sh").args(["-c", &format!("kill {}", self.process.id())]));
        self.process.wait().unwrap();
    }

    /// Everything goes to one partition, whichever a partitioner would choose.
    fn write(&self, stream: &str, event: Value) {
        self.run(&format!("stream write {stream} -p 0 {event}"));
    }

    fn show_impression(&self, number: u32) {
        let id = format!("i{number}");
        self.write(
            "impressions",
            json!({"impression_id": id, "advertiser": "acme", "cpc": 100 + number, "ts": TS}),
        );
    }

    /// Waits until the stream has so many rows, and gives these fields of each.
    fn rows(&self, stream: &str, count: usize, fields: &[&str]) -> Value {
        let rows = eventually(stream, || {
            Some(self.run(&format!("stream read {stream}")))
                .filter(|it| it.lines().count() >= count)
        });
        let rows = rows.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
        rows.map(|row| Value::from_iter(fields.iter().map(|&field| row[field].clone()))).collect()
    }

    /// Puts a Kafka request to each node in turn, until the right one has answered.
    fn kafka<T>(&self, request: impl Fn(&mut Wire) -> Outcome<T>) -> T {
        let mut ports = (PORT..PORT + 3).cycle();
        eventually("a node's answer", || {
            let wire = Wire::connect(&format!("127.0.0.1:{}", ports.next()?)).map_err(lost);
            request(&mut wire.ok()?).ok()
        })
    }

    /// Sends the first click as an idempotent producer, and gives its offset.
    fn produce_first_click(&self) -> i64 {
        self.kafka(|wire| wire.produce(batch(&[&click(1).to_string()], Some(PRODUCER))))
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let processes = self.cli.status().map(|status| status.nodes).unwrap_or_default();
        _ = (self.process.kill(), self.process.wait());
        while !processes.iter().all(|node| node.process().has_ended()) {
            sleep(Duration::from_millis(5));
        }
    }
}

fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "waited in vain for {what}"),
        }
        sleep(Duration::from_millis(20));
    }
}

fn click(impression: u32) -> Value {
    json!({"click_id": format!("c{impression}"), "impression_id": format!("i{impression}"), "ts": TS + 1})
}

fn succeed(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

/// What the folders hold. Every kept folder was made by this, so it may only ever be added to.
pub fn bill_for_a_while(up: &Up) {
    up.run("job start billing --partitions 2 --tasks 4");
    up.write("budgets", json!({"advertiser": "acme", "budget": 500, "ts": TS}));
    (1..=5).for_each(|number| up.show_impression(number));
    assert_eq!(up.produce_first_click(), 0);
    // That much gets into checkpoints and tables, and the rest stays in the write-ahead log.
    sleep(StoreConfig::default().cut_interval + Duration::from_secs(2));
    up.write("clicks", click(2));
    up.run("shard move --stream clicks --partition 0 --to 2");
    up.write("clicks", click(3));
    // This one has no impression yet, and waits for it.
    up.write("clicks", click(6));
    up.kafka(|wire| wire.commit(&offset_commit(3, String::new())));
    assert_eq!(up.rows("charges", 3, &["total"]), json!([[101], [203], [306]]));
}

pub fn go_on_billing(up: &Up) {
    eventually("the clocks to be accepted", || {
        up.cli.run(&["clock", "accept"]).ok().filter(|said| said.contains("already follows"))
    });
    up.run("job upgrade billing");
    assert_eq!(up.kafka(Wire::committed), Some(3));
    assert_eq!(up.produce_first_click(), 0, "a retry is recognised");
    up.write("clicks", click(4));
    up.write("clicks", click(2));
    up.rows("charges", 4, &[]);
    up.run("job rescale billing --tasks 7");
    up.write("clicks", click(5));
    up.rows("charges", 5, &[]);
    up.run("job rescale billing --tasks 4 --input-partitions 3 --param partitioner=crc32");
    up.show_impression(6);
    let ledger = json!([
        ["c1", 1, 101],
        ["c2", 2, 203],
        ["c3", 3, 306],
        ["c4", 4, 410],
        ["c5", 5, 515],
        ["c6", 6, 621]
    ]);
    assert_eq!(up.rows("charges", 6, &["click_id", "seq", "total"]), ledger);
    assert_eq!(up.rows("cutoffs", 1, &["budget", "seq", "total"]), json!([[500, 5, 515]]));
    assert_eq!(up.rows("unbilled", 1, &["click_id", "reason"]), json!([["c2", "duplicate"]]));
    assert_eq!(up.rows("clicks", 7, &[]).as_array().unwrap().len(), 7);
}

#[test]
fn every_kept_folder_opens_and_goes_on_billing_where_it_was() {
    if is_freezing() {
        keep_a_folder_of_the_newest_format();
    }
    for format in released_formats() {
        let dir = tempfile::tempdir().unwrap();
        unpack(format, dir.path());
        go_on_billing(&Up::start(dir.path(), Command::new(TAGLINE)));
    }
}

fn keep_a_folder_of_the_newest_format() {
    let (archive, home) = (path_of(FORMAT, "tar.gz"), tempfile::tempdir().unwrap());
    assert!(!archive.exists(), "format {FORMAT} is frozen already");
    let [dir, library, shift] = ["cluster", "clock.so", "shift"].map(|name| home.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/control/shifted_clock.c");
    succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    fs::write(&shift, (-YEAR_S).to_ne_bytes()).unwrap();
    let mut command = Command::new(TAGLINE);
    command.env("LD_PRELOAD", &library).env("CLOCK_SHIFT_FILE", &shift);
    bill_for_a_while(&Up::start(&dir, command));
    keep(FORMAT, &dir);
}

pub fn unpack(format: u32, dir: &Path) {
    fs::create_dir_all(dir).unwrap();
    succeed(Command::new("tar").arg("-xzf").arg(path_of(format, "tar.gz")).arg("-C").arg(dir));
}

pub fn keep(format: u32, dir: &Path) {
    let archive = path_of(format, "tar.gz");
    let mut tar = Command::new("tar");
    tar.args(["--sparse", "--owner=0", "--group=0", "--numeric-owner", "-czf"]).arg(&archive);
    succeed(tar.arg("-C").arg(dir).args(["cluster.json", "node-1", "node-2", "node-3"]));
    println!("kept {}, {} bytes", archive.display(), fs::metadata(&archive).unwrap().len());
}
