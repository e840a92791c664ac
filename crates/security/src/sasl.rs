//! The server's side of SASL: PLAIN (RFC 4616), and SCRAM (RFC 5802) without channel binding.
//! Nobody may ask to act as anyone else.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::authenticator::PendingLogin;
use crate::password::Hash;
use crate::{Authenticator, Denied, Login};

/// The names that [`Exchange::begin`] knows.
pub const MECHANISMS: [&str; 3] = ["SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN"];

/// One attempt to log in, waiting for the client's next message.
pub struct Exchange(State);

enum State {
    Plain,
    Scram(Hash),
    Challenged(Box<Challenge>),
}

struct Challenge {
    hash: Hash,
    claim: PendingLogin,
    /// The start of the client's first message, which its last must repeat.
    header: String,
    nonce: String,
    /// The rest of the client's first message, and our answer.
    transcript: String,
}

/// Where an [`Exchange`] stands after a message.
pub enum Step {
    /// The client has more to say.
    Going(Exchange),
    /// The client is in.
    Done(Login),
}

impl Exchange {
    /// None if the mechanism is not one of [`MECHANISMS`].
    pub fn begin(mechanism: &str) -> Option<Self> {
        let states = [State::Scram(Hash::Sha512), State::Scram(Hash::Sha256), State::Plain];
        MECHANISMS.into_iter().zip(states).find(|it| it.0 == mechanism).map(|it| Self(it.1))
    }

    /// Takes the client's message, and gives the answer to it.
    pub async fn step(
        self,
        gatekeeper: &Authenticator,
        message: &[u8],
    ) -> Result<(String, Step), Denied> {
        let text = std::str::from_utf8(message).map_err(|_| Denied)?;
        match self.0 {
            State::Plain => {
                let (name, password) = parse_plain(message).ok_or(Denied)?;
                Ok((String::new(), Step::Done(gatekeeper.check(name, password).await?)))
            }
            State::Scram(hash) => {
                let opening = Opening::parse(text).ok_or(Denied)?;
                let claim = gatekeeper.claim(opening.name).await;
                let nonce = format!("{:032x}", rand::random::<u128>());
                let (answer, challenge) = opening.challenge(hash, claim, &nonce);
                Ok((answer, Step::Going(Self(State::Challenged(Box::new(challenge))))))
            }
            State::Challenged(challenge) => {
                let answer = challenge.verify(text);
                let login = gatekeeper.decide(challenge.claim, answer.is_some()).await?;
                Ok((answer.unwrap_or_default(), Step::Done(login)))
            }
        }
    }
}

/// A SCRAM client's first message.
struct Opening<'a> {
    header: &'a str,
    rest: &'a str,
    name: &'a str,
    nonce: &'a str,
}

impl<'a> Opening<'a> {
    fn parse(message: &'a str) -> Option<Self> {
        let after_binding = message.strip_prefix("n,").or(message.strip_prefix("y,"))?;
        let (acting_as, rest) = after_binding.split_once(',')?;
        let mut fields = rest.split(',');
        let (name, nonce) =
            (fields.next()?.strip_prefix("n=")?, fields.next()?.strip_prefix("r=")?);
        let is_itself = acting_as.is_empty() || acting_as.strip_prefix("a=") == Some(name);
        is_itself.then_some(Self { header: message.strip_suffix(rest)?, rest, name, nonce })
    }

    fn challenge(&self, hash: Hash, claim: PendingLogin, our_nonce: &str) -> (String, Challenge) {
        let nonce = format!("{}{our_nonce}", self.nonce);
        let salt = BASE64_STANDARD.encode(claim.secret.salt);
        let answer = format!("r={nonce},s={salt},i={}", claim.secret.iterations);
        let transcript = format!("{},{answer}", self.rest);
        (answer, Challenge { hash, claim, header: self.header.into(), nonce, transcript })
    }
}

impl Challenge {
    /// Our own proof, if the client's last message holds a good one.
    fn verify(&self, message: &str) -> Option<String> {
        let (signed, proof) = message.rsplit_once(",p=")?;
        let mut fields = signed.split(',');
        let header = BASE64_STANDARD.decode(fields.next()?.strip_prefix("c=")?).ok()?;
        // Before 2.6.1, librdkafka put its own nonce in front a second time.
        let is_fresh = fields.next()?.strip_prefix("r=")?.ends_with(&self.nonce);
        let (hash, secret) = (self.hash, &self.claim.secret);
        let transcript = format!("{},{signed}", self.transcript);
        let is_proved = hash.is_proof(secret, &transcript, &BASE64_STANDARD.decode(proof).ok()?);
        (is_proved && is_fresh && header == self.header.as_bytes()).then(|| {
            let signature = hash.sign(&hash.part_of(secret).server_key, &transcript);
            format!("v={}", BASE64_STANDARD.encode(signature))
        })
    }
}

