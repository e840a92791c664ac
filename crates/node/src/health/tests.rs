//! The judgement alone. The simulator's `degraded_nodes.rs` has whole clusters.

use std::time::Duration;

use tagline_store::WriteSeq;

use super::*;

fn peer(clients: ClientContact) -> HealthReport {
    HealthReport { clients, ..HealthReport::default() }
}

/// The node's symptom after a second in which `measure` comes before each period's end.
fn symptom_after(peers: &[HealthReport], measure: impl Fn(&mut Health)) -> Option<Symptom> {
    let mut health = Health::default();
    for period in 1..=10 {
        measure(&mut health);
        health.end_period(period * PERIOD_TICKS, peers);
    }
    health.symptom
}

#[test]
fn loss_is_blamed_on_the_node_that_has_it_on_every_link() {
    let with_losses = |lost: [u32; 2], peers: [HealthReport; 2]| {
        symptom_after(&peers, |health| {
            (0..).zip(lost).for_each(|(id, lost)| health.packet_loss.count(NodeId(id), 100, lost));
        })
    };
    let at_most =
        |per_mille| HealthReport { most_loss_per_mille: per_mille, ..HealthReport::default() };
    let (well, lossy) =
        (at_most(Some(3)), HealthReport { loss_per_mille: 20, ..at_most(Some(25)) });
    assert_eq!(with_losses([2, 2], [at_most(Some(10)); 2]), None, "they have seen too few packets");
    assert_eq!(with_losses([2, 2], [at_most(None); 2]), None, "they have seen none");
    assert_eq!(with_losses([2, 2], [well, well]), Some(Symptom::LossyLinks));
    assert_eq!(with_losses([20, 0], [well, well]), None, "it is the other end");
    assert_eq!(with_losses([2, 2], [lossy, lossy]), None, "it is the whole network");
    let sick = HealthReport { fitness: Fitness::Sick, ..well };
    assert_eq!(with_losses([2, 2], [well, sick]), None, "a majority needs this node");
}

#[test]
fn a_node_that_has_lost_its_clients_is_sick_only_if_they_still_reach_others() {
    use ClientContact::*;
    let beside =
        |peers: [ClientContact; 2]| symptom_after(&peers.map(peer), |health| health.clients = Lost);
    assert_eq!(beside([Serving, Idle]), Some(Symptom::UnreachableByClients));
    assert_eq!([beside([Idle, Idle]), beside([Serving, Lost])], [None, None]);
}

#[test]
fn a_node_that_has_recovered_makes_way_for_a_peer_that_is_worse_now_but_stays_on_probation() {
    let well = HealthReport::default();
    let fitness_beside = |peer: HealthReport| {
        let mut health = Health::default();
        health.conclude(0, Some(Symptom::SlowDisk));
        (1..=10).for_each(|period| health.end_period(period * PERIOD_TICKS, &[well, peer]));
        health.vitals.fitness
    };
    assert_eq!(fitness_beside(well), Fitness::Sick);
    assert_eq!(fitness_beside(HealthReport { sync_ms: 80, ..well }), Fitness::OnProbation);
    assert_eq!(fitness_beside(HealthReport { loss_per_mille: 20, ..well }), Fitness::OnProbation);
}

#[test]
fn one_lost_lead_costs_nothing_and_each_further_one_more_until_a_long_calm() {
    let mut health = Health::default();
    let mut penalty_at = |tick| {
        (0..3).for_each(|_shard| health.note_lost_lead(tick));
        health.probation.until_tick - tick
    };
    let ticks = [100, 300, 1000, 2000, 4000, 8000, 15_000];
    assert_eq!(ticks.map(&mut penalty_at), [0, 400, 800, 1600, 3200, 3200, 0]);
}

#[test]
fn a_node_whose_syncs_hang_gives_way_whoever_else_is_sick_but_one_that_is_only_slow_does_not() {
    let lossy =
        HealthReport { loss_per_mille: 20, fitness: Fitness::Sick, ..HealthReport::default() };
    let after_waiting = |waited: Duration| {
        symptom_after(&[lossy, HealthReport::default()], |health| {
            health.sync_time.observe(Duration::ZERO, WriteSeq::MAX, WriteSeq::default());
            health.sync_time.observe(waited, WriteSeq::MAX, WriteSeq::default());
        })
    };
    assert_eq!(after_waiting(Duration::from_millis(500)), None);
    assert_eq!(after_waiting(Duration::from_secs(3)), Some(Symptom::SlowDisk));
}

