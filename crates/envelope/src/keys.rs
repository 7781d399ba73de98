//! A member's keys, which all derive from one seed.

use std::fmt;
use std::str::FromStr;

use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Kem as _, Serializable};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use signing::Signer;
use x25519_dalek::StaticSecret;

use crate::channel::{Encapsulation, Inbox, context};
use crate::{CryptoError, Purpose, Signature, SymmetricKey, TagKey, Verifier};

/// The one secret that a member must keep safe, and apart from its data disk.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Seed(#[serde(with = "hex")] [u8; 32]);

impl Seed {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = [0; 32];
        rng.fill_bytes(&mut bytes);
        Self(bytes)
    }

    /// What a seed file holds. There is no `Display`, so that a seed is never printed by accident.
    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }

    pub fn key(&self, purpose: Purpose) -> SymmetricKey {
        SymmetricKey::derive(purpose, &self.0)
    }

    /// A seed that tells nothing about this one, or about that of another `name`.
    pub fn child(&self, purpose: Purpose, name: &str) -> Self {
        Self(self.key(purpose).fingerprint(name.as_bytes()))
    }
}

impl FromStr for Seed {
    type Err = CryptoError;

    fn from_str(text: &str) -> Result<Self, CryptoError> {
        hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| CryptoError::BadSeed)
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Seed(..)")
    }
}

#[derive(Clone)]
pub struct SecretKeys {
    seed: Seed,
    signing: Signer,
    sealing: Inbox,
    pairing: StaticSecret,
    public: PublicKeys,
}

impl SecretKeys {
    pub fn derive(seed: &Seed) -> Self {
        let material = |purpose| blake3::derive_key(purpose, &seed.0);
        let signing = Signer::new(&material("harbourline signing key"));
        let (sealing, sealing_public) = Kem::derive_keypair(&material("harbourline sealing key"));
        let pairing = StaticSecret::from(material("harbourline pairing key"));
        let public = PublicKeys {
            signing: signing.public(),
            sealing: sealing_public.to_bytes().into(),
            pairing: x25519_dalek::PublicKey::from(&pairing).to_bytes(),
        };
        Self { seed: seed.clone(), signing, sealing: Inbox::new(sealing), pairing, public }
    }

    pub fn public(&self) -> PublicKeys {
        self.public
    }

    /// A key that only this member and its replicas have.
    pub fn own_key(&self, purpose: Purpose) -> SymmetricKey {
        self.seed.key(purpose)
    }

    pub fn sign(&self, purpose: Purpose, message: &[u8]) -> Signature {
        self.signing.sign(purpose, message)
    }

    /// Opens what [`Channels::seal`](crate::Channels::seal) made. That proves nothing about who made it.
    pub fn open(&self, purpose: Purpose, sealed: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let (encapsulation, ciphertext) =
            sealed.split_first_chunk().ok_or(CryptoError::NotAuthentic)?;
        self.sealing.open(purpose.as_bytes(), encapsulation, ciphertext)
    }

    /// Opens what [`Multicast::seal`](crate::Multicast::seal) made.
    pub fn open_multicast(
        &self,
        purpose: Purpose,
        associated: &[u8],
        encapsulation: &Encapsulation,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        self.sealing.open(&context(purpose, associated), encapsulation, ciphertext)
    }

    /// The keys that this member shares with `other` and nobody else. Both derive the same ones.
    pub fn pair_with(&self, other: &PublicKeys) -> PairKeys {
        let shared = self.pairing.diffie_hellman(&other.pairing.into());
        let (ours, theirs) = (self.public.pairing, other.pairing);
        let material = [shared.to_bytes(), ours.min(theirs), ours.max(theirs)];
        PairKeys {
            cipher: SymmetricKey::derive("harbourline pair key", material.as_flattened()).cipher(),
            tags: TagKey::derive("harbourline pair tag key", material.as_flattened()),
        }
    }
}

pub struct PairKeys {
    pub cipher: crate::Cipher,
    pub tags: TagKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicKeys {
    #[serde(with = "hex")]
    pub signing: [u8; 32],
    #[serde(with = "hex")]
    pub sealing: [u8; 32],
    #[serde(with = "hex")]
    pub pairing: [u8; 32],
}

impl PublicKeys {
    /// Checks the signing key, which is worth doing only once.
    pub fn verifier(&self) -> Verifier {
        Verifier::new(self.signing)
    }

    /// Whether a secret can be agreed with them, which it cannot with a point of small order.
    pub fn are_usable(&self) -> bool {
        let any = StaticSecret::from([1; 32]);
        [self.sealing, self.pairing]
            .iter()
            .all(|it| any.diffie_hellman(&(*it).into()).was_contributory())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> SecretKeys {
        SecretKeys::derive(&Seed::random(&mut rand::rng()))
    }

    #[test]
    fn a_signature_holds_for_one_signer_message_and_purpose() {
        let signer = keys();
        let signature = signer.sign("verdict", b"commit");
        let verifier = signer.public().verifier();
        assert!(verifier.verify("verdict", b"commit", &signature).is_ok());
        assert!(verifier.verify("verdict", b"abort", &signature).is_err());
        assert!(verifier.verify("request", b"commit", &signature).is_err());
        assert!(keys().public().verifier().verify("verdict", b"commit", &signature).is_err());
    }

    #[test]
    fn a_pair_key_is_shared_by_its_two_members_alone() {
        let (a, b, c) = (keys(), keys(), keys());
        let ciphertext = a.pair_with(&b.public()).cipher.encrypt(b"a to b", b"approve");
        assert_eq!(
            b.pair_with(&a.public()).cipher.decrypt(b"a to b", &ciphertext).unwrap(),
            b"approve"
        );
        assert!(b.pair_with(&a.public()).cipher.decrypt(b"b to a", &ciphertext).is_err());
        assert!(c.pair_with(&a.public()).cipher.decrypt(b"a to b", &ciphertext).is_err());
    }

    #[test]
    fn a_tag_holds_for_one_pair_purpose_context_and_digest() {
        let (a, b, c) = (keys(), keys(), keys());
        let tag = a.pair_with(&b.public()).tags.tag("request", *b"a->b", &[1; 32]);
        let (key, outsiders) = (b.pair_with(&a.public()).tags, c.pair_with(&a.public()).tags);
        assert!(key.check("request", *b"a->b", &[1; 32], &tag).is_ok());
        assert!(key.check("verdict", *b"a->b", &[1; 32], &tag).is_err());
        assert!(key.check("request", *b"b->a", &[1; 32], &tag).is_err());
        assert!(key.check("request", *b"a->b", &[2; 32], &tag).is_err());
        assert!(key.check("request", *b"a->b", &[1; 32], &tag[..15]).is_err());
        assert!(key.check("request", *b"a->b", &[1; 32], &[]).is_err());
        assert!(outsiders.check("request", *b"a->b", &[1; 32], &tag).is_err());
    }

    #[test]
    fn a_seed_file_gives_back_the_same_keys() {
        let seed = Seed::random(&mut rand::rng());
        let read: Seed = format!("{}\n", seed.to_hex()).parse().unwrap();
        assert_eq!(SecretKeys::derive(&read).public(), SecretKeys::derive(&seed).public());
    }
}
