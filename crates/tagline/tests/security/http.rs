//! The console and metrics, on the nodes' ports and on a worker's.

use std::net::TcpStream;

use base64::prelude::{BASE64_STANDARD, Engine};
use tagline_testbed::cluster::free_ports;

use crate::harness::{Harness, PASSWORD, TAGLINE, eventually, last_words, plain, run};

pub fn request(path: &str, login: Option<(&str, &str)>) -> Vec<u8> {
    let login = login.map(|(name, password)| BASE64_STANDARD.encode(format!("{name}:{password}")));
    let header = login.map(|it| format!("Authorization: Basic {it}\r\n")).unwrap_or_default();
    format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{header}\r\n").into()
}

#[test]
fn every_port_shows_its_health_to_anyone_inside_tls_and_its_metrics_only_to_users() {
    let mut rig = Harness::start(3, 0);
    let worker = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let (cluster, tls) = (&rig.addresses[0], rig.member.to_str().unwrap());
    let command = [TAGLINE, "worker", "--cluster", cluster, "--tls", tls, "--listen", &worker];
    let command = command.map(String::from);
    rig.cluster.spawn(&command).unwrap();
    eventually("the worker listens", || TcpStream::connect(&worker).is_ok());

    for address in rig.addresses.iter().chain([&worker]) {
        let get = |path, login| last_words(rig.tls(address, None), &request(path, login));
        assert!(get("/healthz", None).starts_with("HTTP/1.1 200"));
        assert!(get("/metrics", Some(("rob", PASSWORD))).starts_with("HTTP/1.1 200"));
        for login in [None, Some(("rob", "guess")), Some(("nobody", PASSWORD))] {
            let answer = get("/metrics", login);
            assert!(
                answer.starts_with("HTTP/1.1 401") && answer.contains("www-authenticate: Basic")
            );
        }
        let good = &request("/metrics", Some(("rob", PASSWORD)));
        assert!(!last_words(plain(address), good).contains("HTTP"));
        assert_eq!(last_words(rig.tls(address, Some(&rig.impostor)), good), "");
    }
}

#[test]
fn the_console_shows_only_the_streams_that_its_user_may_read() {
    let rig = Harness::start(1, 0);
    let get = |path, user: Option<_>| {
        last_words(rig.tls(&rig.addresses[0], None), &request(path, user.zip(Some(PASSWORD))))
    };
    let records = "/api/records?stream=payroll&partition=0";
    let explain = "/api/explain?stream=payroll&partition=0&offset=0";
    let state = "/api/jobs/billing/state/accounts/acme";
    let (find, answer) = ("/api/find?stream=payroll", "/api/jobs/billing/impressions?key=i");
    for path in [find, answer] {
        assert!(get(path, None).starts_with("HTTP/1.1 401"), "{path}");
        assert!(get(path, Some("rob")).starts_with("HTTP/1.1 403"), "{path}");
    }
    assert!(get(find, Some("root")).contains("secret"));
    for path in ["/api/overview", "/api/streams", "/api/groups", records, explain, state] {
        assert!(get(path, None).starts_with("HTTP/1.1 401"), "{path}");
    }
    assert!(get(records, Some("root")).contains("secret"));
    assert!(get(records, Some("rob")).starts_with("HTTP/1.1 403"));
    assert!(get(explain, Some("rob")).starts_with("HTTP/1.1 403"));
    assert!(get(state, Some("rob")).starts_with("HTTP/1.1 403"));
    assert!(get(state, Some("root")).contains("there is no job named billing"));
    let listing = get("/api/streams", Some("rob"));
    assert!(listing.contains("ads.clicks") && !listing.contains("payroll"));
    eventually("the streams have metrics", || {
        let metrics = get("/metrics", Some("rob"));
        assert!(!metrics.contains("payroll"));
        metrics.contains(r#"tagline_stream_records_total{stream="ads.clicks"}"#)
    });

    // A login that was right is remembered only until its account changes.
    run(&mut rig.as_member(), "user grant rob --read *").unwrap();
    eventually("rob may ask", || get(state, Some("rob")).starts_with("HTTP/1.1 404"));
    run(&mut rig.as_member(), "user remove rob").unwrap();
    eventually("rob is gone", || get(state, Some("rob")).starts_with("HTTP/1.1 401"));
}
