//! Passwords as SCRAM stores them (RFC 5802). What is stored lets a node check a password or a
//! proof of one, but lets nobody log in.

use std::num::NonZero;

use ring::{digest, hmac, pbkdf2};
use subtle::ConstantTimeEq;
use tagline_metadata::{Secret, Verifier};

/// Twice Kafka's default. Clients do this work on each connection, and some take at most 16,384.
pub(crate) const ITERATIONS: NonZero<u32> = NonZero::new(8192).unwrap();

/// The hash function of one kind of SCRAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hash {
    Sha256,
    Sha512,
}

/// What is stored for a password, under a new salt.
pub fn hash_password(password: &str) -> Secret {
    let salt: [u8; 16] = rand::random();
    let verifier = |hash: Hash| hash.verifier(password, &salt, ITERATIONS);
    let (sha256, sha512) = (verifier(Hash::Sha256), verifier(Hash::Sha512));
    Secret { salt, iterations: ITERATIONS, sha256, sha512 }
}

/// Takes a few milliseconds.
pub(crate) fn is_password(secret: &Secret, password: &str) -> bool {
    let given = Hash::Sha256.verifier(password, &secret.salt, secret.iterations);
    given.stored_key.ct_eq(&secret.sha256.stored_key).into()
}

impl Hash {
    pub fn part_of(self, secret: &Secret) -> &Verifier {
        match self {
            Self::Sha256 => &secret.sha256,
            Self::Sha512 => &secret.sha512,
        }
    }

    pub fn sign(self, key: &[u8], message: &str) -> Vec<u8> {
        hmac::sign(&hmac::Key::new(self.algorithms().0, key), message.as_bytes()).as_ref().into()
    }

    /// Whether `proof` was made for `transcript` by someone who knows the password.
    pub fn is_proof(self, secret: &Secret, transcript: &str, proof: &[u8]) -> bool {
        let stored_key = &self.part_of(secret).stored_key;
        let signature = self.sign(stored_key, transcript);
        let client_key: Vec<_> = proof.iter().zip(&signature).map(|(a, b)| a ^ b).collect();
        proof.len() == signature.len() && self.digest(&client_key).ct_eq(stored_key).into()
    }

    pub fn verifier(self, password: &str, salt: &[u8], iterations: NonZero<u32>) -> Verifier {
        let (mac, derivation) = self.algorithms();
        let mut salted = vec![0; mac.digest_algorithm().output_len()];
        pbkdf2::derive(derivation, iterations, salt, password.as_bytes(), &mut salted);
        let stored_key = self.digest(&self.sign(&salted, "Client Key"));
        Verifier { stored_key, server_key: self.sign(&salted, "Server Key") }
    }

    fn digest(self, bytes: &[u8]) -> Vec<u8> {
        digest::digest(self.algorithms().0.digest_algorithm(), bytes).as_ref().into()
    }

    fn algorithms(self) -> (hmac::Algorithm, pbkdf2::Algorithm) {
        match self {
            Self::Sha256 => (hmac::HMAC_SHA256, pbkdf2::PBKDF2_HMAC_SHA256),
            Self::Sha512 => (hmac::HMAC_SHA512, pbkdf2::PBKDF2_HMAC_SHA512),
        }
    }
}
