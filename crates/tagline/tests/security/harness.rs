//! A secured cluster with two streams and three users, and ways to knock at it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tagline_log::{Contact, Credentials};
use tagline_security::Authority;
use tagline_testbed::cluster::{Layout, LocalCluster};

pub const TAGLINE: &str = env!("CARGO_BIN_EXE_tagline");
/// Every user's.
pub const PASSWORD: &str = "correct horse";
/// Generous, since nothing here tests speed.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Tls = StreamOwned<ClientConnection, TcpStream>;

pub struct Harness {
    pub cluster: LocalCluster,
    /// A member's certificates.
    pub member: PathBuf,
    /// A member's certificates from another authority, but trusting ours.
    pub impostor: PathBuf,
    /// Every node's.
    pub addresses: Vec<String>,
}

impl Harness {
    /// `ann` administers `ads.*`, `rob` reads it, and `root` may do all. `payroll` is for no one
    /// else.
    pub fn start(log_nodes: u16, workers: u16) -> Self {
        let arguments = vec!["--secure".into()];
        let layout = Layout { log_nodes, workers, arguments, ..Layout::default() };
        let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
        let member = cluster.home().join("cluster/tls/localhost");
        let authority = Authority::open(&cluster.home().join("other")).unwrap();
        let impostor = authority.issue(&["localhost"], 1).unwrap();
        std::fs::copy(member.join("ca.pem"), impostor.join("ca.pem")).unwrap();
        let port: u16 = cluster.address().rsplit_once(':').unwrap().1.parse().unwrap();
        let addresses = (port..port + log_nodes).map(|it| format!("127.0.0.1:{it}")).collect();
        let rig = Self { cluster, member, impostor, addresses };
        for line in [
            "stream create ads.clicks",
            "stream create payroll",
            "stream write payroll secret",
            "user add ann --admin ads.",
            "user add rob --read ads.",
            "user add root --admin *",
        ] {
            run(&mut rig.as_member(), line).unwrap();
        }
        for address in &rig.addresses {
            let knock = || run(rig.as_user("root").env("TAGLINE_CLUSTER", address), "user list");
            eventually("every node knows the users", || knock().is_ok());
        }
        rig
    }

    pub fn as_member(&self) -> Command {
        let mut command = self.cluster.cli().command();
        command.env("TAGLINE_TLS", &self.member).env("TAGLINE_NEW_PASSWORD", PASSWORD);
        command
    }

    pub fn as_user(&self, name: &str) -> Command {
        let mut command = self.as_member();
        command.env("TAGLINE_USER", name).env("TAGLINE_PASSWORD", PASSWORD);
        command
    }

    pub fn contact(&self, user: &str) -> Contact {
        let login = format!("\0{user}\0{PASSWORD}").into();
        let credentials = Credentials::visitor(&self.member, login).unwrap();
        Contact::new(&self.addresses[0], credentials)
    }

    /// A connection that checks the node's certificate, and shows the one in `identity`.
    pub fn tls(&self, address: &str, identity: Option<&Path>) -> Tls {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.member.join("ca.pem")).unwrap()).unwrap();
        #[expect(deprecated, reason = "it is the provider that the nodes have")]
        let config = ClientConfig::builder().with_root_certificates(roots);
        let config = match identity {
            None => config.with_no_client_auth(),
            Some(dir) => {
                let certificate = CertificateDer::from_pem_file(dir.join("member.pem")).unwrap();
                let key = PrivateKeyDer::from_pem_file(dir.join("member.key")).unwrap();
                config.with_client_auth_cert(vec![certificate], key).unwrap()
            }
        };
        let connection = ClientConnection::new(Arc::new(config), "127.0.0.1".try_into().unwrap());
        StreamOwned::new(connection.unwrap(), plain(address))
    }
}

pub fn plain(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// All that is said in answer to `bytes`, by a node that must then hang up.
pub fn last_words(mut connection: impl Read + Write, bytes: &[u8]) -> String {
    let mut said = Vec::new();
    let outcome = connection.write_all(bytes).and_then(|()| connection.read_to_end(&mut said));
    assert!(!outcome.is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock), "still open");
    String::from_utf8_lossy(&said).into()
}

/// What a command prints, or what it complains of.
pub fn run(command: &mut Command, line: &str) -> Result<String, String> {
    let output = command.args(line.split_whitespace()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[track_caller]
pub fn assert_refused(outcome: Result<String, String>, reason: &str) {
    assert!(outcome.as_ref().is_err_and(|it| it.contains(reason)), "{outcome:?} lacks {reason:?}");
}

pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