/// A PLAIN message, which is also what a user's login is on the log's own protocol.
pub(crate) fn plain(name: &str, password: &str) -> Vec<u8> {
    format!("\0{name}\0{password}").into()
}

/// The name and the password.
pub(crate) fn parse_plain(message: &[u8]) -> Option<(&str, &str)> {
    let (acting_as, rest) = std::str::from_utf8(message).ok()?.split_once('\0')?;
    rest.split_once('\0').filter(|(name, _)| acting_as.is_empty() || acting_as == *name)
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;
    use std::sync::Arc;

    use tagline_metadata::{Account, Catalog, Change, Secret};
    use tokio::sync::watch;

    use super::*;

    // The example in RFC 7677, section 3.
    const FIRST: &str = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    const NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const LAST: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                        p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    fn gatekeeper(password: &str) -> Authenticator {
        Authenticator::new(watch::channel(catalog(password)).1)
    }

    fn catalog(password: &str) -> Catalog {
        let salt = BASE64_STANDARD.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let iterations = NonZero::new(4096).unwrap();
        let [sha256, sha512] =
            [Hash::Sha256, Hash::Sha512].map(|it| it.verifier(password, &salt, iterations));
        let secret = Some(Secret { salt: salt.try_into().unwrap(), iterations, sha256, sha512 });
        let mut catalog = Catalog::default();
        let account = Account { name: "user".into(), secret, grants: Default::default() };
        catalog.apply(&Change::Account(Arc::new(account)));
        catalog
    }

    async fn challenge(password: &str, first: &str, nonce: &str) -> (String, Challenge) {
        let opening = Opening::parse(first).unwrap();
        opening.challenge(Hash::Sha256, gatekeeper(password).claim(opening.name).await, nonce)
    }

    #[tokio::test]
    async fn scram_follows_the_example_in_its_standard() {
        let (_, challenge) = challenge("pencil", FIRST, NONCE).await;
        let ours = "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";
        assert_eq!(challenge.verify(LAST).as_deref(), Some(ours));
    }

    #[tokio::test]
    async fn a_proof_is_good_for_one_password_and_one_exchange() {
        assert_eq!(challenge("pen", FIRST, NONCE).await.1.verify(LAST), None);
        assert_eq!(challenge("pencil", FIRST, "another").await.1.verify(LAST), None);
        let (_, challenge) = challenge("pencil", FIRST, NONCE).await;
        assert!((0..LAST.len()).all(|len| challenge.verify(&LAST[..len]).is_none()));
    }

    #[tokio::test]
    async fn an_unknown_name_gets_a_steady_salt_of_its_own() {
        let answer = async |name| challenge("pencil", &format!("n,,n={name},r=x"), "y").await.0;
        assert_eq!(answer("nobody").await, answer("nobody").await);
        assert_ne!(answer("nobody").await, answer("somebody").await);
    }

    #[tokio::test]
    async fn the_salt_of_an_unknown_name_follows_from_the_clusters_key_and_from_no_password() {
        let salt = async |password, key| {
            let mut catalog = catalog(password);
            catalog.apply(&Change::DecoyKey([key; 32]));
            Authenticator::new(watch::channel(catalog).1).claim("nobody").await.secret.salt
        };
        assert_eq!(salt("pencil", 1).await, salt("pen", 1).await);
        assert_ne!(salt("pencil", 1).await, salt("pencil", 2).await);
    }

    #[tokio::test]
    async fn a_login_that_began_before_a_removal_or_a_new_password_cannot_be_finished() {
        for (later, is_let_in) in
            [(catalog("pencil"), true), (catalog("pen"), false), (Catalog::default(), false)]
        {
            let (publisher, catalog) = watch::channel(catalog("pencil"));
            let (gatekeeper, opening) =
                (Authenticator::new(catalog), Opening::parse(FIRST).unwrap());
            let claim = gatekeeper.claim(opening.name).await;
            let (_, challenge) = opening.challenge(Hash::Sha256, claim, NONCE);
            publisher.send_replace(later);
            let exchange = Exchange(State::Challenged(Box::new(challenge)));
            assert_eq!(exchange.step(&gatekeeper, LAST.as_bytes()).await.is_ok(), is_let_in);
        }
    }

    #[test]
    fn nobody_may_act_as_someone_else() {
        assert!(Opening::parse("n,a=root,n=user,r=x").is_none());
        assert_eq!(parse_plain(b"root\0user\0pencil"), None);
        assert_eq!(parse_plain(b"user\0user\0pencil"), Some(("user", "pencil")));
    }
}
