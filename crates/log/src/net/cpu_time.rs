//! How much CPU the machine has to spare, by the kernel's counts.

use std::sync::LazyLock;
use std::time::Duration;

/// On a machine with more cores than this, a thread seldom waits long for one.
const SMALL_MACHINE_CORES: usize = 2;
/// Such a machine is short of CPU while it has less than this share to spare.
const BUSY_SPARE_SHARE: f64 = 0.3;

/// The machine's CPU time so far, in the kernel's ticks.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTime {
    /// When nothing wanted to run.
    pub idle: u64,
    /// When something did, and the host of a virtual machine ran something else.
    pub withheld: u64,
    /// All of it.
    pub total: u64,
}

impl CpuTime {
    /// The least time between two readings that are compared. The kernel counts in steps of 10 ms.
    pub const PERIOD: Duration = Duration::from_millis(300);

    /// The present counts, unless the kernel does not tell.
    pub fn read() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        let fields = text.lines().next()?.split_whitespace().skip(1).take(8);
        let ticks = Vec::from_iter(fields.map_while(|field| field.parse::<u64>().ok()));
        let [_user, _nice, _system, idle, disk_wait, _irq, _softirq, withheld] = ticks[..] else {
            return None;
        };
        Some(Self { idle: idle + disk_wait, withheld, total: ticks.iter().sum() })
    }

    /// The share of the time since `before` that could have been used for more work. A host that is
    /// withholding time would hardly have granted all that seems idle, so as much again is taken off.
    pub fn spare_share_since(self, before: Self) -> f64 {
        let withheld = self.withheld.saturating_sub(before.withheld);
        let spare = self.idle.saturating_sub(before.idle).saturating_sub(withheld);
        spare as f64 / self.total.saturating_sub(before.total).max(1) as f64
    }

    /// Whether the machine is small, and has had next to no CPU to spare since `before`. Its processes then
    /// delay each other, and would do so on any machine like it to which their work was moved.
    pub fn is_small_and_full_since(self, before: Self) -> bool {
        static IS_SMALL: LazyLock<bool> = LazyLock::new(|| {
            std::thread::available_parallelism().map_or(1, usize::from) <= SMALL_MACHINE_CORES
        });
        *IS_SMALL && self.spare_share_since(before) < BUSY_SPARE_SHARE
    }

    /// How much of the time that was asked for since `before` the host has withheld. A machine counts as
    /// asking for at least a quarter of its cores, since a nearly idle one is mostly kept from waking up.
    pub fn withheld_percent_since(self, before: Self) -> u16 {
        let total = self.total.saturating_sub(before.total);
        let asked = total.saturating_sub(self.idle.saturating_sub(before.idle)).max(total / 4);
        (100 * self.withheld.saturating_sub(before.withheld).min(asked) / asked.max(1)) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withheld_time_counts_against_what_was_asked_for_unless_that_is_little() {
        let percent = |idle, withheld| {
            CpuTime { idle, withheld, total: 800 }.withheld_percent_since(CpuTime::default())
        };
        assert_eq!([percent(340, 230), percent(0, 230), percent(780, 10)], [50, 28, 5]);
        assert_eq!(CpuTime::default().withheld_percent_since(CpuTime::default()), 0);
    }
}
