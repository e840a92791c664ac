//! Runs many seeds side by side, or replays one.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use tagline_controller::default_shards;
use tagline_sim::{
    Bug, Coverage, LargeCluster, NoisyHosts, PacketCost, SeededRun, Subject, Verbosity,
};

/// Runs Tagline's cores under seeded faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// What to run.
    #[arg(value_enum, default_value_t)]
    subject: Subject,
    /// The first seed. A fresh one if left out.
    #[arg(long)]
    seed: Option<u64>,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at a time. One for each core if left out.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// What to print of each run.
    #[arg(long, value_enum, default_value_t)]
    show: Verbosity,
    /// Plant a bug, to see it found.
    #[arg(long, value_enum)]
    bug: Option<Bug>,
    /// Instead, run the job under the real controller on clusters with so many workers, and count
    /// each process's messages.
    #[arg(long, value_delimiter = ',', value_name = "N,..")]
    #[arg(value_parser = clap::value_parser!(u32).range(10..=5000))]
    crowd: Vec<u32>,
    /// Instead, put the job under load on so many machines, and count and charge for their packets.
    #[arg(long, value_delimiter = ',', value_name = "N,..")]
    #[arg(value_parser = clap::value_parser!(u32).range(3..=2000))]
    machines: Vec<u32>,
    /// With --machines: data shards. As many as a new cluster gets, if left out.
    #[arg(long)]
    shards: Option<u16>,
    /// With --machines: the events a second for each, of which one in 50 is a click.
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// With --machines: what a packet costs at each end, in microseconds.
    #[arg(long, default_value_t = 50)]
    packet_us: u64,
    /// With --machines: for how many milliseconds the load is measured.
    #[arg(long, default_value_t = 1000)]
    length_ms: u64,
    /// With --machines: cut the power of one rack of eight as the measuring begins.
    #[arg(long)]
    lose_rack: bool,
    /// Instead, run the job for so many seconds on twelve machines whose hosts are busy, and count what changes hands.
    #[arg(long, value_name = "SECONDS")]
    noisy_hosts: Option<u64>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let first = args.seed.unwrap_or_else(|| u64::from(rand::random::<u32>()) << 16);
    if !args.crowd.is_empty() {
        return count_crowds(&args.crowd, first);
    } else if !args.machines.is_empty() {
        return count_packets(&args, first);
    } else if let Some(seconds) = args.noisy_hosts {
        return count_churn(NoisyHosts { length: Duration::from_secs(seconds), seed: first });
    }
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    println!("running {} seeds from {first}", args.count);

    let (started, taken, (results, outcomes)) =
        (Instant::now(), AtomicU64::new(0), mpsc::channel());
    let (mut coverage, mut failed) = (Coverage::default(), Vec::new());
    thread::scope(|scope| {
        for results in vec![results; threads] {
            let turns = std::iter::repeat_with(|| taken.fetch_add(1, Ordering::Relaxed));
            let seeds =
                turns.take_while(|&nth| nth < args.count).map(|nth| first.wrapping_add(nth));
            let run = |seed| {
                (
                    seed,
                    SeededRun { seed, subject: args.subject, bug: args.bug, verbosity: args.show }
                        .run(),
                )
            };
            scope.spawn(move || seeds.map(run).try_for_each(|it| results.send(it).ok()));
        }
        for (seed, outcome) in outcomes {
            outcome.breaches.iter().for_each(|breach| println!("seed {seed} FAILED {breach}"));
            failed.extend(outcome.breaches.first().map(|_| seed));
            coverage.merge(&outcome.coverage);
        }
    });

    print!("{coverage}");
    println!("{} of {} seeds failed, in {:.1?}", failed.len(), args.count, started.elapsed());
    let Some(seed) = failed.iter().min() else { return ExitCode::SUCCESS };
    let subject = args.subject.to_possible_value().expect("no subject is hidden");
    let subject = subject.get_name();
    println!("replay: cargo run --release -p tagline-sim -- {subject} --seed {seed} --show story");
    ExitCode::FAILURE
}

fn count_crowds(sizes: &[u32], seed: u64) -> ExitCode {
    for &workers in sizes {
        match (LargeCluster { workers, seed }).run() {
            Ok(needs) => println!("{workers} workers, seed {seed}: {needs}"),
            Err(breach) => {
                println!("{workers} workers, seed {seed} FAILED {breach}");
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}

fn count_churn(hosts: NoisyHosts) -> ExitCode {
    let outcome = hosts.run();
    match &outcome {
        Ok(churn) => println!("seed {}: {churn:?}", hosts.seed),
        Err(breach) => println!("seed {} FAILED {breach}", hosts.seed),
    }
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn count_packets(args: &Args, seed: u64) -> ExitCode {
    for &machines in &args.machines {
        let shards = args.shards.unwrap_or(default_shards(machines as usize));
        let fleet = PacketCost {
            machines,
            shards,
            events_per_machine: args.rate,
            packet_time: Duration::from_micros(args.packet_us),
            length: Duration::from_millis(args.length_ms),
            loses_rack: args.lose_rack,
            seed,
        };
        match fleet.run() {
            Ok(report) => println!("{machines} machines, {shards} shards, seed {seed}: {report}"),
            Err(breach) => {
                println!("{machines} machines, {shards} shards, seed {seed} FAILED {breach}");
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}
