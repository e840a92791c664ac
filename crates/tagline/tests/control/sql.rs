//! What `tagline sql` does to a cluster.

use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, connect};

#[tokio::test]
async fn an_upserted_stream_is_compacted_whoever_has_made_it() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' '))).unwrap();
    let copy = |to: &str, from: &str| {
        let tables =
            [to, from].map(|it| format!("CREATE TABLE {it} (k INT PRIMARY KEY);")).concat();
        cluster.cli().run(&[
            "sql",
            "-e",
            &format!("{tables} SET 'take-over' = 'b'; INSERT INTO {to} SELECT k FROM {from}"),
        ])
    };
    run("stream create empty");
    for (to, from) in [("c", "b"), ("b", "a"), ("empty", "a")] {
        copy(to, from).unwrap();
    }
    // An interrupted command of an earlier release left a stream in this state.
    run("stream alter c --cleanup delete");
    copy("c", "b").unwrap();
    let catalog = connect(&cluster).await.catalog().await.unwrap();
    for name in ["b", "c", "empty"] {
        assert!(catalog.stream(name).unwrap().cleanup.compacts(), "{name}");
    }

    run("stream create history");
    run("stream write history {}");
    assert!(copy("history", "a").unwrap_err().to_string().contains("--cleanup compact"));
    assert!(!run("job list").contains("history"));
}

