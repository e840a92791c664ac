//! A later release, whose accounts have one more field. It shows how state evolves, and is what the tests
//! and benchmarks of that roll out. Its outputs are those of version 1.

use serde::{Deserialize, Serialize};
use tagline_stream::{Definition, Either, Out, Time};

use crate::ledger::{self, Charge, Cutoff, Entry};

/// Version 2 of the job. `job state` shows when each advertiser was last charged.
pub const BILLING_2: Definition =
    Definition::new("billing", |job| crate::billing(job, Account::post)).version(2);

#[derive(Default, Serialize, Deserialize)]
struct Account {
    seq: u64,
    total: u128,
    armed: Option<u64>,
    /// The `ts` of the last charge, if there has been one since the upgrade.
    #[serde(default)]
    last_charged: Option<Time>,
}

impl Account {
    fn post(&mut self, entry: Entry, out: &mut Out<'_, Either<Charge, Cutoff>>) {
        if let Entry::Click(click) = &entry {
            self.last_charged = Some(click.ts);
        }
        let mut ledger = ledger::Account { seq: self.seq, total: self.total, armed: self.armed };
        ledger.post(entry, out);
        (self.seq, self.total, self.armed) = (ledger.seq, ledger.total, ledger.armed);
    }
}
