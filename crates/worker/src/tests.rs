use super::*;

#[test]
fn every_task_is_reported_although_reports_change_faster_than_they_are_polled() {
    let tasks = Vec::from_iter((0..100).map(|index| TaskId { job: JobId(1), index }));
    let (mut worker, mut polled) = (Worker::new(&[]), Vec::new());
    for _ in 0..10 {
        worker.reports.extend(tasks.iter().map(|&task| (task, TaskReport::default())));
        polled.extend((0..10).map(|_| worker.poll_report().unwrap().0));
    }
    assert_eq!(polled, tasks);
}
