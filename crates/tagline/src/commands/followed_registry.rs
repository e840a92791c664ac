//! The settings by which a cluster follows another schema registry, and gives up waiting for schemas.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use percent_encoding::percent_decode_str;
use tagline_metadata::{
    Admin, ConnectorSecret, Edit, FollowedRegistry, GIVING_UP_FORMAT, Rejection, SchemaClient,
};
use tagline_registry::Upstream;
use tagline_stream::schema::SchemaId;

const PASSWORD_VARIABLE: &str = "TAGLINE_REGISTRY_PASSWORD";

#[derive(clap::Args)]
pub struct RegistryArgs {
    /// Take schemas from another registry, such as https://USER@HOST:8081, or from "none". Its servers have commas
    /// between them. A password that is not in the URL is taken from TAGLINE_REGISTRY_PASSWORD [at first: none]
    #[arg(long, value_name = "URL")]
    schema_registry: Option<String>,
    /// The certificates to trust for it, as PEM [default: those of each node's system]
    #[arg(long, value_name = "FILE", requires = "schema_registry")]
    schema_registry_ca: Option<PathBuf>,
    /// Go ahead although this machine cannot reach it, and do not compare it with ids of the present one that no reader has met
    #[arg(long, requires = "schema_registry")]
    skip_registry_check: bool,
    /// Reject the records of a schema that is lost or unusable, instead of waiting for it. Give an id, ids as FIRST-LAST,
    /// a guid, or "guids" for all of those
    #[arg(long, value_name = "ID", value_parser = parse_ids)]
    give_up_schema: Option<RangeInclusive<SchemaId>>,
}

impl RegistryArgs {
    /// Makes the change, if there is one, and gives a version of the catalog that has it.
    pub async fn apply(&self, admin: &Admin) -> anyhow::Result<Option<u64>> {
        if let Some(ids) = &self.give_up_schema {
            let format = admin.confirmed_catalog().await?.format();
            ensure!(format >= GIVING_UP_FORMAT, Rejection::NeedsFormat(GIVING_UP_FORMAT));
            SchemaClient::new(admin.clone()).give_up(ids.clone()).await?;
        }
        let Some(urls) = &self.schema_registry else { return Ok(None) };
        let mut followed = None;
        if urls != "none" {
            let mut settings = parse(urls, std::env::var(PASSWORD_VARIABLE).ok())?;
            if let Some(file) = &self.schema_registry_ca {
                settings.authorities =
                    std::fs::read(file).with_context(|| format!("reading {}", file.display()))?;
                ensure!(!settings.authorities.is_empty(), "{} is empty", file.display());
            }
            let upstream = Upstream::new(settings.clone())?;
            if !self.skip_registry_check {
                upstream.check().await.context("nothing was changed; if only the nodes can reach it, add --skip-registry-check")?;
            }
            check_ids(admin, &settings, !self.skip_registry_check)
                .await
                .context("nothing was changed")?;
            followed = Some(settings);
        }
        Ok(Some(admin.edit(Edit::FollowRegistry(followed)).await?))
    }
}

/// A record is read by the schema that the cluster has under its id, whichever registry has given its producer that id.
async fn check_ids(
    admin: &Admin,
    new: &FollowedRegistry,
    checks_uncopied: bool,
) -> anyhow::Result<()> {
    let catalog = admin.confirmed_catalog().await?;
    match &catalog.followed_registry {
        Some(old) if new.urls.iter().all(|it| old.urls.contains(it)) => Ok(()),
        _ if catalog.format() >= GIVING_UP_FORMAT => {
            let client = SchemaClient::new(admin.clone());
            client.compare_with(new).await?;
            if checks_uncopied {
                client.compare_uncopied_with(new).await.map_err(|why| {
                    anyhow!("{why}. If readers have met all ids that are in use, add --skip-registry-check")
                })?;
            }
            Ok(())
        }
        Some(_) => Err(Rejection::NeedsFormat(GIVING_UP_FORMAT).into()),
        None => Ok(()),
    }
}

fn parse_ids(text: &str) -> Result<RangeInclusive<SchemaId>, &'static str> {
    let range = |(first, last): (&str, &str)| {
        Some(SchemaId::Id(first.parse().ok()?)..=SchemaId::Id(last.parse().ok()?))
    };
    let ids = text.parse().ok().map(|it| it..=it).or_else(|| text.split_once('-').and_then(range));
    let ids = ids.filter(|it| !it.is_empty()).or((text == "guids").then_some(SchemaId::GUIDS));
    ids.ok_or("give an id, FIRST-LAST, a guid, or \"guids\"")
}

/// No error quotes the text, which may have a password.
fn parse(text: &str, password: Option<String>) -> anyhow::Result<FollowedRegistry> {
    let (mut urls, mut login) = (Vec::new(), String::new());
    for url in text.split(',').map(str::trim) {
        let (scheme, rest) = url.split_once("://").unwrap_or_default();
        let scheme = scheme.to_lowercase();
        ensure!(
            matches!(&*scheme, "http" | "https"),
            "a registry's URL starts with http:// or https://"
        );
        let (user, place) = rest.rsplit_once('@').unwrap_or(("", rest));
        if !user.is_empty() {
            login = percent_decode_str(user).decode_utf8()?.into();
        }
        urls.push(format!("{scheme}://{}", place.trim_end_matches('/')));
    }
    if !login.is_empty() && !login.contains(':') {
        login =
            format!("{login}:{}", password.with_context(|| format!("set {PASSWORD_VARIABLE}"))?);
    }
    Ok(FollowedRegistry {
        urls,
        login: ConnectorSecret::new(login.into()),
        authorities: Vec::new(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_is_taken_out_of_the_urls() {
        let parsed = parse("HTTPS://key:a/b+c%40@one:8081/ , https://two/api", None).unwrap();
        assert_eq!(parsed.urls, ["https://one:8081", "https://two/api"]);
        assert_eq!(parsed.login.password(), b"key:a/b+c@");
        assert_eq!(parse("http://ann@one", Some("p".into())).unwrap().login.password(), b"ann:p");
        assert!(parse("http://ann@one", None).is_err() && parse("one:8081", None).is_err());
    }
}
