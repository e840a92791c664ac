//! One run of the billing load against anything that speaks Kafka, with every output judged.
//!
//! A [`LoadRun`] runs on threads of its own, so its owner is free to watch it or to cause faults.

mod history;
mod judge;
mod meter;
mod mixed_sender;
mod readers;
mod report;
mod sender;

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};

use self::history::History;
use self::meter::Meter;
use self::mixed_sender::MixedSender;
pub(crate) use self::report::{Report, thousands};
use self::sender::Sender;
pub(crate) use self::sender::{Lingers, Share};
use crate::cluster::Process;
use crate::kafka::{self, Consumer, Directory, Edge, Login};
use crate::load::{Load, Script};
use crate::oracle::{Oracle, Rule};
use crate::stream::Stream;

/// Time for connections to open before the first event is due.
const RUN_UP: Duration = Duration::from_millis(300);
/// How long the oracle goes on listening once it has all that it is owed.
const EPILOGUE: Duration = Duration::from_secs(1);
/// How long it waits for the rest, when nothing at all is coming.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long after the load it waits at most for unmatched clicks to outlive `grace`.
const LONGEST_SETTLING: Duration = Duration::from_secs(100);

/// What a trial is to do.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub load: Load,
    pub lingers: Lingers,
    /// How many producers of each stream of events write to every partition. With none, each
    /// partition has one producer.
    pub producers: Option<u32>,
    /// How to get in, if the cluster is secured.
    pub login: Option<Login>,
    /// Left out of the latency figures, though not out of the verdict.
    pub warmup: Duration,
    /// This process's part, and the start that all parts have agreed on, if there are several.
    pub spread: Option<(Share, SystemTime)>,
    /// Where the judge listens, if it is the senders of a spread run that read the outputs.
    pub relay: Option<String>,
    /// Whether to read all streams again at the end, and compare them with what was sent and read.
    pub audits: bool,
    /// How long the outputs are kept, if that may end before the audit.
    pub output_retention: Option<Duration>,
}

impl Plan {
    pub fn new(load: Load) -> Self {
        Self {
            load,
            lingers: Lingers::default(),
            producers: None,
            login: None,
            warmup: Duration::ZERO,
            spread: None,
            relay: None,
            audits: false,
            output_retention: None,
        }
    }

    /// Whether a stream is sent by mixed producers.
    fn mixes(&self, stream: Stream) -> bool {
        self.load.mess.mixed_producers && stream.has_events()
    }

    fn judges(&self) -> bool {
        self.spread.is_none_or(|(share, _)| share.judges())
    }
}

/// A run in progress. Dropping it stops its threads.
pub(crate) struct LoadRun {
    shared: Arc<Shared>,
    directory: Directory,
    consumers: Vec<Arc<Consumer>>,
    /// The other processes that read for this one.
    readers: Vec<TcpStream>,
    senders: Vec<JoinHandle<Result<()>>>,
    /// Relays what this process reads for another.
    relay: Option<JoinHandle<()>>,
    others: Vec<JoinHandle<()>>,
}

/// What a trial's threads have in common.
struct Shared {
    plan: Plan,
    /// As it is before the first beat.
    script: Script,
    start: Instant,
    /// When the load ends. It is only ever moved to the future, so whoever reads the clock and then
    /// this may play the script up to that reading.
    end: Mutex<Duration>,
    stop: AtomicBool,
    acknowledged: AtomicU64,
    /// The most that a sender has been behind its script since the meter last looked.
    behind_micros: AtomicU64,
    oracle: Mutex<Oracle>,
    history: Mutex<History>,
    meter: Mutex<Meter>,
}

impl Shared {
    fn now(&self) -> Duration {
        self.start.elapsed()
    }

    fn sleep_until(&self, time: Duration) {
        thread::sleep((self.start + time).saturating_duration_since(Instant::now()));
    }

    fn end(&self) -> Duration {
        *self.end.lock()
    }

