//! `scan.startup.mode`, on real processes.

use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, connect, eventually, status_when};

#[tokio::test]
async fn a_query_starts_where_its_table_says_and_only_the_first_time() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    let write = |partition: u32, values: &[u32]| {
        let rows = Vec::from_iter(values.iter().map(|it| format!(r#"{{"v":{it}}}"#)));
        run(&format!("stream write raw -p {partition} {}", rows.join(" ")));
    };
    let values = |text: &str| {
        let mut all = Vec::from_iter(
            text.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse::<u32>().ok()),
        );
        all.sort_unstable();
        all
    };
    let sql = |options: &str, statement: &str, flags: &[&str]| {
        let text = format!("CREATE TABLE raw (v INT) WITH ({options}); {statement}");
        cluster.cli().run(&[&["sql", "-e", &text], flags].concat()).map_err(|it| it.to_string())
    };
    let copy = |to: &str| format!("CREATE TABLE {to} (v INT); INSERT INTO {to} SELECT v FROM raw");
    let expect = async |stream: &str, wanted: &[u32]| {
        let read = || values(&run(&format!("stream read {stream}")));
        let found =
            eventually(stream, async || Some(read()).filter(|it| it.len() >= wanted.len())).await;
        assert_eq!(found, wanted, "{stream}");
    };

    run("stream create raw --partitions 3");
    write(0, &[1, 2, 3]);
    write(1, &[4]);
    write(2, &[5]);
    write(0, &[6]);
    let last = run("stream read raw -p 0 -o 3 --json");
    let time = serde_json::from_str::<serde_json::Value>(&last).unwrap()["timestamp"].clone();
    let latest = "'scan.startup.mode' = 'latest-offset'";
    let timed =
        format!("'scan.startup.mode' = 'timestamp', 'scan.startup.timestamp-millis' = '{time}'");
    let specific = "'scan.startup.mode' = 'specific-offsets', 'scan.startup.specific-offsets' = 'partition:0,offset:2;partition:2,offset:1'";
    let select = "SET 'execution.runtime-mode' = 'batch'; SELECT v FROM raw";
    assert_eq!(values(&sql(specific, select, &[]).unwrap()), [3, 4, 6]);
    for (options, to) in [(latest, "newest"), (&timed, "timed"), (specific, "chosen")] {
        sql(options, &copy(to), &[]).unwrap();
    }
    assert!(
        sql(&specific.replace(":1'", ":2'"), &copy("beyond"), &[])
            .unwrap_err()
            .contains("outside 0 to 1")
    );
    assert!(
        sql("'properties.group.id' = 'g'", &copy("grouped"), &[])
            .unwrap_err()
            .contains("auto.offset.reset")
    );
    let is_level =
        |status: &tagline_metadata::status::Status| status.jobs.iter().all(|it| it.lag == 0);
    status_when(&connect(&cluster).await, "skipped records are no lag", is_level).await;
    expect("timed", &[6]).await;
    expect("chosen", &[3, 4, 6]).await;

    // Neither resuming nor replacing the job skips what came while it was stopped.
    run("job stop newest");
    write(1, &[7]);
    sql(latest, &copy("newest"), &[]).unwrap();
    expect("newest", &[7]).await;
    run("job stop newest");
    write(2, &[8]);
    sql(latest, &format!("{} WHERE v > 1", copy("newest")), &["--replace"]).unwrap();
    expect("newest", &[7, 8]).await;
}
