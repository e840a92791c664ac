//! Certificates that are about to expire.

use std::fs::{self, File};
use std::process::{Child, Command};

use tagline_security::Authority;
use tagline_testbed::cluster::free_ports;
use tempfile::TempDir;

use crate::harness::{TAGLINE, eventually, run};

/// A node that is killed however its test ends.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn status_warns_of_a_certificate_with_one_day_left() {
    let (home, address) =
        (TempDir::new().unwrap(), format!("127.0.0.1:{}", free_ports(1).unwrap()));
    let authority = Authority::open(&home.path().join("tls")).unwrap();
    let member = authority.issue(&["localhost", "127.0.0.1"], 1).unwrap();
    let log = home.path().join("log");
    let mut node = Command::new(TAGLINE);
    node.args(["node", "--id", "1", "--listen", &address, "--create", &format!("1={address}")]);
    node.arg("--dir").arg(home.path().join("node")).arg("--tls").arg(&member);
    let _node = Node(node.stderr(File::create(&log).unwrap()).spawn().unwrap());

    let ask = |line| {
        run(
            Command::new(TAGLINE).env("TAGLINE_TLS", &member).env("TAGLINE_CLUSTER", &address),
            line,
        )
    };
    ask("init --timeout 60s").unwrap();
    eventually("the node is at rest", || ask("wait --timeout 10s").is_ok());
    let said = ask("status").unwrap() + &fs::read_to_string(log).unwrap();
    assert!(said.contains("expir"), "nothing warns of the expiry");
}
