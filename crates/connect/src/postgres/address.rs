//! A database's URL, as libpq has it, and connecting to it.
//!
//! The password is taken out at once, and no error quotes any part of a URL that does not parse.

use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::timeout;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};

use super::session::{Connection, Server};
use super::tls::{self, Check};

const DEFAULT_PORT: u16 = 5432;
/// A resolver waits five seconds for each name server that is down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// A connection whose other end does not even acknowledge packets is given up after this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const EXAMPLE: &str = "the URL must look like postgres://USER:PASSWORD@HOST:PORT/DATABASE?sslmode=verify-full, \
    with any @, ? or & of the password percent-encoded";
const PARAMETERS: [&str; 7] =
    ["host", "hostaddr", "port", "user", "dbname", "options", "channel_binding"];
/// The sink has its own values for these.
const OVERRIDDEN: [&str; 3] = ["application_name", "connect_timeout", "target_session_attrs"];

/// Where a database is, and how to check that it is the right one. It has no password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The URL without the parameters below.
    url: String,
    ssl_mode: Option<String>,
    /// What the file `sslrootcert` had, so that workers need no copy of it.
    roots: Option<Vec<u8>>,
}

impl Address {
    /// Splits a URL into an address and a password. It reads the file that `sslrootcert` names.
    pub fn parse(url: &str) -> anyhow::Result<(Self, Option<Vec<u8>>)> {
        let url = url.trim();
        let rest = url.strip_prefix("postgres://").or(url.strip_prefix("postgresql://"));
        let rest = rest.context(EXAMPLE)?;
        let (place, query) = rest.split_once('?').unwrap_or((rest, ""));
        ensure!(place.matches('@').count() <= 1 && !query.contains('@'), EXAMPLE);
        let (place, mut password) = match place.split_once('@') {
            Some((login, hosts)) => match login.split_once(':') {
                Some((user, password)) => (format!("{user}@{hosts}"), Some(password)),
                None => (place.into(), None),
            },
            None => (place.into(), None),
        };
        let (mut ssl_mode, mut roots, mut kept) = (None, None, Vec::new());
        let mut trusts_system = false;
        for parameter in query.split('&').filter(|it| !it.is_empty()) {
            match parameter.split_once('=').context(EXAMPLE)? {
                ("password", value) => password = Some(value),
                ("sslmode", value) => ssl_mode = Some(value.to_owned()),
                ("sslrootcert", "system") => trusts_system = true,
                ("sslrootcert", value) => {
                    let path = percent_decode_str(value).decode_utf8_lossy();
                    let pem = std::fs::read(&*path).context("reading sslrootcert")?;
                    // Files that were joined may each have begun with a byte order mark.
                    roots = Some(String::from_utf8_lossy(&pem).replace('\u{feff}', "").into());
                }
                (name, _) if PARAMETERS.contains(&name) => kept.push(parameter),
                (name, _) if OVERRIDDEN.contains(&name) => {}
                _ => bail!(
                    "the URL may have only the parameters password, sslmode, sslrootcert, {}",
                    [&PARAMETERS[..], &OVERRIDDEN].concat().join(", ")
                ),
            }
        }
        if trusts_system {
            let mode = ssl_mode.get_or_insert("verify-full".into());
            ensure!(mode == "verify-full", "sslrootcert=system needs sslmode=verify-full");
        }
        let mark = if kept.is_empty() { "" } else { "?" };
        let address =
            Self { url: format!("postgres://{place}{mark}{}", kept.join("&")), ssl_mode, roots };
        let (config, check) = address.config()?;
        ensure!(!config.get_hosts().is_empty() && config.get_user().is_some(), EXAMPLE);
        // After a wrong separator, a password would pass for part of a name, and be shown with that.
        let shown = percent_decode_str(&address.url).decode_utf8_lossy().to_lowercase();
        let login = place.split_once('@').unwrap_or_default().0.to_lowercase();
        ensure!(!shown.contains("password=") && !login.contains("%3a"), EXAMPLE);
        if address.roots.is_some() {
            tls::connector(check, address.roots.as_deref())?;
        }
        Ok((address, password.map(|it| percent_decode_str(it).collect())))
    }

    fn config(&self) -> anyhow::Result<(Config, Check)> {
        let mut config: Config = self.url.parse().map_err(|_| anyhow!(EXAMPLE))?;
        let least = if self.roots.is_some() { Check::Issuer } else { Check::Nothing };
        let (mode, check) = match self.ssl_mode.as_deref() {
            Some("disable") => (SslMode::Disable, Check::Nothing),
            None | Some("prefer") => (SslMode::Prefer, least),
            Some("require") => (SslMode::Require, least),
            Some("verify-ca") => (SslMode::Require, Check::Issuer),
            Some("verify-full") => (SslMode::Require, Check::IssuerAndName),
            Some(_) => bail!("sslmode must be disable, prefer, require, verify-ca or verify-full"),
        };
        // Anybody can get a certificate from a public authority, for some name.
        ensure!(check != Check::Issuer || self.roots.is_some(), "verify-ca needs sslrootcert");
        config.ssl_mode(mode);
        Ok((config, check))
    }

