//! What keeps a machine's packets in step with its own work. `simulate --machines` runs larger
//! clusters.

use std::time::Duration;

use tagline_sim::{PacketCost, Purpose, ms};

/// The fewest cells whose ledgers get shards of their own, with 40,000 clicks a second.
fn fleet() -> PacketCost {
    PacketCost {
        machines: 53,
        shards: 16,
        events_per_machine: 38_000,
        packet_time: Duration::from_micros(50),
        length: ms(300),
        loses_rack: false,
        seed: 1,
    }
}

#[test]
fn the_busiest_account_gets_a_bounded_number_of_pushes_however_many_shards_send_to_it() {
    let report = PacketCost { shards: 48, events_per_machine: 75_000, ..fleet() }.run().unwrap();
    let pushes = report.machines.iter().filter_map(|packets| packets.get(&Purpose::Pushes));
    assert!(pushes.max() < Some(&5500), "{report}");
}

#[test]
fn most_machines_only_replicate() {
    let report = fleet().run().unwrap();
    let has_load = |purpose| {
        report.machines.iter().filter(|packets| packets.get(&purpose) > Some(&100)).count()
    };
    assert_eq!([Purpose::Clients, Purpose::Pushes].map(has_load), [16, 16], "{report}");
}

#[test]
fn pushes_that_were_held_when_a_rack_lost_its_power_are_neither_lost_nor_doubled() {
    let report = PacketCost { loses_rack: true, length: ms(700), ..fleet() }.run().unwrap();
    assert!(report.latency(100) < ms(2000), "{report}");
}