#[test]
fn a_node_whose_syncs_hang_gives_way_beside_a_slow_disk_but_not_beside_one_that_hangs_too() {
    let symptom = |waited_s, peer_ms| {
        let slow = HealthReport { sync_ms: peer_ms, ..HealthReport::default() };
        symptom_after(&[slow, HealthReport::default()], |health| {
            for now in [0, waited_s].map(Duration::from_secs) {
                health.sync_time.observe(now, WriteSeq::MAX, WriteSeq::default());
            }
        })
    };
    assert_eq!([symptom(3, 1000), symptom(11, 5000)], [Some(Symptom::SlowDisk); 2]);
    assert_eq!([symptom(3, 2900), symptom(100, u16::MAX)], [None; 2]);
}

#[test]
fn a_leader_that_fills_its_small_machine_is_sick_only_if_its_syncs_are_very_slow() {
    let symptom = |is_cpu_bound, sync_ms| {
        let mut health = Health::default();
        health.vitals.is_cpu_bound = is_cpu_bound;
        for period in 1..=10 {
            let (start, written) = (Duration::from_secs(period), WriteSeq::MAX);
            health.sync_time.observe(start, written, WriteSeq::default());
            health.sync_time.observe(start + Duration::from_millis(sync_ms), written, written);
            health.end_period(period * PERIOD_TICKS, &[HealthReport::default(); 2]);
        }
        health.symptom
    };
    let slow = Some(Symptom::SlowDisk);
    assert_eq!([symptom(false, 20), symptom(true, 20), symptom(true, 150)], [slow, None, slow]);
}

#[test]
fn slow_syncs_are_put_down_to_the_host_if_it_withholds_more_than_others() {
    let verdict = |withheld_cpu_percent| {
        let (mut health, peer) = (
            Health::default(),
            HealthReport { withheld_cpu_percent: 35, ..HealthReport::default() },
        );
        health.vitals.withheld_cpu_percent = withheld_cpu_percent;
        for period in 1..=10 {
            let (start, written) = (Duration::from_secs(period), WriteSeq::MAX);
            health.sync_time.observe(start, written, WriteSeq::default());
            health.sync_time.observe(start + Duration::from_millis(20), written, written);
            health.end_period(period * PERIOD_TICKS, &[peer; 8]);
        }
        (health.symptom, health.sick_until_tick - 10 * PERIOD_TICKS)
    };
    assert_eq!(verdict(40), (Some(Symptom::SlowDisk), 1000));
    assert_eq!(verdict(70), (Some(Symptom::StarvedOfCpu), 1000));
}

/// After how many periods of syncs that take so long the node is sick, if one of eight peers has just had a slow spell.
fn periods_until_sick(sync_ms: u64, withheld_cpu_percent: u16, sick_peers: usize) -> Option<u64> {
    let (mut health, mut peers) = (Health::default(), [HealthReport::default(); 8]);
    health.end_period(0, &[HealthReport { sync_ms: 60, ..peers[0] }]);
    health.vitals.withheld_cpu_percent = withheld_cpu_percent;
    peers[..sick_peers].iter_mut().for_each(|peer| peer.fitness = Fitness::Sick);
    (1..=100).find(|&period| {
        let (start, written) = (Duration::from_secs(period), WriteSeq::MAX);
        health.sync_time.observe(start, written, WriteSeq::default());
        health.sync_time.observe(start + Duration::from_millis(sync_ms), written, written);
        health.end_period(period * PERIOD_TICKS, &peers);
        health.is_sick()
    })
}

#[test]
fn where_others_have_slow_spells_too_one_must_stand_out_or_last_and_only_a_quarter_go_for_lasting()
{
    assert_eq!(periods_until_sick(400, 0, 0), Some(6));
    assert_eq!(periods_until_sick(30, 0, 0), Some(50));
    assert_eq!(periods_until_sick(30, 20, 0), Some(21));
    assert_eq!([periods_until_sick(30, 20, 2), periods_until_sick(400, 0, 2)], [None, Some(6)]);
}

#[test]
fn every_symptom_costs_the_same_absence_which_grows_with_relapses_until_a_calm() {
    for symptom in [Symptom::SlowDisk, Symptom::StarvedOfCpu, Symptom::LossyLinks] {
        let (mut health, mut tick) = (Health::default(), 0);
        let absences = [0, 100, 100, CALM_TICKS].map(|well_ticks| {
            health.conclude(tick + well_ticks, Some(symptom));
            let began = tick + well_ticks;
            let mut is_well_at = |&it: &u64| {
                health.conclude(it, None);
                !health.is_sick()
            };
            tick = (began..).find(&mut is_well_at).unwrap();
            tick - began
        });
        assert_eq!(absences, [1000, 3000, 9000, 1000]);
    }
}