    /// Connects to the first of its hosts that takes writes. Each address has its own time limit, since a
    /// frozen server's kernel still accepts connections.
    pub(super) async fn connect(
        &self,
        password: &[u8],
        name: &str,
    ) -> anyhow::Result<(Server, Connection)> {
        let (all, check) = self.config()?;
        let tls = tls::connector(check, self.roots.as_deref())?;
        let (hosts, ports, given_ips) = (all.get_hosts(), all.get_ports(), all.get_hostaddrs());
        ensure!(
            [0, 1, hosts.len()].contains(&ports.len())
                && [0, hosts.len()].contains(&given_ips.len()),
            "the URL's hosts do not match its ports or hostaddr in number"
        );
        let mut errors = Vec::new();
        for (at, host) in hosts.iter().enumerate() {
            let port = *ports.get(at).or(ports.first()).unwrap_or(&DEFAULT_PORT);
            let mut config = without_hosts(&all, password);
            config.port(port);
            let configs = resolve(config, host, given_ips.get(at)).await.unwrap_or_else(|error| {
                errors.push(format!("{error:#}"));
                Vec::new()
            });
            for config in configs {
                let server = Server { config, tls: tls.clone() };
                match server.connect(name).await {
                    Ok(connection) => return Ok((server, connection)),
                    Err(error) => errors.push(format!("{error:#}")),
                }
            }
        }
        errors.dedup();
        bail!(errors.join("; "))
    }
}

fn without_hosts(all: &Config, password: &[u8]) -> Config {
    let mut config = Config::new();
    if !password.is_empty() {
        config.password(password);
    }
    if let Some(name) = all.get_dbname() {
        config.dbname(name);
    }
    if let Some(options) = all.get_options() {
        config.options(options);
    }
    config
        .user(all.get_user().unwrap_or_default())
        .ssl_mode(all.get_ssl_mode())
        .channel_binding(all.get_channel_binding())
        .target_session_attrs(TargetSessionAttrs::ReadWrite)
        .keepalives_idle(SILENCE_TIMEOUT / 2)
        .keepalives_interval(Duration::from_secs(1))
        .tcp_user_timeout(SILENCE_TIMEOUT);
    config
}

/// A configuration for each of a host's addresses.
async fn resolve(
    mut config: Config,
    host: &Host,
    given: Option<&IpAddr>,
) -> anyhow::Result<Vec<Config>> {
    match host {
        Host::Tcp(name) => config.host(name),
        Host::Unix(path) => config.host_path(path),
    };
    let ips = match (given, host) {
        (Some(&ip), _) => vec![ip],
        (None, Host::Unix(_)) => return Ok(vec![config]),
        (None, Host::Tcp(name)) => {
            let found = timeout(LOOKUP_TIMEOUT, lookup_host((name.as_str(), 0))).await;
            found.context("its name cannot be looked up")??.map(|it| it.ip()).collect()
        }
    };
    Ok(ips.into_iter().map(|ip| config.clone().hostaddr(ip).clone()).collect())
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)?;
        let mark = if self.url.contains('?') { '&' } else { '?' };
        self.ssl_mode.iter().try_for_each(|mode| write!(f, "{mark}sslmode={mode}"))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_password_is_taken_out_wherever_it_is() {
        for url in [
            "postgres://ann:a%40b:c@db1:5433,db2/ads?sslmode=require",
            "postgresql://ann@db1:5433,db2/ads?sslmode=require&password=a%40b:c",
        ] {
            let (address, password) = Address::parse(url).unwrap();
            assert_eq!(address.to_string(), "postgres://ann@db1:5433,db2/ads?sslmode=require");
            assert_eq!(password.unwrap(), b"a@b:c");
        }
    }

    #[test]
    fn a_url_as_a_provider_gives_it_is_taken() {
        let url = "postgres://ann@db/ads?connect_timeout=10&application_name=a&sslrootcert=system";
        let (address, _) = Address::parse(&format!("{url}\n")).unwrap();
        assert_eq!(address.to_string(), "postgres://ann@db/ads?sslmode=verify-full");
        assert!(Address::parse(&format!("{url}&sslmode=require")).is_err());
    }

    #[test]
    fn a_password_after_a_wrong_separator_is_not_taken_for_a_name() {
        for rest in ["ann@db/ads&password=XQ", "db/ads?user=ann;Password=XQ", "ann%3AXQ@db/ads"] {
            let error = Address::parse(&format!("postgres://{rest}")).unwrap_err();
            assert_eq!(error.to_string(), EXAMPLE);
        }
    }

    #[test]
    fn no_part_of_a_password_is_shown_even_if_it_was_not_encoded() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5_000 {
            let parts = ["XQ", "XQ", "@", ":", "/", "?", "&", "=", "#", "%", ",", "[", " "];
            let password = String::from_iter(
                (0..rng.random_range(1..7)).map(|_| *parts.choose(&mut rng).unwrap()),
            );
            for url in [
                format!("postgres://ann:{password}@db/ads"),
                format!("postgres://ann@db/ads?password={password}"),
                format!("host=db password={password}"),
            ] {
                let shown = format!("{:?}", Address::parse(&url).map(|(address, _)| address));
                assert!(!shown.contains("XQ"), "{url} gave {shown}");
            }
        }
    }
}
