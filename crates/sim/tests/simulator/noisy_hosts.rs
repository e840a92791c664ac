//! Avoiding sick machines must not do harm of its own.

use tagline_sim::{NoisyHosts, ms};

#[test]
fn on_busy_hosts_little_work_changes_hands_and_the_worst_machine_stays_out() {
    let churn = NoisyHosts { length: ms(100_000), seed: 1 }.run().unwrap();
    assert!(churn.verdicts <= 10 && churn.handovers <= 40 && churn.moves <= 40, "{churn:?}");
    assert!(churn.most_sick <= 3 && churn.most_leads_in_a_rack <= 32, "{churn:?}");
    assert!(churn.worst_host_in_use < ms(15_000), "{churn:?}");
}
