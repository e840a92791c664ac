//! The trim that a successor makes at its first marker, when a restore undoes the commit behind it.

use super::*;

#[test]
fn a_successors_first_trim_does_not_reach_a_log_that_is_restored_at_any_step_of_the_takeover() {
    let tasks = 0..SETUP.tasks as usize;
    let mut steps_after_markers = 0;
    for steps in (0..).step_by(3) {
        let mut scene = Scene::with_ballast();
        scene.pay_rounds(3);
        scene.job.kill(&mut scene.world, scene.worker);
        scene.pay_rounds(1);
        scene.start_new_worker();
        (0..steps).for_each(|_| scene.world.step());
        steps_after_markers += 3 * u32::from(tasks.clone().all(|it| scene.report(it).markers > 0));
        scene.restore(&ALL_NODES);
        scene.pay_rounds(2);
        scene.finish();
        if steps_after_markers > 30 {
            return;
        }
    }
}