    fn is_stopped(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }
}

impl LoadRun {
    /// Starts sending to the brokers at `bootstrap`, where the job must be running on empty
    /// streams.
    pub fn start(bootstrap: &str, plan: Plan) -> Result<Self> {
        let directory = Directory::open_as(
            plan.login.clone(),
            bootstrap,
            plan.load.streams().map(Stream::name),
        )?;
        for stream in plan.load.streams() {
            let ends = kafka::offsets(&directory, stream.name(), Edge::Latest)?;
            ensure!(
                ends.iter().all(|&end| end == 0),
                "{stream} has records already. The oracle must know the job's whole input, so it \
                 needs a job on new streams"
            );
        }
        let partitions = |stream: Stream| directory.partitions(stream.name()).unwrap_or(0);
        ensure!(
            partitions(Stream::Impressions) == partitions(Stream::Clicks),
            "impressions and clicks must have the same number of partitions"
        );
        let senders = Sender::all(&plan, &directory)?;
        let open = |it| Ok((it, MixedSender::open(&directory, it, plan.lingers.of(it))?));
        let mixed = Stream::INPUTS.into_iter().filter(|&stream| plan.mixes(stream)).map(open);
        let mixed = mixed.collect::<Result<Vec<_>>>()?;

        let wanted = plan.spread.map_or(SystemTime::now() + RUN_UP, |(_, start)| start);
        let start_ms = wanted.duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let wait = (UNIX_EPOCH + Duration::from_millis(start_ms)).duration_since(SystemTime::now());
        let start = Instant::now() + wait.context("the time to start at has passed")?;
        let script =
            Script::new(plan.load.clone(), Stream::INPUTS.map(partitions), start_ms as i64);
        let script = plan.producers.into_iter().fold(script, Script::with_producers);
        let shared = Arc::new(Shared {
            oracle: Mutex::new(Oracle::new(&script)),
            history: Mutex::default(),
            meter: Mutex::default(),
            end: Mutex::new(plan.load.duration),
            plan,
            script,
            start,
            stop: AtomicBool::new(false),
            acknowledged: AtomicU64::new(0),
            behind_micros: AtomicU64::new(0),
        });

        let mut trial = Self {
            shared: shared.clone(),
            directory: directory.clone(),
            consumers: Vec::new(),
            readers: Vec::new(),
            senders: Vec::new(),
            relay: None,
            others: Vec::new(),
        };
        trial.watch("driver", Process::this());
        trial.others.push(trial.spawn("meter", meter::run)?);
        let relay = shared.plan.relay.as_ref().zip(shared.plan.spread);
        if shared.plan.judges() {
            let (outbox, inbox) = mpsc::sync_channel(judge::INBOX_LIMIT);
            match relay {
                None => trial.read_all(&outbox)?,
                Some((at, (share, _))) => trial.lead_readers(at, share.senders, &outbox)?,
            }
            trial.others.push(trial.spawn("judge", move |shared| judge::run(shared, &inbox))?);
        } else if let Some((at, _)) = relay {
            trial.read_for(at)?;
        }
        if let Some(retention) = trial.shared.plan.output_retention {
            let review = move |shared: &Shared| history::review(shared, &directory, retention / 2);
            trial.others.push(trial.spawn("review", review)?);
        }
        for sender in senders {
            trial.senders.push(trial.spawn(sender.stream().name(), move |it| sender.run(it))?);
        }
        for (stream, sender) in mixed {
            trial.senders.push(trial.spawn(stream.name(), move |it| sender.run(it))?);
        }
        Ok(trial)
    }

    /// Counts a process's CPU and memory under `group`, from now on.
    pub fn watch(&self, group: &str, process: Process) {
        self.shared.meter.lock().watch(group, process);
    }

    /// The time since the first event was due.
    pub fn now(&self) -> Duration {
        self.shared.now()
    }

    pub fn sleep_until(&self, time: Duration) {
        self.shared.sleep_until(time);
    }

