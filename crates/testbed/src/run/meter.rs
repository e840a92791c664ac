//! Once a second: what was acknowledged, and the CPU and memory of each group of processes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use serde::Serialize;

use super::Shared;
use crate::cluster::Process;

#[derive(Default)]
pub(super) struct Meter {
    /// Each process's group, and its CPU time when last seen.
    processes: BTreeMap<Process, (String, Duration)>,
    pub samples: Vec<Sample>,
}

/// One second of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Sample {
    /// Input records, heartbeats and budgets among them.
    pub acknowledged: u64,
    /// The most that a sender was behind its script. It counts toward latency.
    pub behind_ms: f64,
    pub resources: BTreeMap<String, Resources>,
}

/// What a group of processes uses.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Resources {
    pub cores: f64,
    pub resident_bytes: u64,
}

impl Meter {
    pub fn watch(&mut self, group: &str, process: Process) {
        if let Some(usage) = process.usage() {
            self.processes.entry(process).or_insert((group.into(), usage.cpu));
        }
    }

    fn measure(&mut self) -> BTreeMap<String, Resources> {
        let mut groups = BTreeMap::<_, Resources>::new();
        self.processes.retain(|process, (group, cpu)| {
            let Some(usage) = process.usage() else { return false };
            let group = groups.entry(group.clone()).or_default();
            group.cores +=
                usage.cpu.saturating_sub(std::mem::replace(cpu, usage.cpu)).as_secs_f64();
            group.resident_bytes += usage.resident_bytes;
            true
        });
        groups
    }
}

pub(super) fn run(shared: &Shared) {
    let mut next = Duration::from_secs(1);
    while !shared.is_stopped() {
        thread::sleep(next.saturating_sub(shared.now()).min(Duration::from_millis(100)));
        if shared.now() >= next {
            next += Duration::from_secs(1);
            let acknowledged = shared.acknowledged.swap(0, Ordering::Relaxed);
            let behind_ms = shared.behind_micros.swap(0, Ordering::Relaxed) as f64 / 1e3;
            let mut meter = shared.meter.lock();
            let resources = meter.measure();
            meter.samples.push(Sample { acknowledged, behind_ms, resources });
        }
    }
}
