//! `tagline chaos`: billing under load and faults, with what clients saw judged against P1-P6.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::HumanBytes;

use super::setup::{Setup, cores, fresh_seed, group};
use crate::chaos::{Fault, ProxiedCluster, Schedule, Step};
use crate::cluster::{Role, Status};
use crate::load::{Load, Mess, Params};
use crate::oracle::Rule;
use crate::run::{LoadRun, Plan, Report};
use crate::stream::Stream;

/// How long a charge may wait beside a cut link.
const CUT_LINK_WAIT_MS: f64 = 2000.0;
const MINUTE: Duration = Duration::from_secs(60);

/// Runs billing while processes, network and disks fail, and checks every promise.
#[derive(Debug, clap::Args)]
pub struct Chaos {
    /// How long load and faults go on. Every kind of fault comes in about 90 s
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u64).range(5..))]
    seconds: u64,
    /// Decides the load and the faults [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Events a second [default: 2,500 for each core, up to 20,000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..))]
    rate: Option<u64>,
    /// Standbys of each task [default: 1 if the seed is odd, and otherwise 0]
    #[arg(long, value_name = "N")]
    standbys: Option<u32>,
    /// In place of random faults, make each kind of zombie in turn. The log must refuse each, and
    /// no charge may wait for one
    #[arg(long, conflicts_with = "seconds")]
    zombies: bool,
    /// Only hang task threads, and restart log nodes beside a dead one. Every task must run again
    /// while each lasts
    #[arg(long, conflicts_with_all = ["seconds", "zombies", "planned", "grow"])]
    healing: bool,
    /// Only cut one link between two machines, and then two. No charge may wait over 2 s
    #[arg(long, conflicts_with_all = ["seconds", "zombies", "healing", "planned", "sick", "grow"])]
    links: bool,
    /// Keep the outputs only this long, such as 2m, so that a long run's disk can level off. Each
    /// is then read again halfway through that time
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    output_retention: Option<Duration>,
    /// Restart and drain processes and upgrade the job, amid kills, pauses and partitions
    #[arg(long, conflicts_with = "zombies")]
    planned: bool,
    /// Slow and stall disks, lose packets and cut clients off, amid kills, pauses and partitions.
    /// It needs a C compiler
    #[arg(long, conflicts_with_all = ["zombies", "planned"])]
    sick: bool,
    /// Also add shards, and move partitions and tasks between shards, a few times a second
    #[arg(long, conflicts_with = "zombies")]
    grow: bool,
    /// Start with an older release, restart each process in turn with this one, and finish that upgrade
    #[arg(long, conflicts_with_all = ["zombies", "healing", "links", "planned", "grow"])]
    upgrade: bool,
    /// With --upgrade: the release to start with [default: this one, without its newest format]
    #[arg(long, value_name = "PROGRAM", requires = "upgrade")]
    old_release: Option<std::path::PathBuf>,
    /// Also rescale the job, up or down, again and again
    #[arg(long, conflicts_with_all = ["zombies", "healing", "links"])]
    rescale: bool,
    /// Also send adjustments, and cancel some budgets
    #[arg(long, conflicts_with = "upgrade")]
    adjustments: bool,
    /// Also write the report, with its timeline of latency, CPU and memory, to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<std::path::PathBuf>,
}

/// Each promise, and the rules that would show it broken.
const PROMISES: [(&str, &[Rule]); 6] = [
    (
        "P1 each event counts exactly once",
        &[Rule::Outcome, Rule::Ledger, Rule::Cutoff, Rule::Window, Rule::Reject, Rule::Format],
    ),
    ("P2 what is acknowledged is kept", &[Rule::Durability]),
    ("P3 readers see only what is committed, in order", &[Rule::Order, Rule::Permanence]),
    ("P4 a replaced instance is never heard", &[Rule::Fencing, Rule::Outcome, Rule::Order]),
    ("P5 faults delay results, and nothing worse", &[Rule::Recovery, Rule::Outcome, Rule::Window]),
    ("P6 an old or empty disk misleads nobody", &[Rule::Durability, Rule::Permanence]),
];

