//! The options by which any program reaches a cluster, and the rule on where one may listen.

use std::io::IsTerminal;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tagline_log::{CERTIFICATE_FILE, Client, ClusterId, Contact, Credentials, Membership};
use tagline_metadata::Admin;

use crate::sasl::plain;

const PATIENCE: Duration = Duration::from_secs(2);
/// A password is never an argument, which anyone on the machine could read.
const PASSWORD_VARIABLE: &str = "TAGLINE_PASSWORD";
/// Keeps these options apart from a command's own, in its help.
const HEADING: &str = "Cluster options";

/// How a command finds its cluster, and proves who it is there.
#[derive(Clone, Debug, clap::Args)]
pub struct ClusterArg {
    /// Any node's address, or several with commas between
    #[arg(
        long,
        global = true,
        env = "TAGLINE_CLUSTER",
        default_value = "127.0.0.1:9092",
        value_name = "HOST:PORT",
        help_heading = HEADING
    )]
    pub cluster: String,
    /// Refuse any cluster but the one with this id, which `tagline status` shows
    /// [default: the first that answers]
    #[arg(long, global = true, env = "TAGLINE_CLUSTER_ID", value_name = "ID", help_heading = HEADING)]
    cluster_id: Option<ClusterId>,
    /// For a secured cluster: a member's folder of certificates or, with --user, any that has
    /// ca.pem
    #[arg(long, global = true, env = "TAGLINE_TLS", value_name = "DIR", help_heading = HEADING)]
    tls: Option<PathBuf>,
    /// Log in as this user, with the password in TAGLINE_PASSWORD or else typed in
    #[arg(long, global = true, env = "TAGLINE_USER", value_name = "NAME", help_heading = HEADING)]
    user: Option<String>,
}

impl ClusterArg {
    /// Connects as the user if one is named, and otherwise as a member. It may ask for a password.
    pub async fn connect(&self) -> anyhow::Result<Admin> {
        let client = tokio::time::timeout(PATIENCE, Client::connect(self.contact()?));
        let silent = || format!("{} does not answer; try another node's address", self.cluster);
        Ok(Admin::new(client.await.ok().with_context(silent)??))
    }

    /// Where the cluster is, which it must be, and how to be let in. It may ask for a password.
    pub fn contact(&self) -> anyhow::Result<Contact> {
        Ok(Contact::new(&self.cluster, self.credentials()?).expecting(self.cluster_id))
    }

    /// Whether it logs in as a user.
    pub fn has_user(&self) -> bool {
        self.user.is_some()
    }

    /// Whether it speaks TLS.
    pub fn is_secured(&self) -> bool {
        self.tls.is_some()
    }

    fn credentials(&self) -> anyhow::Result<Credentials> {
        let Some(user) = &self.user else {
            return Ok(self
                .membership()?
                .as_ref()
                .map(Membership::credentials)
                .unwrap_or_default());
        };
        let dir = self.tls.as_ref().context("--user needs --tls, to protect the password")?;
        let password = read_password(PASSWORD_VARIABLE, &format!("Password of {user}: "))?;
        Ok(Credentials::visitor(dir, plain(user, &password).into())?)
    }

    /// The certificates of a process that must be a member, if the cluster is secured.
    pub fn membership(&self) -> anyhow::Result<Option<Membership>> {
        ensure!(self.user.is_none(), "this needs a member's certificate, not --user");
        let Some(dir) = &self.tls else { return Ok(None) };
        let is_members = dir.join(CERTIFICATE_FILE).exists();
        ensure!(
            is_members,
            "{} has no {CERTIFICATE_FILE}; give a member's folder, or --user",
            dir.display()
        );
        Ok(Some(Membership::load(dir)?))
    }
}

/// A password from an environment variable, or else from the terminal.
pub fn read_password(variable: &str, prompt: &str) -> anyhow::Result<String> {
    std::env::var(variable).or_else(|_| {
        ensure!(std::io::stdin().is_terminal(), "there is no terminal to ask at; set {variable}");
        Ok(rpassword::prompt_password(prompt)?)
    })
}

/// Refuses to listen beyond this machine in plain text, unless the operator insists.
pub fn check_exposure(listen: &str, is_secured: bool, insists: bool) -> anyhow::Result<()> {
    let mut addresses =
        listen.to_socket_addrs().with_context(|| format!("listening on {listen}"))?;
    let is_exposed = !is_secured && !addresses.all(|it| it.ip().to_canonical().is_loopback());
    ensure!(
        !is_exposed || insists,
        "other machines could reach {listen}; secure it with --tls (see `tagline certs`), or say \
         --insecure"
    );
    if is_exposed {
        tracing::warn!(listen, "this port is open to anyone who can reach it");
    }
    Ok(())
}
