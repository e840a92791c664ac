//! A cluster's own certificate authority, which is a folder.
//!
//! ```text
//! ca.pem     for everyone
//! ca.key     makes members; no running process needs it
//! HOST/      ca.pem, member.pem and member.key, for the processes on one host
//! ```

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use tagline_log::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, MEMBER_NAME};
use time::{Duration, OffsetDateTime};

const AUTHORITY_KEY_FILE: &str = "ca.key";
const AUTHORITY_DAYS: i64 = 20 * 365;
const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

/// Issues members' certificates.
pub struct Authority {
    dir: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// The authority in `dir`, which is created if there is none. Its key is never replaced.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let mut params = valid_for(AUTHORITY_DAYS, "Tagline cluster authority", Vec::new())?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let (path, key_path) = (dir.join(AUTHORITY_FILE), dir.join(AUTHORITY_KEY_FILE));
        let key = if path.exists() || key_path.exists() {
            let pem = fs::read_to_string(&key_path);
            KeyPair::from_pem(&pem.with_context(|| format!("reading {}", key_path.display()))?)?
        } else {
            let key = KeyPair::generate()?;
            write(&key_path, &key.serialize_pem(), PRIVATE)?;
            key
        };
        if !path.exists() {
            write(&path, &params.self_signed(&key)?.pem(), PUBLIC)?;
        }
        Ok(Self { dir: dir.into(), issuer: Issuer::new(params, key) })
    }

    /// Makes or renews the folder of a host that clients know by these DNS names and IP addresses,
    /// and returns it. It is named after the first.
    pub fn issue(&self, names: &[&str], days: u16) -> anyhow::Result<PathBuf> {
        let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-.:_".contains(it);
        let is_name =
            |it: &&str| !it.is_empty() && !it.starts_with('.') && it.chars().all(is_allowed);
        let host = names.first().filter(|_| names.iter().all(is_name));
        let host =
            host.with_context(|| format!("{names:?} are not names or addresses of a host"))?;
        ensure!(days > 0, "a certificate must last at least a day");
        let all = names.iter().chain(&[MEMBER_NAME]).map(|it| it.to_string()).collect();
        let mut params = valid_for(days.into(), host, all)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;

        let (dir, key) = (self.dir.join(host), KeyPair::generate()?);
        let authority = fs::read_to_string(self.dir.join(AUTHORITY_FILE))?;
        write(&dir.join(AUTHORITY_FILE), &authority, PUBLIC)?;
        write(&dir.join(KEY_FILE), &key.serialize_pem(), PRIVATE)?;
        write(&dir.join(CERTIFICATE_FILE), &params.signed_by(&key, &self.issuer)?.pem(), PUBLIC)?;
        Ok(dir)
    }
}

fn valid_for(days: i64, title: &str, names: Vec<String>) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, title);
    let now = OffsetDateTime::now_utc();
    // Other machines' clocks may be behind.
    (params.not_before, params.not_after) = (now - Duration::DAY, now + Duration::days(days));
    Ok(params)
}

/// Replaces a file whole, and never lets it be more widely readable than `mode`.
fn write(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let attempt = || {
        let draft = path.with_extension(format!("{:08x}", rand::random::<u32>()));
        path.parent().into_iter().try_for_each(fs::create_dir_all)?;
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    attempt().with_context(|| format!("writing {}", path.display()))
}