    /// Whether events are still falling due, and no sender has given up.
    pub fn is_sending(&self) -> bool {
        self.now() < self.shared.end() && !self.shared.is_stopped()
    }

    /// Ends the load sooner than was planned, and says when: a whole second or two after what
    /// has been sent is complete, but not before `earliest`. Only for a load from one machine.
    pub fn wind_down(&self, earliest: Duration) -> Duration {
        let mut end = self.shared.end.lock();
        let complete_at = self.now() + self.shared.script.foresight();
        *end = Duration::from_secs(complete_at.as_secs() + 2).max(earliest).min(*end);
        *end
    }

    /// What has been read so far. Judging waits while this is held.
    pub fn oracle(&self) -> MutexGuard<'_, Oracle> {
        self.shared.oracle.lock()
    }

    /// How many input records were acknowledged in the last whole second.
    pub fn rate(&self) -> u64 {
        self.shared.meter.lock().samples.last().map_or(0, |it| it.acknowledged)
    }

    /// Waits for the rest of the input to be sent and for all its outputs, and gives the verdict.
    pub fn finish(&mut self) -> Report {
        for sender in std::mem::take(&mut self.senders) {
            if let Err(error) = sender.join().expect("senders do not panic") {
                self.oracle().findings.add(Rule::Durability, format!("{error:#}"));
            }
        }
        let sent_at = self.now().max(self.shared.end());
        // Without all of the input, the rest of the output is not owed.
        let is_complete = self.shared.plan.judges() && !self.shared.is_stopped();
        let is_settled = is_complete && self.wait_for_outputs();
        if let Some(relay) = self.relay.take() {
            relay.join().expect("the relay does not panic");
        }
        self.stop();
        let mut audited = 0;
        if is_complete {
            self.oracle().close();
            if self.shared.plan.audits {
                let (history, mut script) =
                    (self.shared.history.lock(), self.shared.script.clone());
                script.end_at(self.shared.end());
                audited = history.audit(&script, &self.directory, &mut self.oracle().findings);
            }
        }
        let troubles =
            self.consumers.iter().filter(|_| !is_settled).filter_map(|it| it.last_trouble());
        Report::new(&self.shared, sent_at, audited, troubles.collect())
    }

    /// Returns whether they all came.
    fn wait_for_outputs(&self) -> bool {
        self.sleep_until(self.shared.end());
        let (mut rows, mut heard_at) = (0, self.now());
        // With a long `grace`, the last unmatched clicks are rightly still held when the run ends.
        let settling = self.shared.plan.load.params.settling_time();
        let owed_at =
            heard_at + if settling > LONGEST_SETTLING { Duration::ZERO } else { settling };
        self.oracle().held_from = owed_at.saturating_sub(settling);
        while !self.oracle().is_settled() {
            let now_rows = self.oracle().rows.sum();
            // After a wrong answer, the accounts may never balance.
            let deadline = match self.oracle().findings.has_wrong_answer() {
                false => owed_at.max(heard_at + PATIENCE),
                true => heard_at + EPILOGUE,
            };
            if now_rows > rows {
                (rows, heard_at) = (now_rows, self.now());
            } else if self.now() > deadline {
                // If a wrong answer has cut the wait short, clicks that are still held are not missing.
                self.oracle().held_from = self.now().min(owed_at).saturating_sub(settling);
                return false;
            }
            thread::sleep(Duration::from_millis(100));
        }
        thread::sleep(EPILOGUE);
        true
    }

    fn stop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
        self.dismiss_readers();
        for thread in self.others.drain(..) {
            thread.join().expect("a trial's threads do not panic");
        }
    }

    fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Shared) -> T + Send + 'static,
    ) -> Result<JoinHandle<T>> {
        let shared = self.shared.clone();
        Ok(thread::Builder::new().name(name.into()).spawn(move || work(&shared))?)
    }
}

impl Drop for LoadRun {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
        self.dismiss_readers();
    }
}
