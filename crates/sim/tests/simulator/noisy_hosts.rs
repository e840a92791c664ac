//! Avoiding sick machines must not do harm of its own.

use tagline_sim::{NoisyHosts, ms};

#[test]
fn on_busy_hosts_little_work_changes_hands_and_the_worst_machine_stays_out() {
    let churn = NoisyHosts { length: ms(60_000), seed: 1 }.run().unwrap();
    assert!(churn.verdicts <= 10 && churn.handovers <= 80 && churn.moves <= 60, "{churn:?}");
    assert!(churn.most_sick <= 4 && churn.most_leads_in_a_rack <= 32, "{churn:?}");
    assert!(churn.worst_host_in_use < ms(20_000), "{churn:?}");
}