impl Chaos {
    /// Prints the schedule, carries it out, and prints the verdict.
    pub fn run(self, tagline: &Path) -> Result<bool> {
        let seed = self.seed.unwrap_or_else(fresh_seed);
        let standbys = self.standbys.unwrap_or((seed % 2) as u32);
        let setup = Setup {
            log_nodes: 4,
            shards: Some(3),
            workers: Some(5),
            tasks: 24,
            standbys,
            ..Setup::small()
        };
        let mut layout = setup.layout();
        // Soon enough that the longest faults get a node's replicas moved to the spare.
        layout.arguments.extend(["--heal-after", "4s"].map(String::from));
        let mut duration = Duration::from_secs(self.seconds);
        let mut schedule = Schedule::random(seed, duration, &layout);
        if self.zombies {
            (schedule, duration) = Schedule::zombies(seed);
        } else if self.healing {
            (schedule, duration) = Schedule::healing(seed);
        } else if self.links {
            (schedule, duration) = Schedule::links(seed);
        } else if self.planned {
            schedule = Schedule::planned(seed, duration, &layout);
        } else if self.sick {
            schedule = Schedule::sick(seed, duration, &layout);
        }
        let load = Load {
            rate: self.rate.unwrap_or((2_500 * cores()).min(20_000)),
            duration,
            seed,
            // The producers' delays and clocks go well beyond what the watermarks allow for.
            params: Params {
                attribution: Duration::from_secs(15),
                skew: Duration::from_secs(1),
                lateness: Duration::from_secs(2),
                ..Params::BENCHMARK
            },
            mess: Mess {
                mixed_producers: true,
                adjustments: if self.adjustments { 0.1 } else { 0.0 },
                ..Mess::SOME
            },
        };
        println!(
            "Seed {seed}, {} events/s, {standbys} standbys. The schedule:\n{schedule}",
            load.rate
        );

        let (stage, releases) = match self.upgrade {
            true => {
                ProxiedCluster::start_before_upgrade(self.old_release.as_deref(), tagline, layout)
                    .map(|(stage, releases)| (stage, Some(releases)))?
            }
            false => (ProxiedCluster::start(tagline, layout)?, None),
        };
        let stage = if self.sick { stage.with_slow_disks()? } else { stage };
        setup.start_billing(stage.cli(), &load)?;
        let output_retention = self.output_retention;
        if let Some(retention) = output_retention.map(|it| format!("{}ms", it.as_millis())) {
            for output in Stream::OUTPUTS.map(Stream::name) {
                stage.cli().run(&["stream", "alter", output, "--retention", &retention])?;
            }
        }
        let plan = Plan { audits: true, output_retention, ..Plan::new(load) };
        let mut trial = LoadRun::start(stage.cli().address(), plan)?;
        let run = Run {
            stage: &stage,
            trial: &trial,
            strict: self.zombies || self.links,
            faults: 0.into(),
        };
        thread::scope(|scope| {
            if self.grow {
                scope.spawn(|| run.grow(seed));
            }
            if let Some(releases) = &releases {
                let tell = |what: &str| println!("{:7.2} s  {what}", trial.now().as_secs_f64());
                let run = &run;
                scope.spawn(move || {
                    run.or_object(run.stage.upgrade_all(releases, (seed, duration / 2), tell))
                });
            }
            if self.rescale {
                scope.spawn(|| run.rescale(seed, setup.tasks));
            }
            run.play(&schedule);
        });
        let faults = run.faults.into_inner();
        let report = trial.finish();

        println!("\n{report}\n");
        let refused = stage.cli().status().map_or(0, |status| status.fenced_appends());
        println!(
            "{faults} faults; the log refused {refused} appends and fences of replaced instances"
        );
        print_promises(&report);
        if let Some(path) = &self.report {
            std::fs::write(path, serde_json::to_vec(&report)?)?;
        }
        if !report.correct {
            println!(
                "The seed was {seed}. The processes' logs are in {}",
                stage.save_logs()?.display()
            );
            return Ok(false);
        }
        ensure!(faults > 0, "the run proves nothing, as it made no fault; give it more --seconds");
        ensure!(!stage.has_partitioned_in_vain(), "no partition held back any traffic");
        Ok(true)
    }
}

struct Run<'a> {
    stage: &'a ProxiedCluster,
    trial: &'a LoadRun,
    /// Whether faults come one at a time, so that what each must cause can be demanded.
    strict: bool,
    faults: AtomicU64,
}