#[test]
fn a_badly_starved_node_goes_for_commits_of_twice_its_peers_and_stays_out_while_it_is_starved() {
    let is_sick_after_a_minute = |withheld_cpu_percent, commit_ms| {
        let peer = HealthReport { withheld_cpu_percent: 20, commit_ms: 4, ..Default::default() };
        let mut health = Health::default();
        health.vitals.withheld_cpu_percent = withheld_cpu_percent;
        for period in 1..=600 {
            if health.times_sick == 0 {
                health.commit_time.note_commit(Duration::from_millis(commit_ms), 1000, true);
            }
            health.end_period(period * PERIOD_TICKS, &[peer; 8]);
        }
        health.is_sick()
    };
    let scenes = [(55, 12), (55, 7), (40, 12)];
    assert_eq!(
        scenes.map(|(percent, ms)| is_sick_after_a_minute(percent, ms)),
        [true, false, false]
    );
}

#[test]
fn slow_syncs_do_not_hide_lost_clients_and_no_commit_counts_on_such_a_node() {
    let mut health = Health { clients: ClientContact::Lost, ..Health::default() };
    health.times_sick = 4;
    for period in 1..=10 {
        let (start, written) = (Duration::from_secs(period), WriteSeq::MAX);
        health.sync_time.observe(start, written, WriteSeq::default());
        health.sync_time.observe(start + Duration::from_millis(30), written, written);
        health.end_period(period * PERIOD_TICKS, &[peer(ClientContact::Serving); 2]);
    }
    assert_eq!(health.symptom, Some(Symptom::UnreachableByClients));
    assert!(!health.vitals.is_only_unreachable);
    assert_eq!(health.sick_until_tick, 10 * PERIOD_TICKS + 3000);
    let hidden = [20, 400].map(|period| {
        health.end_period(period * PERIOD_TICKS, &[peer(ClientContact::Serving); 2]);
        health.hidden_slowness()
    });
    assert_eq!(hidden, [Some(Symptom::SlowDisk), None], "its tasks leave for one absence");
}

#[test]
fn a_node_that_has_recovered_makes_way_for_one_paused_or_distant_peer_only_if_that_needs_its_place()
{
    let well = HealthReport::default();
    let makes_way = |peer: HealthReport, others: usize| {
        let (mut health, mut peers) = (Health::default(), vec![well; others]);
        peers.push(peer);
        health.conclude(0, Some(Symptom::SlowDisk));
        (1..=10).for_each(|period| health.end_period(period * PERIOD_TICKS, &peers));
        !health.is_sick()
    };
    let distant = HealthReport { round_trip_ms: 60, ..well };
    assert_eq!([makes_way(distant, 1), makes_way(distant, 3)], [true, false]);
    let paused = HealthReport { paused_ms: 900, ..well };
    assert_eq!([1, 3, 10].map(|others| makes_way(paused, others)), [true, true, false]);
}

/// After how many periods a node that was found starved is well again, if its host withholds this much from then on.
fn periods_until_well(withheld_cpu_percent: u16, peers: &[HealthReport]) -> Option<u64> {
    let mut health = Health::default();
    health.vitals.withheld_cpu_percent = withheld_cpu_percent;
    health.conclude(0, Some(Symptom::StarvedOfCpu));
    (1..=2000).find(|&period| {
        health.end_period(period * PERIOD_TICKS, peers);
        !health.is_sick()
    })
}

#[test]
fn a_starved_node_is_not_soon_tried_again_while_its_host_is_to_blame_unless_its_place_is_needed() {
    let (well, paused) =
        (HealthReport::default(), HealthReport { paused_ms: 900, ..Default::default() });
    let periods = [5, 20, 35].map(|percent| periods_until_well(percent, &[well; 8]));
    assert_eq!(periods, [Some(100), Some(1100), None]);
    assert_eq!(periods_until_well(20, &[well, paused]), Some(7));
}

#[test]
fn nodes_that_only_its_peers_hear_count_toward_the_quarter_that_may_give_way() {
    // Nodes 0 to 3 are one rack, and hear only the other eight.
    let periods_until_sick = |out: u64, sync_ms| {
        let (mut health, peer) =
            (Health::default(), HealthReport { neighbourhood: (0xF, out), ..Default::default() });
        (1..=100).find(|&period| {
            (4..12).for_each(|id| health.neighbourhood.hear(NodeId(0), NodeId(id), &peer));
            let (start, written) = (Duration::from_secs(period), WriteSeq::MAX);
            health.sync_time.observe(start, written, WriteSeq::default());
            health.sync_time.observe(start + Duration::from_millis(sync_ms), written, written);
            health.end_period(period * PERIOD_TICKS, &[peer; 8]);
            health.is_sick()
        })
    };
    let scenes = [(0b0110, 30), (0b0111, 30), (0b1110, 30), (0b1110, 200)];
    assert_eq!(scenes.map(|(out, ms)| periods_until_sick(out, ms)), [6, 6, 55, 6].map(Some));
}