#[tokio::test]
async fn a_row_is_looked_up_by_its_keys_value_however_that_is_written() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let sql = "CREATE TABLE views (uid STRING, price DECIMAL(5, 2));
        CREATE TABLE caps (uid STRING, price DECIMAL(5, 2), PRIMARY KEY (uid, price));
        CREATE TABLE prices (price DECIMAL(5, 2) PRIMARY KEY); CREATE TABLE users (uid STRING PRIMARY KEY);
        INSERT INTO caps SELECT DISTINCT uid, price FROM views;
        INSERT INTO prices SELECT DISTINCT price FROM views; INSERT INTO users SELECT DISTINCT uid FROM views";
    cluster.cli().run(&["sql", "-e", sql]).unwrap();
    let views = [r#"{"uid":"é","price":1.5}"#, r#"{"uid":"{\"a\":1}","price":2}"#];
    cluster.cli().run(&["stream", "write", "views", views[0], views[1]]).unwrap();
    let status = |table: &str, key: &str| {
        let key = String::from_iter(key.bytes().map(|it| format!("%{it:02X}")));
        crate::monitoring::get(cluster.address(), &format!("/api/jobs/{table}/state/{table}/{key}"))
            .0
    };
    let stored =
        [("caps", r#"{"uid":"é","price":1.50}"#), ("prices", "1.50"), ("users", r#"{"a":1}"#)];
    crate::harness::status_when(&connect(&cluster).await, "each has its row", |_| {
        stored.iter().all(|(table, key)| status(table, key) == 200)
    })
    .await;
    let respelt = r#"{ "price": 1.5, "uid": "\u00e9" }"#;
    for (table, key, expected) in [
        ("caps", respelt, 200),
        ("caps", r#"{"uid": "e", "price": 1.5}"#, 404),
        ("caps", r#"{"uid": "é"}"#, 400),
        ("prices", "1.5", 200),
        ("prices", "dear", 404),
        ("users", r#"{"a": 1}"#, 404),
    ] {
        assert_eq!(status(table, key), expected, "{key} in {table}");
    }
    let state = |key| cluster.cli().run(&["job", "state", "caps", "--state", "caps", "--key", key]);
    assert!(state(respelt).unwrap().contains("caps["));
    assert!(state(r#"{"uid":"e","price":1}"#).unwrap().contains("no entries"));
}

#[tokio::test]
async fn a_resumed_job_keeps_its_standbys_unless_they_are_set() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let admin = connect(&cluster).await;
    for (setting, standbys) in [("SET 'standbys' = '1'", 1), ("", 1), ("SET 'standbys' = '0'", 0)] {
        let sql = format!(
            "CREATE TABLE a (k INT); CREATE TABLE b (k INT); {setting}; INSERT INTO b SELECT k FROM a"
        );
        cluster.cli().run(&["sql", "-e", &sql]).unwrap();
        assert_eq!(admin.catalog().await.unwrap().job("b").unwrap().plan.standbys, standbys);
    }
}

#[tokio::test]
async fn rejected_rows_are_warned_of_in_whichever_stage_they_fail() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let sql = "CREATE TABLE t (n INT); CREATE TABLE a (n INT); CREATE TABLE b (n INT);
        INSERT INTO a SELECT 1 / n FROM t; INSERT INTO b SELECT 1 / n FROM (SELECT DISTINCT n FROM t)";
    cluster.cli().run(&["sql", "-e", sql]).unwrap();
    cluster.cli().run(&["stream", "write", "t", r#"{"n":0}"#]).unwrap();
    crate::harness::status_when(&connect(&cluster).await, "both jobs have a warning", |status| {
        ["a", "b"].iter().all(|job| {
            status.warnings.iter().any(|it| it.starts_with(&format!("job {job} has rejected 1 ")))
        })
    })
    .await;
}

#[test]
fn a_script_whose_select_has_no_stream_starts_no_job() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let script =
        "CREATE TABLE a (n INT); CREATE TABLE copies (n INT); CREATE TABLE missing (n INT);
        INSERT INTO copies SELECT n FROM a; SELECT n FROM missing LIMIT 0";
    assert!(cluster.cli().run(&["sql", "-e", script]).is_err());
    assert!(!cluster.cli().run(&["job", "list"]).unwrap().contains("copies"));
    cluster.cli().run(&["sql", "-e", &script.replace("FROM missing", "FROM copies")]).unwrap();
}

#[test]
fn a_script_with_a_hint_still_resumes_the_job_that_an_earlier_release_made_of_it() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let plain =
        "CREATE TABLE a (n INT); CREATE TABLE kept (n INT); INSERT INTO kept SELECT n FROM a";
    let hinted = format!("{plain} /*+ OPTIONS('topic' = 'b') */");
    let run = |sql: &str| cluster.cli().run(&["sql", "-e", sql]);
    assert!(run(&hinted).is_err());
    let actions = tagline_sql::Session::default().prepare(plain).unwrap();
    let [tagline_sql::Action::Insert(insert)] = &actions[..] else { panic!("it is an INSERT") };
    let plan = format!("plan={}", insert.plan_for(22).unwrap().replacen("3.", "1.", 1));
    let text = format!("sql={}", insert.spec.params[tagline_sql::QUERY_PARAM]);
    cluster
        .cli()
        .run(&["job", "start", "sql", "--name", "kept", "--param", &plan, "--param", &text])
        .unwrap();
    run(&hinted).unwrap();
    run(&plain.replace("kept", "fresh")).unwrap();
    assert!(run(&hinted.replace("kept", "fresh")).is_err());
}

/// A script whose job `b` has so many tasks for its four partitions, and whose last statement has windows over those.
fn chain(tasks: u32, first: &str, start: &str) -> String {
    let columns = "(k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)";
    format!(
        "CREATE TABLE a {columns}; CREATE TABLE b {columns} WITH ('topic' = 'b{tasks}');
        CREATE TABLE c {columns} WITH ('topic' = 'c{tasks}'); SET 'partitions' = '4'; SET 'tasks' = '{tasks}';
        INSERT INTO b {first}; {start} SELECT SUM(k) AS k, window_start
        FROM TUMBLE(TABLE b, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_start, window_end"
    )
}

#[tokio::test]
async fn a_job_that_starts_on_a_compacted_output_has_whole_windows() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let (cli, admin) = (cluster.cli(), connect(&cluster).await);
    cli.run(&["stream", "create", "a", "--partitions", "4"]).unwrap();
    // Each partition has every second, and all four feed one partition of each output.
    for partition in 0..4 {
        let row = |second| format!(r#"{{"k":{partition},"ts":"2020-01-01 00:00:{second:02}"}}"#);
        let words = ["stream", "write", "a", "-p", &partition.to_string()].map(String::from);
        let words = Vec::from_iter(words.into_iter().chain((0..22).map(row)));
        cli.run(&Vec::from_iter(words.iter().map(String::as_str))).unwrap();
    }
    let windows = "SELECT k, window_start FROM TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)
        GROUP BY k, window_start, window_end";
    let writers = [("b", windows, 84), ("c", "SELECT DISTINCT k, ts FROM a", 88)];
    let columns = "k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts";
    for (name, query, _) in writers {
        let sql = format!(
            "CREATE TABLE a ({columns}); CREATE TABLE {name} ({columns}, PRIMARY KEY (k, ts));
            SET 'partitions' = '4'; SET 'tasks' = '6'; INSERT INTO {name} {query}"
        );
        cli.run(&["sql", "-e", &sql]).unwrap();
    }
    for (name, _, rows) in writers {
        let tags = Vec::from_iter(admin.catalog().await.unwrap().stream(name).unwrap().tags());
        crate::harness::eventually("all rows are compacted", async || {
            let infos = admin.client().survey(&tags).await.ok()?;
            let copies = infos.iter().filter_map(|it| it.live_survivors());
            (copies.map(|it| it.offsets.end).sum::<u64>() == rows).then_some(())
        })
        .await;
        let sql = format!(
            "CREATE TABLE {name} ({columns}); CREATE TABLE {name}_sums (n BIGINT); INSERT INTO {name}_sums
            SELECT COUNT(*) FROM TUMBLE(TABLE {name}, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY window_start, window_end"
        );
        cli.run(&["sql", "-e", &sql]).unwrap();
        let sums = crate::harness::eventually("four windows have closed", async || {
            let read = cli.run(&["stream", "read", &format!("{name}_sums")]).unwrap();
            (read.lines().count() >= 4).then_some(read)
        });
        assert_eq!(Vec::from_iter(sums.await.lines()), [r#"{"n":20}"#; 4], "{name}");
    }
}

#[test]
fn a_job_and_a_bare_select_close_windows_over_windows_that_leave_partitions_empty() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let first =
        "SELECT SUM(k), window_start FROM TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)
        GROUP BY window_start, window_end";
    cluster.cli().run(&["sql", "-e", &chain(6, first, "INSERT INTO c")]).unwrap();
    let rows = [0, 1, 2, 3].map(|it| format!(r#"{{"k":1,"ts":"2020-01-01 00:00:0{it}"}}"#));
    for partition in ["0", "1", "2", "3"] {
        let words = ["stream", "write", "a", "-p", partition].into_iter();
        cluster.cli().run(&Vec::from_iter(words.chain(rows.iter().map(String::as_str)))).unwrap();
    }
    let of_job = "CREATE TABLE c6 (k INT); SELECT k FROM c6".into();
    for select in [of_job, chain(6, first, "")] {
        let said = cluster.cli().run(&["sql", "--json", "-e", &(select + " LIMIT 1")]).unwrap();
        assert!(said.contains(r#"{"k":8"#), "{said}");
    }
}

#[test]
fn a_job_takes_a_stream_from_its_producers_only_if_it_is_told_to() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    let run = |line: &str| cluster.cli().run(&Vec::from_iter(line.split(' ')));
    let sql = |statements: &str| {
        let tables = ["a", "b", "c", "d", "e"].map(|it| format!("CREATE TABLE {it} (n INT);"));
        cluster.cli().run(&["sql", "-e", &(tables.concat() + statements)])
    };
    let refusal = |statements| sql(statements).unwrap_err().to_string();
    sql("INSERT INTO c SELECT n FROM b; INSERT INTO b SELECT n FROM a").unwrap();

    let said = refusal("INSERT INTO a SELECT n FROM d");
    assert!(said.contains("a is an input of job b") && !said.contains("--"), "{said}");
    run("stream write a {}").unwrap();
    let said = refusal("SET 'take-over' = 'e'; INSERT INTO a SELECT n FROM d");
    assert!(said.contains("written to stream a") && said.contains("'take-over' = 'a'"), "{said}");
    run("stream write a {}").unwrap();
    sql("SET 'take-over' = 'e, a'; INSERT INTO a SELECT n FROM d").unwrap();

    let said = refusal("SET 'pipeline.name' = 'other'; INSERT INTO c SELECT n FROM d");
    let advises_only =
        |said: &str, option| said.trim_end().ends_with(option) && said.matches("--").count() == 1;
    assert!(said.contains("written by job c") && advises_only(&said, "--replace"), "{said}");
    run("job remove c").unwrap();
    let said = refusal("INSERT INTO c SELECT n FROM d");
    assert!(said.contains("removed job c") && advises_only(&said, "--reprocess"), "{said}");
    let again = "CREATE TABLE c (n INT); CREATE TABLE d (n INT); INSERT INTO c SELECT n FROM d";
    cluster.cli().run(&["sql", "-e", again, "--reprocess"]).unwrap();

    run("stream create charges --partitions 1").unwrap();
    run("stream write charges {}").unwrap();
    let said = run("job start billing").unwrap_err().to_string();
    assert!(said.contains("--take-over charges"), "{said}");
    run("job start billing --take-over charges").unwrap();
}

#[test]
fn finishing_an_upgrade_names_the_jobs_that_keep_former_results_until_they_are_converted() {
    let cluster = LocalCluster::start(TAGLINE, &Layout::default()).unwrap();
    // Release 0.5.0 has stored these plans.
    let jobs = [
        (
            "kept",
            "SELECT DISTINCT",
            "2.BgABAgECEwoCLiQAAQAAAQABYQABAXMFAAAAAAAAAQABAQEEa2VwdAABAXMFAAAAAAxrZXB0LXJlamVjdHMAAAAA",
        ),
        (
            "corrected",
            "SELECT",
            "2.AgECEwoCLiQAAQAAAQABYQABAXMFAAAAAAAAAQABCWNvcnJlY3RlZAABAXMFAAAAABFjb3JyZWN0ZWQtcmVqZWN0cwAAAAA",
        ),
    ];
    let [kept, _] = jobs.map(|(name, select, plan)| {
        let insert = format!("INSERT INTO {name} {select} REGEXP_EXTRACT(s, '.$') FROM a");
        let sql = format!("CREATE TABLE a (s STRING); CREATE TABLE {name} (s STRING); {insert}");
        let (plan, text) = (format!("plan={plan}"), format!("sql={insert}"));
        cluster
            .cli()
            .run(&["job", "start", "sql", "--name", name, "--param", &plan, "--param", &text])
            .unwrap();
        cluster.cli().run(&["sql", "-e", &sql]).unwrap();
        sql
    });
    let said = cluster.cli().run(&["upgrade", "finish"]).unwrap();
    assert!(said.contains("job kept keeps") && !said.contains("job corrected"), "{said}");
    assert!(said.contains("`tagline upgrade convert kept`"), "{said}");
    for name in ["kept", "kept", "corrected"] {
        let said = cluster.cli().run(&["upgrade", "convert", name]).unwrap();
        assert!(!said.contains("keeps"), "{said}");
    }
    cluster.cli().run(&["job", "stop", "kept"]).unwrap();
    cluster.cli().run(&["sql", "-e", &kept]).unwrap();
    let said = cluster.cli().run(&["upgrade", "status"]).unwrap();
    assert!(!said.contains("keeps"), "{said}");
}