impl Run<'_> {
    /// Returns once the cluster has healed, or has had its chance to.
    fn play(&self, schedule: &Schedule) {
        thread::scope(|scope| {
            let follow = |track| scope.spawn(move || self.or_object(self.follow(track)));
            let tracks: Vec<_> = schedule.tracks.iter().map(|track| follow(track)).collect();
            let mut weigh_at = MINUTE;
            while self.trial.is_sending() || !tracks.iter().all(|track| track.is_finished()) {
                self.or_object(self.tend());
                if self.trial.now() > weigh_at {
                    weigh_at += MINUTE;
                    self.weigh();
                }
                thread::sleep(Duration::from_millis(200));
            }
        });
        // The last step may have been a restart, whose process has yet to be started again.
        self.or_object(self.tend());
        self.or_object(self.stage.wait_for_everything());
        self.or_object(self.tend());
    }

    fn grow(&self, seed: u64) {
        let tell = |command: &str| println!("{:7.2} s  {command}", self.trial.now().as_secs_f64());
        self.or_object(self.stage.grow(seed, || self.trial.is_sending(), tell));
    }

    fn rescale(&self, seed: u64, tasks: u32) {
        let tell = |outcome: &str| println!("{:7.2} s  {outcome}", self.trial.now().as_secs_f64());
        self.or_object(self.stage.rescale(seed, tasks, || self.trial.is_sending(), tell));
    }

    fn follow(&self, track: &[Step]) -> Result<()> {
        for step in track {
            self.trial.sleep_until(step.at);
            if !self.trial.is_sending() {
                ensure!(!self.strict, "the run ended before it could {}", step.fault);
                break;
            }
            match step.fault {
                Fault::CutLinks(_) => self.demand_prompt_charges(step),
                _ if self.strict => self.demand_refusal(step),
                _ => self.perform(step),
            }?;
        }
        Ok(())
    }

    fn perform(&self, step: &Step) -> Result<()> {
        let announce =
            |whom| println!("{:7.2} s  {}: {whom}", self.trial.now().as_secs_f64(), step.fault);
        self.faults.fetch_add(1, Ordering::Relaxed);
        self.stage
            .perform(step, &announce)
            .map_err(|it| it.context(format!("about to {}", step.fault)))
    }

    fn demand_prompt_charges(&self, step: &Step) -> Result<()> {
        self.stage.wait_for_everything()?;
        let start = self.trial.now().as_secs();
        self.perform(step)?;
        let waits = self.trial.oracle().timings.charges.summary(start..self.trial.now().as_secs());
        println!("           no charge took over {:.0} ms", waits.max_ms);
        ensure!(waits.max_ms <= CUT_LINK_WAIT_MS, "charges waited on: {}", step.fault);
        Ok(())
    }

    fn demand_refusal(&self, step: &Step) -> Result<()> {
        let before = self.stage.wait_for_everything()?.fenced_appends();
        let start = self.trial.now().as_secs();
        self.perform(step)?;
        let has_refused = |status: &Status| status.fenced_appends() > before;
        let after =
            self.stage.cli().wait_until("the log refuses a zombie", step.lasts, has_refused);
        let refused = after.map_or(0, |status| status.fenced_appends() - before);

        // Whatever waited for a zombie is read only after it wakes, so give that time to show.
        thread::sleep(Duration::from_secs(1));
        let mut oracle = self.trial.oracle();
        let waited_ms = oracle.timings.charges.summary(start..self.trial.now().as_secs()).max_ms;
        println!("           the log refused {refused}; no charge took over {waited_ms:.0} ms");
        if refused == 0 {
            oracle.findings.add(Rule::Fencing, format!("nothing was refused on: {}", step.fault));
        }
        if waited_ms >= step.lasts.as_secs_f64() * 1e3 * 0.8 {
            oracle.findings.add(Rule::Fencing, format!("charges waited on: {}", step.fault));
        }
        Ok(())
    }

    /// Keeps every process measured and alive. None should end unless it is killed.
    fn tend(&self) -> Result<()> {
        self.stage.living().into_iter().for_each(|(role, it)| self.trial.watch(group(role), it));
        let fallen = self.stage.revive_the_fallen()?;
        ensure!(fallen.is_empty(), "{} ended without being killed", fallen.join(" and "));
        Ok(())
    }

    /// Prints what the cluster takes up, which a long run should show levelling off.
    fn weigh(&self) {
        let resident = |wanted| {
            let living = self.stage.living().into_iter().filter(|&(role, _)| role == wanted);
            HumanBytes(living.filter_map(|(_, it)| it.usage()).map(|it| it.resident_bytes).sum())
        };
        let (log, workers) = (resident(Role::Log), resident(Role::Worker));
        let (now, disk) = (self.trial.now().as_secs_f64(), HumanBytes(self.stage.disk_bytes()));
        println!(
            "{now:7.2} s  (the log has {disk} on disk and {log} in memory; workers {workers})"
        );
    }

    fn or_object<T>(&self, outcome: Result<T>) {
        if let Err(error) = outcome {
            let what = format!("at {:.2} s, {error:#}", self.trial.now().as_secs_f64());
            println!("  FAILED   {what}");
            self.trial.oracle().findings.add(Rule::Recovery, what);
        }
    }
}

fn print_promises(report: &Report) {
    for (promise, rules) in PROMISES {
        let is_kept = rules.iter().all(|&rule| report.violations.of(rule).next().is_none());
        println!("{promise:50}{}", if is_kept && report.complete { "kept" } else { "NOT SHOWN" });
    }
}
