//! Markers are kept for the job's `history`, and not much longer.

use tagline_stream::{Definition, Job, JobSpec, Rehearsal, Sink, Source};

#[test]
fn restarts_neither_cut_the_history_short_nor_keep_it_for_ever() {
    let define = |job: &mut Job| {
        let texts = job.read(Source::<String>::json("texts")).key_by(|_| 0u8).already_partitioned();
        let lengths = texts.scan("last", |last: &mut String, text, out| {
            out.emit(std::mem::replace(last, text).len());
        });
        lengths.write(Sink::json("lengths"));
    };
    let params = [("history".into(), "1m".into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("last", define), &spec).unwrap();
    let mut written = vec![0];
    for second in 1..=300 {
        for number in 0..5 {
            job.send("texts", "", &format!("{second}{number:20000}"));
            job.run();
        }
        job.idle(1);
        if second % 20 == 0 {
            job.crash();
        }
        written.push(job.changelog_bytes_written());
        let written_in_last = |seconds| written[second] - written[second.saturating_sub(seconds)];
        let kept = job.changelog_bytes() as u64;
        assert!(kept >= written_in_last(60), "too little is kept after {second} s");
        assert!(kept <= written_in_last(120), "too much is kept after {second} s");
    }
}
