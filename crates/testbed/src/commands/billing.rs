//! `tagline bench billing`: the contract's load and its figures, with every output checked.

use std::net::ToSocketAddrs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use humantime::parse_duration;

use super::setup::{Setup, follow, fresh_seed, named_process, settle_disk, watch};
use crate::cluster::Process;
use crate::kafka::Directory;
use crate::load::{Load, Mess, Params};
use crate::run::{Lingers, LoadRun, Plan, Share, thousands};
use crate::stream::Stream;

/// Drives the billing job through Kafka clients, times it, and checks every output.
#[derive(Debug, clap::Args)]
#[command(
    mut_arg("shards", left_to("tagline up")),
    mut_arg("workers", left_to("tagline up")),
    mut_arg("input_retention", left_to("tagline job start"))
)]
pub struct BenchBilling {
    /// Use this cluster, and start none. It may be any Kafka cluster with a billing job on empty
    /// streams; on a Tagline cluster that has no such job, one is started
    #[arg(long, value_name = "HOST:PORT")]
    cluster: Option<String>,
    /// Secure the cluster that is started: TLS on every connection, and clients that log in
    #[arg(long, conflicts_with = "cluster")]
    secure: bool,
    /// Events a second
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(100..))]
    rate: u64,
    /// How long to send
    #[arg(long, default_value_t = 75, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Go on sending after that until standard input ends, for an hour at most
    #[arg(long, hide = true, conflicts_with = "share")]
    until_eof: bool,
    /// Seconds left out of the latency figures; at most half the run
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    warmup: u64,
    /// Decides every event [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// The job's attribution [default: 1m if the job is started here, and otherwise 10m]
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    attribution: Option<Duration>,
    /// The job's grace, which may be auto [default: 10s if the job is started here, and otherwise auto]
    #[arg(long, value_parser = grace, value_name = "TIME")]
    grace: Option<(Duration, bool)>,
    /// The job's skew
    #[arg(long, default_value = "5s", value_parser = parse_duration, value_name = "TIME")]
    skew: Duration,
    /// The job's lateness
    #[arg(long, default_value = "5s", value_parser = parse_duration, value_name = "TIME")]
    lateness: Duration,
    /// Also measure this process's CPU and memory, under a name; may be repeated
    #[arg(long, value_parser = named_process, value_name = "NAME=PID")]
    watch: Vec<(String, Process)>,
    /// At the end, read all streams again, and compare them with what was sent and read
    #[arg(long)]
    audit: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "The load")]
    mess: Mess,
    #[command(flatten)]
    lingers: Lingers,
    /// Send as a fleet: N producers of each stream of events, each writing to every partition
    /// [default: one producer for each partition]
    // The order of a partition's records is then unknown, and these options depend on it.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    #[arg(conflicts_with_all = ["late", "garbage", "audit", "share", "mixed_producers"])]
    producers: Option<u32>,
    /// Spread the run over N + 1 processes with equal options: 0/N judges all of it, and 1/N to N/N
    /// send. Start the job first. Latency is only as exact as their clocks agree
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "seed", "start_at"])]
    #[arg(conflicts_with = "mixed_producers")]
    share: Option<Share>,
    /// When the processes of a spread run start, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", requires = "share")]
    start_at: Option<u64>,
    /// Have shares 1 to N read the outputs too, as a consumer group would, and relay them to
    /// share 0, which listens here
    #[arg(long, value_name = "HOST:PORT", requires = "share")]
    relay: Option<String>,
    #[command(flatten)]
    setup: Setup,
}

/// The grace that is promised, and whether it is `auto`.
fn grace(text: &str) -> Result<(Duration, bool), humantime::DurationError> {
    match text {
        "auto" => Ok((Params::DEFAULT.grace, true)),
        _ => Ok((parse_duration(text)?, false)),
    }
}

impl BenchBilling {
    /// Runs the benchmark and prints its report.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        if self.cluster.is_none() {
            settle_disk(Duration::from_secs(self.seconds))?;
        }
        let ((cli, _own), login) = if self.secure {
            let (cli, own, login) = self.setup.secured(tagline)?;
            ((cli, Some(own)), Some(login))
        } else {
            (self.setup.cluster(tagline, self.cluster.as_deref())?, None)
        };
        let bids = Stream::Bids.name();
        let has_job = self.share.is_some()
            || Directory::open_as(login.clone(), cli.address(), [bids].into_iter())?
                .partitions(bids)
                .is_some();
        let usual = if has_job { Params::DEFAULT } else { Params::BENCHMARK };
        let (grace, is_grace_auto) = self.grace.unwrap_or((usual.grace, usual.is_grace_auto));
        let load = Load {
            rate: self.rate,
            duration: Duration::from_secs(self.seconds + if self.until_eof { 3600 } else { 0 }),
            seed: self.seed.unwrap_or_else(fresh_seed),
            params: Params {
                attribution: self.attribution.unwrap_or(usual.attribution),
                grace,
                is_grace_auto,
                skew: self.skew,
                lateness: self.lateness,
            },
            mess: self.mess,
        };
        if !has_job {
            self.setup.start_billing(&cli, &load)?;
        }
        // A cluster that is not Tagline's has no status, and one elsewhere has no pids of use.
        let is_measurable =
            self.watch.is_empty() && self.share.is_none() && is_local(cli.address());
        let status = is_measurable.then(|| cli.status().ok()).flatten();

        let start = self.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        let plan = Plan {
            lingers: self.lingers,
            producers: self.producers,
            login,
            warmup: Duration::from_secs(self.warmup),
            spread: self.share.zip(start),
            relay: self.relay,
            audits: self.audit,
            output_retention: None,
            load: load.clone(),
        };
        let mut trial = LoadRun::start(cli.address(), plan)?;
        status.iter().for_each(|status| watch(&trial, status));
        self.watch.iter().for_each(|(name, process)| trial.watch(name, *process));
        if self.until_eof {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
            ensure!(trial.now() < load.duration, "the load ended before standard input did");
            trial.wind_down(Duration::from_secs(self.seconds));
        }
        follow(&trial, load.duration);
        let report = trial.finish();

        if self.share.is_some_and(|share| !share.judges()) {
            report.violations.examples.iter().for_each(|violation| eprintln!("{violation}"));
            let count = report.timeline.iter().map(|it| it.sample.acknowledged).sum();
            eprintln!("sent about {} records; the verdict is share 0's", thousands(count));
        } else if self.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{}\n\n{report}", report.timeline());
        }
        Ok(report.correct)
    }
}

/// Takes away an option's default, so that the product's own applies.
fn left_to(command: &str) -> impl FnOnce(clap::Arg) -> clap::Arg {
    move |option| {
        let help = option.get_help().map(ToString::to_string).unwrap_or_default();
        option.default_value(None).help(format!("{help} [default: that of `{command}`]"))
    }
}

fn is_local(bootstrap: &str) -> bool {
    let mut addresses = bootstrap.split(',').flat_map(str::to_socket_addrs).flatten();
    addresses.all(|address| address.ip().is_loopback())
}
